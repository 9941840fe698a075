package com.nivaro.velocity.ingest;

/**
 * How many rows or records had each definite outcome.
 *
 * @param declinedCount new events that their decision declined; they are not part of {@code appliedCount}
 */
public record IngestCounts(long appliedCount, long duplicateCount, long declinedCount, long rejectedCount) {
    public long getTotalCount() {
        return appliedCount + duplicateCount + declinedCount + rejectedCount;
    }

    public String formatCounts() {
        return "%s applied, %s duplicate, %s%s rejected"
                .formatted(
                        appliedCount,
                        duplicateCount,
                        declinedCount == 0 ? "" : declinedCount + " declined, ",
                        rejectedCount);
    }
}
