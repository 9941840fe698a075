package com.nivaro.velocity.testkit.load;

/**
 * The part of a run's history that a backup or a surviving replica can hold.
 *
 * @param keptBeforeMillis every write that was acknowledged before this wall-clock time must be kept
 * @param eventCount the later rows of events were sent after the cut
 * @param refundCount the same for refunds
 * @param mayKeepUncommittedAttempts true for a surviving replica, whose log can end in entries that never committed
 */
public record HistoryCut(long keptBeforeMillis, int eventCount, int refundCount, boolean mayKeepUncommittedAttempts) {
    public HistoryCut withUncommittedAttempts() {
        return new HistoryCut(keptBeforeMillis, eventCount, refundCount, true);
    }

    public HistoryCut withKeptBeforeMillis(long millis) {
        return new HistoryCut(millis, eventCount, refundCount, mayKeepUncommittedAttempts);
    }
}
