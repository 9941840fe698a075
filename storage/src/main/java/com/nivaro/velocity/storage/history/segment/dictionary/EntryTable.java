package com.nivaro.velocity.storage.history.segment.dictionary;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * An off-heap hash table from texts to the handles of an {@link EntryArena}, with linear probing. A slot is a handle
 * followed by 6 bits of the hash. Confined to the writing thread.
 */
final class EntryTable {
    /** The number of lookups whose cache misses overlap. */
    static final int BATCH_SIZE = 128;

    private static final int TAG_BITS = Integer.SIZE - EntryArena.HANDLE_BITS;
    private static final int TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int MIN_SLOT_COUNT = 1 << 10;

    private final EntryArena arena;
    private final Hasher64 hasher;
    private MemorySegment slots;
    private long slotsAddress;
    private int slotMask;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    /** {@code hashSeed} is secret, because clients choose the texts. */
    EntryTable(EntryArena arena, long hashSeed) {
        this.arena = arena;
        hasher = Hashing.komihash5_0(hashSeed);
        slots = buildSlots(arena.getEntryCount());
    }

    long computeHash(byte[] array, int offset, int length) {
        return hasher.hashBytesToLong(array, offset, length);
    }

    void ensureCapacity(int entryCount) {
        if (computeSlotCount(entryCount) > slotMask + 1) {
            synchronized (this) {
                MemorySegment oldSlots = slots;
                slots = buildSlots(entryCount);
                NativeMemory.free(oldSlots);
            }
        }
    }

    /** Returns the handle of {@code text} if its entry is published, and otherwise 0. Any thread may call it until {@link #freeSlots}. */
    synchronized int findPublishedEntry(byte[] text) {
        int publishedCount = arena.getPublishedCount();
        // Handles rise with ordinals.
        int maxHandle = publishedCount == 0 ? 0 : arena.getHandle(publishedCount - 1);
        byte[] padded = Arrays.copyOf(text, text.length + Long.BYTES);
        long hash = computeHash(padded, 0, text.length);
        for (int index = getHomeIndex(hash); ; index = (index + 1) & slotMask) {
            index = findCandidate(hash, index);
            int handle = getSlot(index) >>> TAG_BITS;
            if (handle == 0 || (handle <= maxHandle && arena.hasText(handle, padded, 0, text.length))) {
                return handle;
            }
        }
    }

    /** Loads the slots and the probable entries of a range of {@code hashes}, and stores their handles or 0 in that range of {@code handles}. */
    void prefetchEntries(long[] hashes, int[] handles, int start, int end) {
        prefetchSlots(hashes, start, end);
        for (int index = start; index < end; index++) {
            handles[index] = getSlot(findCandidate(hashes[index], getHomeIndex(hashes[index]))) >>> TAG_BITS;
        }
        arena.prefetchEntries(handles, start, end);
    }

    /** Returns the handle of the text, or 0 if it is absent and {@code shouldAdd} is false. */
    int findEntry(long hash, byte[] array, int offset, int length, boolean shouldAdd) {
        for (int index = getHomeIndex(hash); ; index = (index + 1) & slotMask) {
            index = findCandidate(hash, index);
            int handle = getSlot(index) >>> TAG_BITS;
            if (handle == 0) {
                return shouldAdd ? putSlot(index, arena.addEntry(array, offset, length), hash) : 0;
            }
            if (arena.hasText(handle, array, offset, length)) {
                return handle;
            }
        }
    }

    long getAllocatedBytes() {
        return slots.byteSize();
    }

    void freeSlots() {
        NativeMemory.free(slots);
    }

    private MemorySegment buildSlots(int entryCount) {
        int slotCount = computeSlotCount(entryCount);
        MemorySegment newSlots = NativeMemory.allocateZeroed((long) slotCount * Integer.BYTES);
        slotsAddress = newSlots.address();
        slotMask = slotCount - 1;
        long[] hashes = new long[BATCH_SIZE];
        ByteWriter text = new ByteWriter();
        for (int ordinal = 0; ordinal < arena.getEntryCount(); ordinal += BATCH_SIZE) {
            insertEntries(ordinal, Math.min(BATCH_SIZE, arena.getEntryCount() - ordinal), hashes, text);
        }
        return newSlots;
    }

    private void insertEntries(int firstOrdinal, int count, long[] hashes, ByteWriter text) {
        for (int index = 0; index < count; index++) {
            text.clear();
            arena.copyText(arena.getHandle(firstOrdinal + index), text);
            hashes[index] = computeHash(text.getArray(), 0, text.getSize());
        }
        prefetchSlots(hashes, 0, count);
        for (int index = 0; index < count; index++) {
            int slotIndex = getHomeIndex(hashes[index]);
            while (getSlot(slotIndex) != 0) {
                slotIndex = (slotIndex + 1) & slotMask;
            }
            putSlot(slotIndex, arena.getHandle(firstOrdinal + index), hashes[index]);
        }
    }

    private void prefetchSlots(long[] hashes, int start, int end) {
        int sink = 0;
        for (int index = start; index < end; index++) {
            sink += getSlot(getHomeIndex(hashes[index]));
        }
        prefetchSink = sink;
    }

    /** Returns the first slot from {@code startIndex} that is empty or has the tag of {@code hash}. */
    private int findCandidate(long hash, int startIndex) {
        int index = startIndex;
        for (int slot = getSlot(index); slot != 0 && ((slot ^ (int) hash) & TAG_MASK) != 0; slot = getSlot(index)) {
            index = (index + 1) & slotMask;
        }
        return index;
    }

    private int getHomeIndex(long hash) {
        return (int) (hash >>> Integer.SIZE) & slotMask;
    }

    private int getSlot(int index) {
        return RawMemory.getInt(slotsAddress + (long) index * Integer.BYTES);
    }

    private int putSlot(int index, int handle, long hash) {
        RawMemory.putInt(slotsAddress + (long) index * Integer.BYTES, handle << TAG_BITS | ((int) hash & TAG_MASK));
        return handle;
    }

    /** At most three quarters of the slots are used. */
    private static int computeSlotCount(int entryCount) {
        return Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(entryCount + entryCount / 3) << 1);
    }
}
