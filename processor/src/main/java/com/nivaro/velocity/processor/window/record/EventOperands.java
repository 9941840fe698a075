package com.nivaro.velocity.processor.window.record;

/** What a {@link RecordUpdate} reads of one event. Reusable. */
public final class EventOperands {
    /** The index of a value that is always 0. */
    public static final int ZERO_INDEX = 0;

    /** The indexes of all cells of a section fit one long, with that of the first cell in its lowest bits. */
    static final int INDEX_BITS = 9;

    static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

    /** Numbers, and the {@linkplain #encodeRange ranges} of {@link #texts}. */
    public final long[] values;

    public byte[] texts = {};

    /** One bit per condition that the event does not satisfy. */
    public long failedConditionBits;

    public EventOperands(int valueCount) {
        if (valueCount > INDEX_MASK + 1) {
            throw new IllegalStateException("an event cannot have valueCount=%s".formatted(valueCount));
        }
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
