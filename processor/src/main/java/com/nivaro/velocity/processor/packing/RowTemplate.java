package com.nivaro.velocity.processor.packing;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.codec.VarWords;

/**
 * The bytes that similar rows share. A row is an optional type byte, a {@code var} length and a body. The body is a
 * sequence of steps, each of which is up to 7 constant bytes and then a value: a fixed number of bytes, or a {@code var}
 * of up to 8 bytes. A packed row is only its values.
 *
 * <p>The encoding is the {@code u8} type or 0, the {@code u8} number of steps, and for each the {@code var} (value length
 * × 8 + number of constant bytes) and those bytes. The value length is 0 for a {@code var}.
 */
final class RowTemplate {
    static final int NO_TYPE = 0;
    static final int VAR_LENGTH = 0;
    static final int MAX_CONSTANT_BYTES = 7;

    /** Values are copied in whole words, so each source array must have this many bytes after its content. */
    static final int PADDING_BYTES = Long.BYTES;

    private static final int MAX_STEP_COUNT = 64;

    private static final int CONSTANT_LENGTH_BITS = 3;

    /** Keeps the length of a body within 2 bytes. */
    private static final int MAX_BODY_BYTES = 4096;

    private static final int MAX_PREFIX_BYTES = 3;

    private final long[] constants = new long[MAX_STEP_COUNT];
    private final int[] constantLengths = new int[MAX_STEP_COUNT];
    private final int[] valueLengths = new int[MAX_STEP_COUNT];
    private int type;
    private int stepCount;
    private int maxBodyBytes;

    void reset(int newType) {
        type = newType;
        stepCount = 0;
        maxBodyBytes = 0;
    }

    /** Adds the constant bytes from {@code start} to {@code end} and a value, or returns false if that exceeds a limit. */
    boolean tryAddStep(byte[] array, int start, int end, int valueLength) {
        if (stepCount == MAX_STEP_COUNT
                || end - start > MAX_CONSTANT_BYTES
                || valueLength > MAX_BODY_BYTES - maxBodyBytes) {
            return false;
        }
        constants[stepCount] = LittleEndian.getLong(array, start) & getMask(end - start);
        constantLengths[stepCount] = end - start;
        valueLengths[stepCount++] = valueLength;
        maxBodyBytes += end - start + (valueLength == VAR_LENGTH ? Long.BYTES : valueLength);
        return true;
    }

    void write(ByteWriter output) {
        output.writeByte(type).writeByte(stepCount);
        for (int step = 0; step < stepCount; step++) {
            output.writeVarLong((long) valueLengths[step] << CONSTANT_LENGTH_BITS | constantLengths[step]);
            int end = output.getSize() + constantLengths[step];
            output.writeLong(constants[step]).truncate(end);
        }
    }

    void read(ByteReader input) {
        reset(input.readByte());
        for (int remainingCount = input.readByte(); remainingCount > 0; remainingCount--) {
            int lengths = input.readVarInt();
            int start = input.skipBytes(lengths & MAX_CONSTANT_BYTES);
            if (!tryAddStep(input.getArray(), start, input.getOffset(), lengths >>> CONSTANT_LENGTH_BITS)) {
                throw new MalformedDataException(
                        "step=%s of a row template has lengths=%s".formatted(stepCount, lengths));
            }
        }
    }

    /** Writes the values of the body from {@code start} to {@code end}. If it does not match, writes nothing and returns false. */
    boolean tryPackBody(byte[] array, int start, int end, ByteWriter output) {
        int firstTarget = output.reserveBytes(maxBodyBytes + PADDING_BYTES);
        byte[] packed = output.getArray();
        int source = start;
        int target = firstTarget;
        int step = 0;
        for (; step < stepCount && source + constantLengths[step] < end; step++) {
            if ((LittleEndian.getLong(array, source) & getMask(constantLengths[step])) != constants[step]) {
                break;
            }
            source += constantLengths[step];
            int length = copyValue(step, array, source, end, packed, target);
            if (length == 0) {
                break;
            }
            source += length;
            target += length;
        }
        boolean isMatch = step == stepCount && source == end;
        output.truncate(isMatch ? target : firstTarget);
        return isMatch;
    }

    /** Consumes the values of {@code rowCount} rows, and writes the whole rows. */
    void unpackRows(int rowCount, ByteReader input, ByteWriter output) {
        int target = output.reserveBytes(rowCount * (MAX_PREFIX_BYTES + maxBodyBytes) + PADDING_BYTES);
        byte[] rows = output.getArray();
        byte[] packed = input.getArray();
        int source = input.getOffset();
        int end = source + input.getRemaining();
        int typeLength = type == NO_TYPE ? 0 : 1;
        for (int row = 0; row < rowCount; row++) {
            rows[target] = (byte) type;
            int bodyStart = target + typeLength + 1;
            target = bodyStart;
            for (int step = 0; step < stepCount; step++) {
                LittleEndian.putLong(rows, target, constants[step]);
                target += constantLengths[step];
                int length = copyValue(step, packed, source, end, rows, target);
                if (length == 0) {
                    throw new MalformedDataException("a packed row has no valid value for step=" + step);
                }
                source += length;
                target += length;
            }
            target = putLength(rows, bodyStart, target - bodyStart);
        }
        input.skipBytes(source - input.getOffset());
        output.truncate(target);
    }

    /** Stores the {@code var} length in front of a body, for which one byte was left, and returns the end of the body. */
    private static int putLength(byte[] rows, int bodyStart, int length) {
        if (length < 0x80) {
            rows[bodyStart - 1] = (byte) length;
            return bodyStart + length;
        }
        System.arraycopy(rows, bodyStart, rows, bodyStart + 1, length);
        rows[bodyStart - 1] = (byte) (length | 0x80);
        rows[bodyStart] = (byte) (length >>> 7);
        return bodyStart + 1 + length;
    }

    /** Returns the length of the value, or 0 if it does not end by {@code end} or is a {@code var} of over 8 bytes. */
    private int copyValue(int step, byte[] source, int start, int end, byte[] target, int targetOffset) {
        long word = LittleEndian.getLong(source, start);
        LittleEndian.putLong(target, targetOffset, word);
        int length = valueLengths[step];
        if (length == VAR_LENGTH) {
            length = (Long.numberOfTrailingZeros(~word & VarWords.CONTINUATION_BITS) >>> 3) + 1;
            return length > Math.min(Long.BYTES, end - start) ? 0 : length;
        }
        if (length > end - start) {
            return 0;
        }
        if (length > 2 * Long.BYTES) {
            System.arraycopy(source, start, target, targetOffset, length);
        } else if (length > Long.BYTES) {
            LittleEndian.putLong(target, targetOffset + Long.BYTES, LittleEndian.getLong(source, start + Long.BYTES));
        }
        return length;
    }

    private static long getMask(int byteCount) {
        return (1L << (byteCount * Byte.SIZE)) - 1;
    }
}
