package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The values of feed records. That of a decision on an event or a key is its {@link OutcomeRecord}. That of a guarded
 * append is a {@code u8} version, the event's sized record key and its value, and expires with the event. Each directly
 * follows the record that it repeats, so the history store keeps only its number.
 *
 * <p>A <em>span</em> record never expires. It says that an aligned range of 2^level outcomes are all of guarded appends,
 * and holds a {@code u8} version and a {@code var} upper bound of their event times. A reader so skips any number of
 * expired outcomes in a logarithmic number of requests.
 */
public final class FeedRecord {
    public static final int MIN_SPAN_LEVEL = 12;
    public static final int MAX_SPAN_LEVEL = 40;
    private static final int EVENT_VERSION = 4;
    private static final int SPAN_VERSION = 6;

    private FeedRecord() {}

    /** Writes what precedes the event's value, given its record key from {@code start} to {@code end}. */
    public static ByteWriter writeEventPrefix(byte[] array, int start, int end, ByteWriter value) {
        return value.writeByte(EVENT_VERSION).writeVarLong(end - start).writeBytes(array, start, end - start);
    }

    /** Returns the {@link OutcomeRecord}, or null if it has expired. */
    public static byte @Nullable [] findOutcome(String streamName, byte @Nullable [] value, long expiredTime) {
        if (value == null || !hasEvent(value)) {
            return value;
        }
        ByteReader reader = new ByteReader(value, 1, value.length - 1);
        byte[] eventKey = reader.readSizedBytes();
        EventRecord event = EventRecord.findRetained(reader.readBytes(reader.getRemaining()), expiredTime);
        return event == null ? null : event.findOutcome(streamName, eventKey);
    }

    /** Returns the record key of the event whose guard has this feed record, or null for any other value. */
    static byte @Nullable [] findEventKey(byte[] value) {
        return hasEvent(value) ? new ByteReader(value, 1, value.length - 1).readSizedBytes() : null;
    }

    private static boolean hasEvent(byte[] value) {
        return value.length > 0 && value[0] == EVENT_VERSION;
    }

    /** Returns whether the value, which is neither a span nor erased, has the outcome of a guarded append. */
    public static boolean isOfAppend(byte[] value) {
        return findEventKey(value) != null
                || OutcomeRecord.getSentBody(value).readIdempotencyKey().isEmpty();
    }

    public static boolean isSpan(byte[] value) {
        return value.length > 0 && value[0] == SPAN_VERSION;
    }

    /** Returns the key of the span that contains outcome {@code index}: a feed key with a negative number. */
    public static byte[] createSpanKey(int streamId, int level, long index) {
        return RecordKeys.createFeedKey(streamId, ~(index >>> level << 6 | level));
    }

    public static byte[] encodeSpan(long latestTime) {
        return new ByteWriter().writeByte(SPAN_VERSION).writeVarLong(latestTime).toByteArray();
    }

    public static long getLatestTime(byte[] span) {
        return FormatVersions.readVersion(new ByteReader(span), SPAN_VERSION, "feed span")
                .readVarLong();
    }
}
