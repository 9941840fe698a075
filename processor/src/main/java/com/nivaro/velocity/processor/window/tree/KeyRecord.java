package com.nivaro.velocity.processor.window.tree;

import static com.nivaro.velocity.processor.memory.RawMemory.getByte;
import static com.nivaro.velocity.processor.memory.RawMemory.getChar;
import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;

/**
 * The block that holds a key and its state, and the hash table slot that refers to it.
 *
 * <pre>
 * slot:   | newest time: 48 | state: 10 | size class: 6 |, then the block's handle
 * record: u8 key length (or 255 and a u16), the key, and content that ends with the block
 * </pre>
 *
 * Expiry and prefetching need only the slot. The table that owns the record defines the state and the content.
 */
public final class KeyRecord {
    public static final int SLOT_BYTES = 2 * Long.BYTES;

    private static final int HANDLE_OFFSET = Long.BYTES;
    private static final int SIZE_CLASS_BITS = 6;
    private static final int SIZE_CLASS_MASK = (1 << SIZE_CLASS_BITS) - 1;
    private static final int TIME_SHIFT = 16;
    private static final int LONG_KEY = 0xFF;

    private KeyRecord() {}

    public static long getNewestTime(long slot) {
        return getLong(slot) >> TIME_SHIFT;
    }

    public static int getState(long slot) {
        return (char) getLong(slot) >>> SIZE_CLASS_BITS;
    }

    public static void setState(long slot, long newestTime, int state) {
        putLong(slot, newestTime << TIME_SHIFT | (long) state << SIZE_CLASS_BITS | getSizeClass(slot));
    }

    public static long getStart(long slot) {
        return SlabAllocator.getAddress(getLong(slot + HANDLE_OFFSET));
    }

    public static int getByteCount(long slot) {
        return SlabAllocator.getClassBytes(getSizeClass(slot));
    }

    /** Returns the address of the record's last 8 bytes. */
    public static long getLastWord(long slot) {
        return getStart(slot) + getByteCount(slot) - Long.BYTES;
    }

    /** Returns the size of a key with its length. */
    public static int getHeaderBytes(int keyLength) {
        return keyLength + (keyLength < LONG_KEY ? Byte.BYTES : Byte.BYTES + Character.BYTES);
    }

    static int getKeyLength(long slot) {
        int length = getByte(getStart(slot)) & 0xFF;
        return length < LONG_KEY ? length : getChar(getStart(slot) + Byte.BYTES);
    }

    /** Gives an empty slot a record whose content, of at least {@code contentBytes}, is zeros. Its state is 0. */
    public static void createRecord(
            long slot, byte[] array, int offset, int length, int contentBytes, BlockCache blocks) {
        allocateRecord(slot, getHeaderBytes(length) + contentBytes, blocks);
        long start = getStart(slot);
        zeroWords(start, start + getByteCount(slot));
        putLong(start, length < LONG_KEY ? length : (long) length << Byte.SIZE | LONG_KEY);
        long key = start + getHeaderBytes(length) - length;
        if (length < Long.BYTES) {
            putLong(key, Words.readWord(array, offset, length));
            return;
        }
        int lastIndex = length - Long.BYTES;
        for (int index = 0; index < lastIndex; index += Long.BYTES) {
            putLong(key + index, LittleEndian.getLong(array, offset + index));
        }
        putLong(key + lastIndex, LittleEndian.getLong(array, offset + lastIndex));
    }

    /** Moves the key to a block of at least {@code byteCount}. The content and the state become undefined. */
    static void resizeRecord(long slot, int headerBytes, int byteCount, BlockCache blocks) {
        long previousHandle = getLong(slot + HANDLE_OFFSET);
        int previousBytes = getByteCount(slot);
        allocateRecord(slot, byteCount, blocks);
        for (int index = 0; index < headerBytes; index += Long.BYTES) {
            putLong(getStart(slot) + index, getLong(SlabAllocator.getAddress(previousHandle) + index));
        }
        blocks.freeBlock(previousHandle, previousBytes);
    }

    public static void freeRecord(long slot, BlockCache blocks) {
        blocks.freeBlock(getLong(slot + HANDLE_OFFSET), getByteCount(slot));
    }

    public static boolean hasKey(long slot, byte[] array, int offset, int length) {
        if (getKeyLength(slot) != length) {
            return false;
        }
        long key = getStart(slot) + getHeaderBytes(length) - length;
        if (length < Long.BYTES) {
            return (getLong(key) & ((1L << (length * Byte.SIZE)) - 1)) == Words.readWord(array, offset, length);
        }
        int lastIndex = length - Long.BYTES;
        long difference = getLong(key + lastIndex) ^ LittleEndian.getLong(array, offset + lastIndex);
        for (int index = 0; index < lastIndex; index += Long.BYTES) {
            difference |= getLong(key + index) ^ LittleEndian.getLong(array, offset + index);
        }
        return difference == 0;
    }

    /** Writes the {@code var} length and the bytes of the key. */
    public static void writeKey(long slot, ByteWriter writer) {
        int length = getKeyLength(slot);
        writer.writeSizedBytes(RawMemory.getBytes(getStart(slot) + getHeaderBytes(length) - length, length));
    }

    /** Zeroes the words that end at {@code end} and do not start before {@code start}. */
    static void zeroWords(long start, long end) {
        for (long address = end - Long.BYTES; address >= start; address -= Long.BYTES) {
            putLong(address, 0);
        }
    }

    private static int getSizeClass(long slot) {
        return (int) getLong(slot) & SIZE_CLASS_MASK;
    }

    private static void allocateRecord(long slot, int byteCount, BlockCache blocks) {
        putLong(slot + HANDLE_OFFSET, blocks.allocateBlock(byteCount));
        putLong(slot, SlabAllocator.getSizeClass(byteCount));
    }
}
