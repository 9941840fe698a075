package com.nivaro.velocity.storage.wal;

/** The offset and the length of the newest entries of a partition's log, in a ring of bounded size. Not thread-safe. */
final class EntryOffsets {
    static final int BYTES_PER_ENTRY = Long.BYTES;

    private static final int MIN_CAPACITY = 64;
    private static final int MAX_CAPACITY = 1 << 30;

    private final int maxCapacity;

    /** Addressed by entry index modulo its length. An element has the offset in its high half, and the length in its low half. */
    private long[] ring = new long[MIN_CAPACITY];

    /** The ring has the entries from here to the last one that was put. */
    private long firstIndex = 1;

    EntryOffsets(long maxBytes) {
        maxCapacity = Integer.highestOneBit(Math.clamp(maxBytes / BYTES_PER_ENTRY, MIN_CAPACITY, MAX_CAPACITY));
    }

    /** Replaces {@code index} and all later entries. The log has the entries from {@code firstLogIndex} up to it. */
    void putEntry(long firstLogIndex, long index, int offset, int length) {
        firstIndex = Math.clamp(firstIndex, firstLogIndex, index);
        if (index - firstIndex == ring.length) {
            if (ring.length == maxCapacity) {
                firstIndex++;
            } else {
                long[] grown = new long[2 * ring.length];
                for (long copiedIndex = firstIndex; copiedIndex < index; copiedIndex++) {
                    grown[getSlot(copiedIndex, grown)] = ring[getSlot(copiedIndex, ring)];
                }
                ring = grown;
            }
        }
        ring[getSlot(index, ring)] = (long) offset << Integer.SIZE | length;
    }

    /** The log must have the entry {@code index}. */
    boolean hasEntry(long index) {
        return index >= firstIndex;
    }

    int getOffset(long index) {
        return (int) (ring[getSlot(index, ring)] >>> Integer.SIZE);
    }

    int getLength(long index) {
        return (int) ring[getSlot(index, ring)];
    }

    private static int getSlot(long index, long[] slots) {
        return (int) (index & (slots.length - 1));
    }
}
