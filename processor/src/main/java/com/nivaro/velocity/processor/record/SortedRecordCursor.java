package com.nivaro.velocity.processor.record;

import com.nivaro.velocity.processor.memory.RawMemory;

/**
 * Visits the newest record of each key of a {@link RecordGeneration} in unsigned lexicographic order of the keys. It
 * starts before the first record, and is valid until the generation is closed. Not thread-safe.
 */
public final class SortedRecordCursor {
    private static final int PREFETCH_COUNT = 32;

    private final RecordGeneration generation;
    private final RecordArena arena;
    private final int[] references;
    private int nextIndex;
    private int reference;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    SortedRecordCursor(RecordGeneration generation, RecordArena arena) {
        this.generation = generation;
        this.arena = arena;
        references = RecordSorter.sortRecords(arena);
    }

    public int getRecordCount() {
        return references.length;
    }

    /** Moves to the next record, or returns false after the last. */
    public boolean moveToNext() {
        generation.requireOpen();
        if (nextIndex == references.length) {
            return false;
        }
        if (nextIndex % PREFETCH_COUNT == 0) {
            prefetchRecords();
        }
        reference = references[nextIndex++];
        return true;
    }

    public byte[] getKey() {
        return arena.copyKey(reference);
    }

    public byte[] getValue() {
        return arena.copyValue(reference);
    }

    private void prefetchRecords() {
        int sink = 0;
        for (int i = nextIndex; i < Math.min(references.length, nextIndex + PREFETCH_COUNT); i++) {
            long address = arena.getAddress(references[i]);
            // The last byte is usually in a second cache line.
            sink += RawMemory.getByte(RecordArena.getValueAddress(address) + RecordArena.getValueLength(address));
        }
        prefetchSink = sink;
    }
}
