package com.nivaro.velocity.testkit.history;

/**
 * The constants of one history.
 *
 * @param windowMillis the length of the count and sum windows
 * @param originMillis the wall-clock time at which the monotonic clock of the history is zero
 * @param maxClockSkewMillis how far an answer's {@code as_of} may be from the recorder's wall clock
 */
public record HistoryOptions(int partitionCount, long windowMillis, long originMillis, long maxClockSkewMillis) {}
