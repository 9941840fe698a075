package com.nivaro.velocity.processor.state;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * The ranges of a stream's feed in which reads have found only expired outcomes. A client that times out in such a range
 * starts again from its cursor, and so continues where it stopped. This cache is local to a replica.
 */
public final class ExpiredOutcomeRanges {
    private static final int MAX_RANGE_COUNT = 256;

    /** Disjoint ranges of outcome numbers; an end is exclusive. */
    private final TreeMap<Long, Long> endByStart = new TreeMap<>();

    /** The ranges are valid while the expired time is at least this. */
    private long requiredExpiredTime = Long.MIN_VALUE;

    /** Returns how many outcomes from number {@code start} are known to have expired at {@code expiredTime}. */
    public long countExpired(long start, long expiredTime) {
        Map.Entry<Long, Long> range = endByStart.floorEntry(start);
        return range == null || expiredTime < requiredExpiredTime ? 0 : Math.max(0, range.getValue() - start);
    }

    public void addRange(long start, long end, long expiredTime) {
        if (expiredTime < requiredExpiredTime) {
            endByStart.clear();
        }
        requiredExpiredTime = expiredTime;
        long mergedStart = start;
        long mergedEnd = end;
        for (Map.Entry<Long, Long> range = endByStart.floorEntry(end);
                range != null && range.getValue() >= start;
                range = endByStart.floorEntry(end)) {
            mergedStart = Math.min(mergedStart, range.getKey());
            mergedEnd = Math.max(mergedEnd, range.getValue());
            endByStart.remove(range.getKey());
        }
        if (endByStart.size() == MAX_RANGE_COUNT) {
            endByStart.remove(Collections.min(
                    endByStart.keySet(),
                    Comparator.comparingLong(rangeStart -> countExpired(rangeStart, expiredTime))));
        }
        endByStart.put(mergedStart, mergedEnd);
    }
}
