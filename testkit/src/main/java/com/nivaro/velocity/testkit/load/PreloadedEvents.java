package com.nivaro.velocity.testkit.load;

/**
 * The first {@code sequenceCount} transactions of each sender, which were all acknowledged before the traffic. That with
 * the sequence number n has the time {@code originMillis + n * intervalMillis}, unless it belongs to {@code history_duration}.
 */
record PreloadedEvents(long sequenceCount, long originMillis, double intervalMillis) {
    static final PreloadedEvents NONE = new PreloadedEvents(0, 0, 1);

    long getTimeMillis(long sequence) {
        return originMillis + (long) ((double) sequence * intervalMillis);
    }

    /** Returns a sequence number from which on every time is after {@code timeMillis}. */
    long findSequenceAfter(long timeMillis) {
        return Math.clamp(
                (long) Math.ceil((double) (timeMillis + 2 - originMillis) / intervalMillis), 0, sequenceCount);
    }

    PreloadedEvents withSequenceCount(long count) {
        return new PreloadedEvents(count, originMillis, intervalMillis);
    }
}
