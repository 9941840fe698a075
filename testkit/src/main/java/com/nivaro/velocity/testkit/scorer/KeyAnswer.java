package com.nivaro.velocity.testkit.scorer;

import com.nivaro.velocity.protocol.Position;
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
    /**
     * An event that was acknowledged before the start is covered, and one that was sent after the end is not.
     *
     * @param firstExcluded no event of its partition from this position on is covered
     */
    record Interval(
            long startNanos, long endNanos, @Nullable Position firstExcluded) {
        boolean admits(ModelEvent event) {
            return event.sentNanos() <= endNanos
                    && (firstExcluded == null
                            || event.partition() != firstExcluded.partition()
                            || event.offset() < firstExcluded.offset());
        }
    }

    boolean mustCover(ModelEvent event) {
        return isWithinOffsets(event) || (interval != null && event.acknowledgedNanos() < interval.startNanos);
    }

    private boolean isWithinOffsets(ModelEvent event) {
        return event.offset() <= offsetByPartition.getOrDefault(event.partition(), 0L);
    }

    boolean mayCover(ModelEvent event) {
        return interval == null ? mustCover(event) : isWithinOffsets(event) || interval.admits(event);
    }
}
