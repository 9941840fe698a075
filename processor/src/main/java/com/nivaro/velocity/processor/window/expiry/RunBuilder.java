package com.nivaro.velocity.processor.window.expiry;

import static com.nivaro.velocity.processor.memory.RawMemory.putLong;

import java.util.Arrays;

/** Collects entries in order of arrival, and writes the earliest of them as a {@link Run}. Times span at most 50 bits. */
final class RunBuilder {
    private static final int MIN_CAPACITY = 16;
    private static final int INDEX_BITS = Integer.numberOfTrailingZeros(Run.MAX_WORD_COUNT);
    private static final int MAX_RADIX_BITS = 7;

    /** Each is {@code | time | index in entries |}. */
    private long[] keys = new long[MIN_CAPACITY];

    private long[] entries = new long[MIN_CAPACITY];
    private long[] scratch = new long[MIN_CAPACITY];
    private int size;
    private long minimumTime = TimeHeap.NEVER;
    private long maximumTime = Long.MIN_VALUE;

    int getSize() {
        return size;
    }

    long getMinimumTime() {
        return minimumTime;
    }

    /** The size must be less than {@link Run#MAX_WORD_COUNT}. */
    void addEntry(long time, long entry) {
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, 2 * size);
            entries = Arrays.copyOf(entries, 2 * size);
            scratch = new long[2 * size];
        }
        keys[size] = time << INDEX_BITS | size;
        entries[size++] = entry;
        minimumTime = Math.min(minimumTime, time);
        maximumTime = Math.max(maximumTime, time);
    }

    /** Moves the earliest entries that fit to a run of at most {@code wordCount}, which is at least 3. */
    void writeRun(long address, int wordCount, int[] digitCounts) {
        sortKeys(digitCounts);
        long lastPair = address + (wordCount - 3L) * Long.BYTES;
        long previousTime = TimeHeap.NEVER;
        int index = 0;
        for (; index < size && address <= lastPair; index++) {
            long time = keys[index] >> INDEX_BITS;
            long difference = time ^ previousTime;
            // Without a branch: the entry overwrites the marker if the time is unchanged.
            putLong(address, Run.encodeMarker(time));
            address += ((difference | -difference) >> 63) & Long.BYTES;
            putLong(address, getEntry(keys[index]));
            address += Long.BYTES;
            previousTime = time;
        }
        putLong(address, Run.END_MARKER);
        retainEntriesFrom(index);
    }

    static int[] createDigitCounts() {
        return new int[1 << MAX_RADIX_BITS];
    }

    private long getEntry(long key) {
        return entries[(int) key & (Run.MAX_WORD_COUNT - 1)];
    }

    private void retainEntriesFrom(int firstIndex) {
        size -= firstIndex;
        minimumTime = size == 0 ? TimeHeap.NEVER : keys[firstIndex] >> INDEX_BITS;
        maximumTime = size == 0 ? Long.MIN_VALUE : maximumTime;
        for (int index = 0; index < size; index++) {
            scratch[index] = getEntry(keys[firstIndex + index]);
            keys[index] = (keys[firstIndex + index] & -Run.MAX_WORD_COUNT) | index;
        }
        System.arraycopy(scratch, 0, entries, 0, size);
    }

    /** A radix sort by time, from the least significant digit. Times within 16 s of each other take two passes. */
    private void sortKeys(int[] digitCounts) {
        long minimumKey = minimumTime << INDEX_BITS;
        int endShift = INDEX_BITS + Long.SIZE - Long.numberOfLeadingZeros(maximumTime - minimumTime);
        for (int shift = INDEX_BITS; shift < endShift; shift += MAX_RADIX_BITS) {
            distributeKeys(keys, scratch, minimumKey, shift, digitCounts);
            long[] sorted = scratch;
            scratch = keys;
            keys = sorted;
        }
    }

    private void distributeKeys(long[] source, long[] target, long minimumKey, int shift, int[] digitCounts) {
        int digitMask = digitCounts.length - 1;
        Arrays.fill(digitCounts, 0);
        for (int index = 0; index < size; index++) {
            digitCounts[(int) ((source[index] - minimumKey) >>> shift) & digitMask]++;
        }
        for (int digit = 0, start = 0; digit <= digitMask; digit++) {
            int count = digitCounts[digit];
            digitCounts[digit] = start;
            start += count;
        }
        for (int index = 0; index < size; index++) {
            target[digitCounts[(int) ((source[index] - minimumKey) >>> shift) & digitMask]++] = source[index];
        }
    }
}
