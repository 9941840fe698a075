package com.nivaro.velocity.testkit.load;

/**
 * The part of a run's history that a backup or a surviving replica can hold.
 *
 * @param keptBeforeMillis every write that was acknowledged before this wall-clock time must be kept
 * @param eventCount the later rows of events were sent after the cut
 * @param refundCount the same for refunds
 */
public record HistoryCut(long keptBeforeMillis, int eventCount, int refundCount) {
    public HistoryCut withKeptBeforeMillis(long millis) {
        return new HistoryCut(millis, eventCount, refundCount);
    }
}
