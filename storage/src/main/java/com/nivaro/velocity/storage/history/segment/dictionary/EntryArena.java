package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The entries of a dictionary, off-heap. An entry is its {@code i32} ordinal, its {@code i32} newest block and its {@code
 * text}; a positive handle of 26 bits names it. One thread adds entries. Others may read the published ones while they
 * hold a reference.
 */
final class EntryArena {
    static final int HANDLE_BITS = 26;

    private static final int HANDLE_SHIFT = 2;
    private static final int NEWEST_BLOCK_OFFSET = 4;
    private static final int TEXT_OFFSET = 8;
    private static final int UUID_LAST_OFFSET = TEXT_OFFSET + 16;

    /** Follow the last entry of a slice, for loads of whole words and for the prefetch at {@link #UUID_LAST_OFFSET}. */
    private static final int SPARE_BYTES = 16;

    /** Leaves room for the keys of the rows that are buffered. */
    private static final int FULL_BYTES = PagedMemory.MAX_BYTES - (16 << 20);

    private final PagedMemory entries = new PagedMemory();
    private final PagedMemory handlesByOrdinal = new PagedMemory();
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private int usedBytes = 1 << HANDLE_SHIFT;
    private int entryCount;
    private volatile int publishedCount;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    EntryArena() {
        entries.ensureCapacity(usedBytes);
        RawMemory.putInt(getAddress(0), Dictionary.NO_ORDINAL);
    }

    static int computeEntryBytes(int textLength) {
        return (TEXT_OFFSET + textLength + 3) & ~3;
    }

    int addEntry(byte[] array, int offset, int length) {
        int entryBytes = computeEntryBytes(length);

        if ((usedBytes & (PagedMemory.SLICE_BYTES - 1)) + entryBytes + SPARE_BYTES > PagedMemory.SLICE_BYTES) {
            usedBytes = (usedBytes + PagedMemory.SLICE_BYTES) & -PagedMemory.SLICE_BYTES;
        }
        entries.ensureCapacity(usedBytes + entryBytes);
        handlesByOrdinal.ensureCapacity((entryCount + 1) * Integer.BYTES);
        int handle = usedBytes >>> HANDLE_SHIFT;
        long address = getAddress(handle);
        RawMemory.putInt(address, entryCount);
        RawMemory.putInt(address + NEWEST_BLOCK_OFFSET, Dictionary.NO_BLOCK);
        RawMemory.putBytes(address + TEXT_OFFSET, array, offset, length);
        RawMemory.putInt(handlesByOrdinal.getAddress(entryCount++ * Integer.BYTES), handle);
        usedBytes += entryBytes;
        return handle;
    }

    int getEntryCount() {
        return entryCount;
    }

    int getUsedBytes() {
        return usedBytes;
    }

    boolean isFull() {
        return usedBytes >= FULL_BYTES;
    }

    long getAllocatedBytes() {
        return (long) entries.getCapacity() + handlesByOrdinal.getCapacity();
    }

    int getHandle(int ordinal) {
        return RawMemory.getInt(handlesByOrdinal.getAddress(ordinal * Integer.BYTES));
    }

    /** Returns {@link Dictionary#NO_ORDINAL} for the handle 0. */
    int getOrdinal(int handle) {
        return RawMemory.getInt(getAddress(handle));
    }

    int getNewestBlock(int handle) {
        return RawMemory.getInt(getAddress(handle) + NEWEST_BLOCK_OFFSET);
    }

    void setNewestBlock(int handle, int blockNumber) {
        RawMemory.putInt(getAddress(handle) + NEWEST_BLOCK_OFFSET, blockNumber);
    }

    /** A text starts with its length, so a difference is found before the end of either. {@code array} is padded by a word. */
    boolean hasText(int handle, byte[] array, int offset, int length) {
        long address = getAddress(handle) + TEXT_OFFSET;
        int index = 0;
        for (; length - index > Long.BYTES; index += Long.BYTES) {
            if (RawMemory.getLong(address + index) != LittleEndian.getLong(array, offset + index)) {
                return false;
            }
        }
        long difference = RawMemory.getLong(address + index) ^ LittleEndian.getLong(array, offset + index);
        return difference << ((index - length) * Byte.SIZE) == 0;
    }

    void copyText(int handle, ByteWriter output) {
        long address = getAddress(handle) + TEXT_OFFSET;
        int length = TextHeader.computeTextLength(RawMemory.getByte(address), RawMemory.getByte(address + 1));
        int target = output.reserveBytes(length + Long.BYTES);
        byte[] array = output.getArray();
        for (int index = 0; index < length; index += Long.BYTES) {
            LittleEndian.putLong(array, target + index, RawMemory.getLong(address + index));
        }
        output.truncate(target + length);
    }

    /** Loads both cache lines of each short entry. A handle may be 0. */
    void prefetchEntries(int[] handles, int start, int end) {
        int sink = 0;
        for (int index = start; index < end; index++) {
            long address = getAddress(handles[index]);
            sink += RawMemory.getByte(address) + RawMemory.getByte(address + UUID_LAST_OFFSET);
        }
        prefetchSink = sink;
    }

    void publishEntries() {
        publishedCount = entryCount;
    }

    int getPublishedCount() {
        return publishedCount;
    }

    /** Returns false if the memory has been freed. */
    boolean tryAcquireReference() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            entries.freeBlocks();
            handlesByOrdinal.freeBlocks();
        }
    }

    private long getAddress(int handle) {
        return entries.getAddress(handle << HANDLE_SHIFT);
    }
}
