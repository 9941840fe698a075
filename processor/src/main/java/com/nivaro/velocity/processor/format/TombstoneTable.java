package com.nivaro.velocity.processor.format;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * An append-only hash table of a fixed capacity, which successive {@link Tombstones} share. One thread appends. Another may
 * read the entries that it has been told of, and must skip the later ones.
 */
final class TombstoneTable {
    static final int NO_ENTRY = -1;

    private static final int FILTER_BITS_PER_ENTRY = 16;

    private final Tombstones.Entry[] entries;

    /** By bucket, 1 more than the index of its newest entry. Setting it publishes that entry. */
    private final AtomicIntegerArray heads;

    /** By entry, the index of the previous one in its bucket. */
    private final int[] previousIndexes;

    /** The number of bits is a power of two. Bits are only ever set. */
    private final long[] filter;

    private int size;

    /** The capacity is the next power of two above {@code entryCount}, or 0 for none. */
    TombstoneTable(int entryCount) {
        int capacity = 2 * Integer.highestOneBit(entryCount);
        entries = new Tombstones.Entry[capacity];
        heads = new AtomicIntegerArray(Math.max(1, capacity));
        previousIndexes = new int[capacity];
        filter = new long[Math.max(1, capacity * FILTER_BITS_PER_ENTRY / Long.SIZE)];
    }

    /** Returns false if the table is full, or does not have exactly {@code expectedSize} entries. */
    boolean tryAppend(int expectedSize, Tombstones.Entry entry) {
        if (size != expectedSize || size == entries.length) {
            return false;
        }
        int keyHash = entry.tombstone().keyHash();
        entries[size] = entry;
        previousIndexes[size] = findNewestIndex(keyHash);
        filter[getFilterIndex(keyHash)] |= 1L << keyHash;
        heads.setRelease(getBucket(keyHash), ++size);
        return true;
    }

    List<Tombstones.Entry> listEntries(int count) {
        return Collections.unmodifiableList(Arrays.asList(entries).subList(0, count));
    }

    Tombstones.Entry getEntry(int index) {
        return entries[index];
    }

    boolean mayContain(int keyHash) {
        return (filter[getFilterIndex(keyHash)] & 1L << keyHash) != 0;
    }

    int findNewestIndex(int keyHash) {
        return heads.getAcquire(getBucket(keyHash)) - 1;
    }

    int findPreviousIndex(int index) {
        return previousIndexes[index];
    }

    private int getFilterIndex(int keyHash) {
        return keyHash >>> 6 & (filter.length - 1);
    }

    /** The keys of one partition share some bits of their hashes, so all bits are mixed. */
    private int getBucket(int keyHash) {
        return (int) ((keyHash * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (heads.length() - 1);
    }
}
