package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.frame.AggregateValues;

/**
 * A shorter form of the {@code aggregates} encoding, which needs no schema to be expanded. A value starts with a word
 * of (payload × 4 + kind). A word has 7 bits per byte, like a {@code var}, but its length is the position of its lowest set bit.
 */
final class CompactValues {
    private static final int KIND_BITS = 2;

    /** The payload is the integer. */
    private static final int KIND_INTEGER = 0;

    /** The payload is the time of the values minus the integer. */
    private static final int KIND_AGE = 1;

    /** The payload is the count of an average, and a word with its sum follows. A count of 0 stands for any null value, and has no sum. */
    private static final int KIND_AVERAGE = 2;

    /** The payload is the length of the value in the {@code aggregates} encoding, which follows. After 0, 8 bytes of a double follow. */
    private static final int KIND_VERBATIM = 3;

    private static final int BITS_PER_BYTE = 7;
    private static final int PAYLOAD_BITS = BITS_PER_BYTE * Long.BYTES - KIND_BITS;

    /** The capacity that a {@code put} method needs, unless it puts a text of more than about 300 bytes. */
    static final int MAX_PUT_BYTES = 320;

    private CompactValues() {}

    /** Returns whether {@code number} can be an argument of a {@code put} method, which returns the offset after its value. */
    static boolean isPayload(long number) {
        return number >>> PAYLOAD_BITS == 0;
    }

    static int putInteger(byte[] array, int offset, long value) {
        return putWord(array, offset, value << KIND_BITS | KIND_INTEGER);
    }

    /** Like {@link #putInteger}, for a value that may be a time. */
    static int putTime(byte[] array, int offset, long value, long asOf) {
        return value <= asOf && value > asOf >> 1
                ? putWord(array, offset, (asOf - value) << KIND_BITS | KIND_AGE)
                : putInteger(array, offset, value);
    }

    static int putAverage(byte[] array, int offset, long sum, long count) {
        return putWord(array, putWord(array, offset, count << KIND_BITS | KIND_AVERAGE), sum);
    }

    static int putNone(byte[] array, int offset) {
        return putWord(array, offset, KIND_AVERAGE);
    }

    static int putDouble(byte[] array, int offset, double value) {
        int valueOffset = putWord(array, offset, KIND_VERBATIM);
        LittleEndian.putLong(array, valueOffset, Double.doubleToRawLongBits(value));
        return valueOffset + Double.BYTES;
    }

    /** The array needs 8 bytes beyond the size of {@code value}. */
    static int putVerbatim(byte[] array, int offset, ByteWriter value) {
        int valueOffset = putWord(array, offset, (long) value.getSize() << KIND_BITS | KIND_VERBATIM);
        System.arraycopy(value.getArray(), 0, array, valueOffset, value.getSize());
        return valueOffset + value.getSize();
    }

    /** Consumes a {@code var} count and that many values, and writes them in the {@code aggregates} encoding. */
    static void expandValues(ByteReader values, long asOf, ByteWriter answer) {
        int valueCount = values.readCount();
        answer.writeVarLong(valueCount);
        for (int index = 0; index < valueCount; index++) {
            long header = readWord(values);
            long payload = header >>> KIND_BITS;
            switch ((int) header & ((1 << KIND_BITS) - 1)) {
                case KIND_INTEGER -> AggregateValues.writeInteger(answer, payload, 0);
                case KIND_AGE -> AggregateValues.writeInteger(answer, asOf - payload, 0);
                case KIND_AVERAGE -> expandAverage(payload, values, answer);
                default -> expandVerbatim((int) payload, values, answer);
            }
        }
    }

    private static void expandAverage(long count, ByteReader values, ByteWriter answer) {
        if (count == 0) {
            AggregateValues.writeNone(answer);
        } else {
            AggregateValues.writeDouble(answer, (double) readWord(values) / (double) count);
        }
    }

    private static void expandVerbatim(int length, ByteReader values, ByteWriter answer) {
        if (length == 0) {
            AggregateValues.writeDouble(answer, Double.longBitsToDouble(values.readLong()));
        } else {
            answer.writeBytes(values.getArray(), values.skipBytes(length), length);
        }
    }

    private static int putWord(byte[] array, int offset, long value) {
        // The multiplication divides the index of the highest bit by 7.
        int extraBytes = ((Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8;
        LittleEndian.putLong(array, offset, (value << 1 | 1) << extraBytes);
        return offset + extraBytes + 1;
    }

    private static long readWord(ByteReader values) {
        long word = Words.readWord(values.getArray(), values.getOffset(), values.getRemaining());
        int length = Long.numberOfTrailingZeros(word | 1 << BITS_PER_BYTE) + 1;
        values.skipBytes(length);
        return word << (-Byte.SIZE * length) >>> (-BITS_PER_BYTE * length);
    }
}
