package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;

/**
 * The answer of a {@code READ_HISTORY}: a stream's events and decisions in one partition, in log order.
 *
 * <p>A record is an {@code i32} length, its {@code var} offset, its {@code var} log time and {@code u8} flags. An event
 * continues with its {@code text} id and primary key, its {@code var} time and its {@code i32}-length-prefixed {@code
 * fields} as sent, with defaults. The outcome of its guard or of the decision follows.
 *
 * @param throughOffset the page has every requested record up to this offset
 * @param hint for the next request
 * @param erasureCount how many of the stream's keys the page hides; 0 from release 0.4.0
 */
public record HistoryPage(long throughOffset, byte[] hint, byte[] records, long erasureCount) {
    public static final int FLAG_EVENT = 1;
    public static final int FLAG_OUTCOME = 2;

    /** The event counts in no aggregate. */
    public static final int FLAG_REJECTED = 4;

    public static HistoryPage read(ByteReader answer) {
        return new HistoryPage(
                answer.readCounter(),
                answer.readSizedBytes(),
                answer.readBytes(answer.readInt()),
                answer.hasRemaining() ? answer.readCounter() : 0);
    }
}
