package com.nivaro.velocity.processor.window;

/**
 * The times that an aggregate covers. Time is divided into buckets, and the events of one bucket leave the window
 * together. Immutable and thread-safe.
 */
public sealed interface TimeWindow permits TimeWindow.Sliding, TimeWindow.Lifetime, CalendarWindow {
    /** Returns the first millisecond of the bucket that contains {@code time}. */
    long getBucketStart(long time);

    /** Returns the latest time that is not covered at {@code asOf}. It never decreases as {@code asOf} increases. */
    default long getCutoff(long asOf) {
        return getBucketStart(asOf) - 1;
    }

    /** Returns the earliest {@code asOf} at which {@code time} is no longer covered, or {@link Long#MAX_VALUE}. */
    long getExpiryTime(long time);

    /** Returns whether both windows cover the same times from now on, however they are spelled. */
    default boolean hasSameMeaning(TimeWindow other) {
        return equals(other);
    }

    /** Returns the typical time for which an event is covered. It only paces the freeing of expired keys. */
    long getTypicalLengthMillis();

    /** The last {@code lengthMillis}, with the lower edge rounded down to a multiple of {@code resolutionMillis}. */
    record Sliding(long lengthMillis, long resolutionMillis) implements TimeWindow {
        @Override
        public long getBucketStart(long time) {
            return resolutionMillis == 1 ? time : time - Math.floorMod(time, resolutionMillis);
        }

        @Override
        public long getCutoff(long asOf) {
            return getBucketStart(asOf - lengthMillis + 1) - 1;
        }

        @Override
        public long getExpiryTime(long time) {
            return getBucketStart(time) + resolutionMillis - 1 + lengthMillis;
        }

        @Override
        public long getTypicalLengthMillis() {
            return lengthMillis;
        }
    }

    /** Every event. Event times are never negative. */
    record Lifetime() implements TimeWindow {
        @Override
        public long getBucketStart(long time) {
            return 0;
        }

        @Override
        public long getExpiryTime(long time) {
            return Long.MAX_VALUE;
        }

        @Override
        public long getTypicalLengthMillis() {
            return Long.MAX_VALUE;
        }
    }
}
