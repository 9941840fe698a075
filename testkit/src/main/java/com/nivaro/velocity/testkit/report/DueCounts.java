package com.nivaro.velocity.testkit.report;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The requests that were due in a period. A request that failed is late too.
 *
 * @param otherLateCount of reads and refunds
 * @param errorCount of all kinds of request
 */
public record DueCounts(long authorizationCount, long lateCount, long otherLateCount, long errorCount) {
    /** The period is from {@code startTick} until before {@code endTick}; see {@link ZoneMetrics#TICK_NANOS}. */
    public static DueCounts countRequests(List<ZoneMetrics> zones, int startTick, int endTick) {
        return zones.stream()
                .map(zone -> zone.countRequests(startTick, endTick))
                .reduce(new DueCounts(0, 0, 0, 0), DueCounts::addCounts);
    }

    /** Returns the highest share of late authorizations in a second of the period, sliding by one tick. */
    public static double findWorstSecondLateShare(List<ZoneMetrics> zones, int startTick, int endTick) {
        return IntStream.rangeClosed(startTick, Math.max(startTick, endTick - ZoneMetrics.TICKS_PER_SECOND))
                .mapToObj(tick -> countRequests(zones, tick, Math.min(endTick, tick + ZoneMetrics.TICKS_PER_SECOND)))
                .mapToDouble(counts -> (double) counts.lateCount / Math.max(1, counts.authorizationCount))
                .max()
                .orElseThrow();
    }

    private DueCounts addCounts(DueCounts other) {
        return new DueCounts(
                authorizationCount + other.authorizationCount,
                lateCount + other.lateCount,
                otherLateCount + other.otherLateCount,
                errorCount + other.errorCount);
    }
}
