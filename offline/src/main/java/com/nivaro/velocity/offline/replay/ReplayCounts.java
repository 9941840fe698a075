package com.nivaro.velocity.offline.replay;

import java.util.List;

/**
 * The rows of a replay so far.
 *
 * @param eventCount the events that have been written, declined ones included
 * @param changedCount the events and decisions whose outcome or reason differs from the recorded one
 */
public record ReplayCounts(
        long eventCount,
        long declinedCount,
        long decisionCount,
        long changedCount,
        long duplicateCount,
        long rejectedCount) {
    static final ReplayCounts NONE = new ReplayCounts(0, 0, 0, 0, 0, 0);

    static ReplayCounts countRows(List<ReplayRow> rows) {
        ReplayCounts counts = NONE;
        for (ReplayRow row : rows) {
            if (!row.isWritten) {
                continue;
            }
            counts = counts.addCounts(new ReplayCounts(
                    countIf(row.isApplied() && row.isEvent()),
                    countIf(row.isEvent() && !row.reason.isEmpty()),
                    countIf(row.isApplied() && !row.isEvent()),
                    countIf(row.isApplied() && row.recordedReason != null && !row.recordedReason.equals(row.reason)),
                    countIf(row.isDuplicate),
                    countIf(row.rejection != null)));
        }
        return counts;
    }

    ReplayCounts addCounts(ReplayCounts other) {
        return new ReplayCounts(
                eventCount + other.eventCount,
                declinedCount + other.declinedCount,
                decisionCount + other.decisionCount,
                changedCount + other.changedCount,
                duplicateCount + other.duplicateCount,
                rejectedCount + other.rejectedCount);
    }

    private static long countIf(boolean condition) {
        return condition ? 1 : 0;
    }
}
