package com.nivaro.velocity.testkit.scorer;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The features of one key, and which of its events they cover.
 *
 * @param offsetByPartition the events through these offsets are covered
 * @param interval null if no other event is covered
 */
record KeyAnswer(
        String keyName,
        Map<String, @Nullable Object> values,
        long asOfMillis,
        Map<Integer, Long> offsetByPartition,
        @Nullable Interval interval) {
    /** An event that was acknowledged before the start is covered, and one that was sent after the end is not. */
    record Interval(long startNanos, long endNanos) {}

    boolean mustCover(ModelEvent event) {
        return event.offset() <= offsetByPartition.getOrDefault(event.partition(), 0L)
                || (interval != null && event.acknowledgedNanos() < interval.startNanos);
    }

    boolean mayCover(ModelEvent event) {
        return mustCover(event) || (interval != null && event.sentNanos() <= interval.endNanos);
    }
}
