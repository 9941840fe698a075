package com.nivaro.velocity.processor.window.record;

/** What a {@link RecordUpdate} reads of one event. Reusable. */
public final class EventOperands {
    /** Numbers, and the {@linkplain #encodeRange ranges} of {@link #texts}. */
    public final long[] values;

    public byte[] texts = {};

    /** One bit per condition that the event does not satisfy. */
    public long failedConditionBits;

    public EventOperands(int valueCount) {
        values = new long[valueCount];
    }

    public static long encodeRange(int offset, int length) {
        return (long) offset << Integer.SIZE | length;
    }

    public static int getOffset(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    public static int getLength(long range) {
        return (int) range;
    }
}
