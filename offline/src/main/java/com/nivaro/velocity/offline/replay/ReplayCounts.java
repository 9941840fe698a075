package com.nivaro.velocity.offline.replay;

import java.util.List;
import java.util.function.Predicate;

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
        return new ReplayCounts(
                countMatches(rows, row -> row.isApplied() && row.isEvent()),
                countMatches(rows, row -> row.isEvent() && !row.reason.isEmpty()),
                countMatches(rows, row -> row.isApplied() && !row.isEvent()),
                countMatches(
                        rows,
                        row -> row.isApplied() && row.recordedReason != null && !row.recordedReason.equals(row.reason)),
                countMatches(rows, row -> row.isDuplicate),
                countMatches(rows, row -> row.rejection != null));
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

    private static long countMatches(List<ReplayRow> rows, Predicate<ReplayRow> predicate) {
        return rows.stream().filter(predicate).count();
    }
}
