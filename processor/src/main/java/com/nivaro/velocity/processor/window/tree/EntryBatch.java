package com.nivaro.velocity.processor.window.tree;

import com.nivaro.velocity.processor.memory.RawMemory;

/** A reusable on-heap list of entries with their full times, for moving entries between blocks. */
final class EntryBatch {
    private final EntryCodec codec;
    private long[] times = {};
    private long[] entries = {};
    private int size;

    EntryBatch(EntryCodec codec) {
        this.codec = codec;
    }

    /** Empties the list and makes room for {@code capacity} entries. */
    void clearEntries(int capacity) {
        size = 0;
        if (capacity > entries.length) {
            times = new long[2 * capacity];
            entries = new long[2 * capacity];
        }
    }

    long getEntry(int index) {
        return entries[index];
    }

    int getSize() {
        return size;
    }

    long getTime(int index) {
        return times[index];
    }

    long getOldestTime() {
        long oldestTime = Long.MAX_VALUE;
        for (int index = 0; index < size; index++) {
            oldestTime = Math.min(oldestTime, times[index]);
        }
        return oldestTime;
    }

    /** Appends the packed entries of a ring that are not empty and whose time exceeds {@code cutoff}. */
    void loadEntries(long firstWord, int entryCount, long newestTime, long cutoff) {
        int entryBytes = codec.getPackedBytes();
        long entryMask = EntryCodec.getEntryMask(entryBytes);
        int liveCount = size;
        for (int index = 0; index < entryCount; index++) {
            long entry = RawMemory.getLong(firstWord + (long) index * entryBytes) & entryMask;
            long time = codec.decodeTime(entry, newestTime);
            times[liveCount] = time;
            entries[liveCount] = entry;
            liveCount += (int) (((entry | -entry) & (cutoff - time)) >>> 63);
        }
        size = liveCount;
    }

    void storeEntries(int fromIndex, int toIndex, long address) {
        for (int index = fromIndex; index < toIndex; index++) {
            RawMemory.putLong(address + (long) (index - fromIndex) * Long.BYTES, entries[index]);
        }
    }

    void appendEntry(long time, long entry) {
        times[size] = time;
        entries[size++] = entry;
    }

    /** Sorts by insertion, because the list is short and usually almost in order. */
    void sortEntries() {
        for (int index = 1; index < size; index++) {
            long time = times[index];
            long entry = entries[index];
            int target = index;
            for (; target > 0 && isAfter(target - 1, time, entry); target--) {
                times[target] = times[target - 1];
                entries[target] = entries[target - 1];
            }
            times[target] = time;
            entries[target] = entry;
        }
    }

    /**
     * Replaces the content with the union of a block and a range of {@code batch}, both in time order. Combines
     * adjacent entries of equal time where their sum fits in one.
     */
    void loadUnion(long address, int entryCount, long newestTime, EntryBatch batch, int fromIndex, int toIndex) {
        clearEntries(entryCount + toIndex - fromIndex);
        int next = fromIndex;
        for (int index = 0; index < entryCount; index++) {
            long entry = RawMemory.getLong(address + (long) index * Long.BYTES);
            long time = codec.decodeTime(entry, newestTime);
            for (; next < toIndex && !batch.isAfter(next, time, entry); next++) {
                appendOrMerge(batch.times[next], batch.entries[next]);
            }
            appendOrMerge(time, entry);
        }
        for (; next < toIndex; next++) {
            appendOrMerge(batch.times[next], batch.entries[next]);
        }
    }

    /** Orders equal times by the entry's bits, which makes entries of the same column and scale adjacent. */
    private boolean isAfter(int index, long time, long entry) {
        return times[index] > time || (times[index] == time && entries[index] > entry);
    }

    private void appendOrMerge(long time, long entry) {
        if (size > 0 && times[size - 1] == time && codec.canMerge(entries[size - 1], entry)) {
            entries[size - 1] = codec.mergeEntries(entries[size - 1], entry);
        } else {
            appendEntry(time, entry);
        }
    }
}
