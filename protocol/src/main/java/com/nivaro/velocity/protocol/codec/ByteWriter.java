package com.nivaro.velocity.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** A growable, reusable output buffer for the encodings in {@code docs/internals/protocol.md}. Not thread-safe. */
public final class ByteWriter {
    /** {@link #writePaddedBytes} may read this many bytes from its offset. */
    public static final int PADDING_BYTES = 3 * Long.BYTES;

    private byte[] array;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    /** Returns the backing array, which is valid until the next write. */
    public byte[] getArray() {
        return array;
    }

    public int getSize() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public void clear() {
        size = 0;
    }

    /** Discards the bytes at and after {@code newSize}. */
    public void truncate(int newSize) {
        size = Math.min(size, newSize);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, size);
    }

    /** Extends the content by {@code length} unspecified bytes and returns the offset of the first. */
    public int reserveBytes(int length) {
        ensureCapacity(length);
        size += length;
        return size - length;
    }

    public ByteWriter writeByte(int value) {
        ensureCapacity(1);
        array[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    /** Writes a {@code u8} ordinal, so the order of the enum's constants is part of the format. */
    @SuppressWarnings("EnumOrdinal")
    public ByteWriter writeEnum(Enum<?> value) {
        return writeByte(value.ordinal());
    }

    public ByteWriter writeInt(int value) {
        int offset = reserveBytes(Integer.BYTES);
        LittleEndian.putInt(array, offset, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int offset = reserveBytes(Long.BYTES);
        LittleEndian.putLong(array, offset, value);
        return this;
    }

    /** Writes {@code value} as an unsigned LEB128 integer. It may change up to 7 bytes of the array beyond the size. */
    public ByteWriter writeVarLong(long value) {
        ensureCapacity(VarWords.MAX_BYTES);
        size = VarWords.putVarLong(array, size, value);
        return this;
    }

    /** Writes {@code value} in zigzag form, which keeps small negative values short. */
    public ByteWriter writeSignedVarLong(long value) {
        return writeVarLong((value << 1) ^ (value >> 63));
    }

    public ByteWriter writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    public ByteWriter writeBytes(byte[] source, int offset, int length) {
        int targetOffset = reserveBytes(length);
        System.arraycopy(source, offset, array, targetOffset, length);
        return this;
    }

    /**
     * Like {@link #writeBytes(byte[], int, int)}, and faster for a few bytes. {@code source} must have {@link #PADDING_BYTES}
     * from {@code offset}, and as many bytes of the array beyond the size may change.
     */
    public ByteWriter writePaddedBytes(byte[] source, int offset, int length) {
        if (length > PADDING_BYTES) {
            return writeBytes(source, offset, length);
        }
        ensureCapacity(PADDING_BYTES);
        byte[] target = array;
        LittleEndian.putLong(target, size, LittleEndian.getLong(source, offset));
        LittleEndian.putLong(target, size + Long.BYTES, LittleEndian.getLong(source, offset + Long.BYTES));
        LittleEndian.putLong(target, size + 2 * Long.BYTES, LittleEndian.getLong(source, offset + 2 * Long.BYTES));
        size += length;
        return this;
    }

    /** Writes the length of {@code source}, then its bytes. */
    public ByteWriter writeSizedBytes(byte[] source) {
        return writeVarLong(source.length).writeBytes(source);
    }

    public ByteWriter writeString(String value) {
        return writeSizedBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes the size of {@code elements}, then each of them. */
    public <T> ByteWriter writeList(List<T> elements, BiConsumer<T, ByteWriter> elementEncoder) {
        writeVarLong(elements.size());
        elements.forEach(element -> elementEncoder.accept(element, this));
        return this;
    }

    /** Reserves a 4-byte length prefix and returns the offset to pass to {@link #endLengthPrefix}. */
    public int beginLengthPrefix() {
        return reserveBytes(Integer.BYTES);
    }

    /** Stores at {@code prefixOffset} the number of bytes written after the prefix. */
    public void endLengthPrefix(int prefixOffset) {
        LittleEndian.putInt(array, prefixOffset, size - prefixOffset - Integer.BYTES);
    }

    private void ensureCapacity(int length) {
        if (length > array.length - size) {
            growArray(length);
        }
    }

    private void growArray(int length) {
        array = Arrays.copyOf(array, Math.max(Math.addExact(size, length), array.length * 2));
    }
}
