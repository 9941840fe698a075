package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.ValueSet.ENTRY_LONGS;

import com.nivaro.velocity.processor.window.tree.Prefetcher;

/**
 * Additions to {@link ValueSet}s that wait so that the cache misses of their slots overlap. A slot depends on the value, which
 * the prefetch of a key does not know. {@link #addEntries} must precede every other use of a set, and its release.
 */
final class DeferredEntries {
    private static final int MAX_COUNT = 32;

    private final Prefetcher prefetcher = new Prefetcher();
    private final long[] sets = new long[MAX_COUNT];
    private final long[] entries = new long[MAX_COUNT * ENTRY_LONGS];
    private final long[] entry = new long[ENTRY_LONGS];
    private int count;

    /** Returns false if the set may have no room for the entry. */
    boolean tryDeferEntry(long set, long[] addedEntry) {
        if (count == MAX_COUNT) {
            addEntries();
        }
        int waitingCount = 0;
        for (int index = 0; index < count; index++) {
            waitingCount += sets[index] == set ? 1 : 0;
        }
        if (!ValueSet.hasRoomAfter(set, waitingCount)) {
            return false;
        }
        sets[count] = set;
        System.arraycopy(addedEntry, 0, entries, count++ * ENTRY_LONGS, ENTRY_LONGS);
        ValueSet.prefetchValue(set, addedEntry[1], addedEntry[2], prefetcher);
        return true;
    }

    void addEntries() {
        if (count == 0) {
            return;
        }
        prefetcher.drainQueue();
        for (int index = 0; index < count; index++) {
            System.arraycopy(entries, index * ENTRY_LONGS, entry, 0, ENTRY_LONGS);
            if (!ValueSet.tryAddEntry(sets[index], entry)) {
                throw new IllegalStateException(
                        "a set has no room for the deferred entry at index=%s".formatted(index));
            }
        }
        count = 0;
    }
}
