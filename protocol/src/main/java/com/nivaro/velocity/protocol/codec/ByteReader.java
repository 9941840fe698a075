package com.nivaro.velocity.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A reusable cursor over a range of a byte array; the inverse of {@link ByteWriter}. Every method throws {@link
 * MalformedDataException} on invalid input, and none allocates more than the input's size. Not thread-safe.
 */
public final class ByteReader {
    private byte[] array;
    private int offset;
    private int limit;

    public ByteReader() {
        this(new byte[0]);
    }

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.offset = offset;
        this.limit = offset + length;
    }

    public ByteReader wrap(byte[] source) {
        return wrap(source, 0, source.length);
    }

    public ByteReader wrap(byte[] source, int sourceOffset, int length) {
        array = source;
        offset = sourceOffset;
        limit = sourceOffset + length;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    /** Returns the index in {@link #getArray} of the next byte. */
    public int getOffset() {
        return offset;
    }

    public int getRemaining() {
        return limit - offset;
    }

    public boolean hasRemaining() {
        return offset < limit;
    }

    /** Advances by {@code length} bytes and returns the index of the first. */
    public int skipBytes(int length) {
        if (length < 0 || length > limit - offset) {
            throw createTruncationError(length, limit - offset);
        }
        offset += length;
        return offset - length;
    }

    /** Returns the next byte as a value from 0 to 255. */
    public int readByte() {
        if (offset >= limit) {
            throw createTruncationError(1, 0);
        }
        return array[offset++] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    /** Reads a {@code u8} ordinal. */
    public <T extends Enum<T>> T readEnum(Class<T> type) {
        T[] constants = type.getEnumConstants();
        int ordinal = readByte();
        if (ordinal >= constants.length) {
            throw new MalformedDataException("unknown %s with code=%s".formatted(type.getSimpleName(), ordinal));
        }
        return constants[ordinal];
    }

    public int readInt() {
        return LittleEndian.getInt(array, skipBytes(Integer.BYTES));
    }

    public long readLong() {
        return LittleEndian.getLong(array, skipBytes(Long.BYTES));
    }

    /** Reads an unsigned LEB128 integer. Only the shortest form is valid, so equal values have equal bytes. */
    public long readVarLong() {
        int first = readByte();
        return first < 0x80 ? first : readWord();
    }

    /** Reads an unsigned LEB128 integer of at most 62 bits, which leaves room for arithmetic without overflow. */
    public long readCounter() {
        long value = readVarLong();
        if (value >>> 62 != 0) {
            throw new MalformedDataException("value=%s exceeds 62 bits".formatted(Long.toUnsignedString(value)));
        }
        return value;
    }

    /** Reads an unsigned LEB128 integer of at most {@link Integer#MAX_VALUE}. */
    public int readVarInt() {
        long value = readVarLong();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedDataException("value=%s exceeds 31 bits".formatted(Long.toUnsignedString(value)));
        }
        return (int) value;
    }

    public long readSignedVarLong() {
        long zigzag = readVarLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Reads the size of a list whose elements take at least one byte each. */
    public int readCount() {
        int count = readVarInt();
        if (count > getRemaining()) {
            throw new MalformedDataException(
                    "count=%s exceeds the %s bytes that remain".formatted(count, getRemaining()));
        }
        return count;
    }

    /** Reads a count, then that many elements. */
    public <T> List<T> readList(Function<ByteReader, T> elementDecoder) {
        List<T> elements = new ArrayList<>();
        for (int remainingCount = readCount(); remainingCount > 0; remainingCount--) {
            elements.add(elementDecoder.apply(this));
        }
        return List.copyOf(elements);
    }

    /** Advances past a frame with a 4-byte length prefix, and returns {@code frame} wrapped around its content. */
    public ByteReader readFrame(ByteReader frame) {
        int length = readInt();
        return frame.wrap(array, skipBytes(length), length);
    }

    public byte[] readBytes(int length) {
        int start = skipBytes(length);
        return Arrays.copyOfRange(array, start, start + length);
    }

    public byte[] readSizedBytes() {
        return readBytes(readVarInt());
    }

    public String readString() {
        int length = readVarInt();
        return new String(array, skipBytes(length), length, StandardCharsets.UTF_8);
    }

    public void requireEnd() {
        if (hasRemaining()) {
            throw new MalformedDataException("%s unexpected trailing bytes".formatted(getRemaining()));
        }
    }

    /** Reads the integer that starts with the byte just read, at once if it is valid and within one word of the array. */
    private long readWord() {
        int start = offset - 1;
        if (start <= array.length - Long.BYTES) {
            long word = LittleEndian.getLong(array, start);
            long endBits = ~word & VarWords.CONTINUATION_BITS;
            long content = word & (endBits ^ (endBits - 1));
            int lastBit = Long.numberOfTrailingZeros(endBits);
            int end = start + (lastBit >>> 3) + 1;
            if (endBits != 0 && end <= limit && content >>> (lastBit - 7) != 0) {
                offset = end;
                return VarWords.joinGroups(content);
            }
        }
        return readContinuationBytes();
    }

    private long readContinuationBytes() {
        byte[] bytes = array;
        long value = bytes[offset - 1] & 0x7F;
        int index = offset;
        int shift = 0;
        int next;
        do {
            if (index >= limit) {
                throw createTruncationError(1, 0);
            }
            next = bytes[index++];
            shift += 7;
            value |= (long) (next & 0x7F) << shift;
        } while (next < 0 && shift < 63);
        if (next == 0 || (shift == 63 && next != 1)) {
            throw new MalformedDataException("variable-length integer is padded or exceeds 64 bits");
        }
        offset = index;
        return value;
    }

    private static MalformedDataException createTruncationError(int expectedBytes, int remainingBytes) {
        return new MalformedDataException("expected %s bytes, but %s remain".formatted(expectedBytes, remainingBytes));
    }
}
