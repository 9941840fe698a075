package com.nivaro.velocity.processor.window.tree;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.SlabAllocator.getAddress;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;

/** Converts between bytes and little-endian 64-bit words that are padded with zeros. */
public final class Words {
    private Words() {}

    /** Reads up to 8 of {@code remainingBytes}, which may be negative. */
    public static long readWord(byte[] array, int offset, int remainingBytes) {
        if (remainingBytes >= Long.BYTES) {
            return LittleEndian.getLong(array, offset);
        }
        if (remainingBytes > 0 && offset + Long.BYTES <= array.length) {
            return LittleEndian.getLong(array, offset) & ~(-1L << (remainingBytes * Byte.SIZE));
        }
        long word = 0;
        for (int index = 0; index < remainingBytes; index++) {
            word |= (array[offset + index] & 0xFFL) << (index * Byte.SIZE);
        }
        return word;
    }

    /** Returns whether the memory at {@code address} starts with these bytes. It reads up to the end of their last word. */
    public static boolean matchesBytes(long address, byte[] array, int offset, int length) {
        long difference = 0;
        int index = 0;
        for (; index + Long.BYTES <= length; index += Long.BYTES) {
            difference |= getLong(address + index) ^ LittleEndian.getLong(array, offset + index);
        }
        long lastWord = getLong(address + index) & ~(-1L << ((length - index) * Byte.SIZE));
        return (difference | (lastWord ^ readWord(array, offset + index, length - index))) == 0;
    }

    /** Copies bytes to a new block and returns its handle. */
    public static long createBlock(byte[] array, int offset, int length, BlockCache blocks) {
        long handle = blocks.allocateBlock(length);
        for (int index = 0; index < length; index += Long.BYTES) {
            putLong(getAddress(handle) + index, readWord(array, offset + index, length - index));
        }
        return handle;
    }

    public static void writeBlock(long handle, int length, ByteWriter writer) {
        int end = writer.getSize() + length;
        for (int index = 0; index < length; index += Long.BYTES) {
            writer.writeLong(getLong(getAddress(handle) + index));
        }
        writer.truncate(end);
    }
}
