package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.ingest.IngestCounts;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The counts and the rate that {@code import} and {@code connect kafka} print. */
record IngestSummary(IngestCounts counts, double elapsedSeconds) {
    static IngestSummary createSince(long startNanos, IngestCounts counts) {
        return new IngestSummary(counts, (System.nanoTime() - startNanos) / 1e9);
    }

    String formatText() {
        return String.format(
                Locale.ROOT, "%s in %.1f s (%s events/s)", counts.formatCounts(), elapsedSeconds, getRate());
    }

    ObjectNode createJson() {
        return JsonMapper.shared()
                .createObjectNode()
                .put("applied_count", counts.appliedCount())
                .put("duplicate_count", counts.duplicateCount())
                .put("declined_count", counts.declinedCount())
                .put("rejected_count", counts.rejectedCount())
                .put("elapsed_ms", Math.round(elapsedSeconds * 1_000))
                .put("events_per_second", getRate());
    }

    private long getRate() {
        return Math.round((double) counts.getTotalCount() / elapsedSeconds);
    }
}
