package com.nivaro.velocity.engine.context;

/**
 * Measures time that has really passed, which no step of a wall clock advances. It is the local monotonic clock, plus
 * what that clock has lost according to both other zones.
 */
final class ElapsedTime {
    private long monotonicMillis;
    private long lostMillis;
    private boolean hasComparison;
    private long comparedTimeMillis;

    /** The lowest difference between cluster time and elapsed time since the last loss or jump. */
    private long offsetMillis;

    /** Only differences between two results have a meaning. */
    long getMillis() {
        return monotonicMillis + lostMillis;
    }

    void update(long nowNanos) {
        monotonicMillis = Math.floorDiv(nowNanos, 1_000_000);
    }

    /** Compares with a cluster time on which both other zones agree. Neither has stepped for {@code continuousMillis}. */
    void compareWithPeers(long timeMillis, long continuousMillis) {
        long excessMillis = timeMillis - getMillis() - offsetMillis;
        boolean isAhead = hasComparison && excessMillis > ClusterClock.AGREEMENT_MILLIS;
        if (isAhead && continuousMillis >= timeMillis - comparedTimeMillis) {
            lostMillis += excessMillis;
        } else if (isAhead || !hasComparison || excessMillis < 0) {
            offsetMillis += excessMillis;
        }
        hasComparison = true;
        comparedTimeMillis = timeMillis;
    }
}
