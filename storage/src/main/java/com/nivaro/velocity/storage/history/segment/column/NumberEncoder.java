package com.nivaro.velocity.storage.history.segment.column;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Encodes numbers as their minimum and differences of one width. */
final class NumberEncoder {
    private long[] storedValues = {};
    private int flags;
    private long base;
    private int width;

    /** Chooses the encoding for {@link #writeNumbers}, and returns its size. */
    int measureNumbers(long[] values, int start, int end, ColumnType type) {
        long minimum = values[start];
        long maximum = minimum;
        for (int index = start + 1; index < end; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        flags = 0;
        base = minimum;
        width = Bits.computeWidth(maximum - minimum);
        int size = computeSize(base, width, end - start);
        return type == ColumnType.NUMBER || width == 0
                ? size
                : measureRuns(values, start, end, type == ColumnType.COUNTER ? 1 : 0, size);
    }

    int getFlags() {
        return flags;
    }

    void writeNumbers(long[] values, int start, int end, ByteWriter output) {
        if (flags == 0) {
            Bits.writeFields(
                    values, start, end, base, width, output.writeByte(width).writeSignedVarLong(base));
            return;
        }
        if (storedValues.length < end - start) {
            storedValues = new long[2 * (end - start)];
        }
        boolean hasRuns = (flags & ColumnFlags.RUNS) != 0;
        int slope = (flags & ColumnFlags.SEQUENCE) != 0 ? 1 : 0;
        int bitmapOffset = Bits.reserveBitmap(hasRuns ? end - start : 0, output);
        int storedCount = 0;
        for (int index = 0; index < end - start; index++) {
            long value = values[start + index] - (long) slope * index;
            if (!hasRuns) {
                storedValues[storedCount++] = value;
            } else if (index == 0 || value != storedValues[storedCount - 1]) {
                storedValues[storedCount++] = value;
                Bits.setBit(output.getArray(), bitmapOffset, index);
            }
        }
        Bits.writeFields(
                storedValues,
                0,
                storedCount,
                base,
                width,
                output.writeByte(width).writeSignedVarLong(base));
    }

    /** Switches to runs, or to differences from a line with {@code slope}, if that takes less than {@code plainSize}. */
    private int measureRuns(long[] values, int start, int end, int slope, int plainSize) {
        long previous = values[start];
        long minimum = previous;
        long maximum = previous;
        int runCount = 1;
        for (int index = 1; index < end - start; index++) {
            long value = values[start + index] - (long) slope * index;
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
            runCount += (int) (((value - previous) | (previous - value)) >>> 63);
            previous = value;
        }
        int newWidth = Bits.computeWidth(maximum - minimum);
        int lineSize = computeSize(minimum, newWidth, end - start);
        int runsSize = Bits.countBytes(end - start) + computeSize(minimum, newWidth, runCount);
        if (plainSize <= Math.min(lineSize, runsSize)) {
            return plainSize;
        }
        flags = (slope == 0 ? 0 : ColumnFlags.SEQUENCE) | (runsSize < lineSize ? ColumnFlags.RUNS : 0);
        base = minimum;
        width = newWidth;
        return Math.min(lineSize, runsSize);
    }

    private static int computeSize(long base, int width, int count) {
        return 1 + Bits.countVarLongBytes((base << 1) ^ (base >> 63)) + Bits.countBytes((long) width * count);
    }
}
