package com.nivaro.velocity.processor.record;

import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A stable most-significant-digit radix sort of record references by key. It sorts <em>prefixes</em>: 7 key bytes
 * followed by the number of key bytes that remain, at most 8. Each pass starts at the highest bit in which the
 * prefixes of its range differ; a range of equal prefixes loads the next 7 bytes.
 */
final class RecordSorter {
    private static final int PREFIX_KEY_BYTES = 7;
    private static final int MAX_DIGIT_BITS = 11;
    private static final int MAX_INSERTION_SORT_COUNT = 16;

    private final RecordArena arena;
    private final int[] references;
    private final long[] prefixes;
    private final int[] scratchReferences;
    private final long[] scratchPrefixes;
    private final boolean[] superseded;
    private final int[] bucketEnds;
    private final ArrayDeque<Range> unsortedRanges = new ArrayDeque<>();

    /** The records from {@code start} to {@code end} (exclusive), whose keys share {@code keyOffset} bytes. */
    private record Range(int start, int end, int keyOffset) {}

    private RecordSorter(RecordArena arena) {
        this.arena = arena;
        references = arena.listReferences();
        prefixes = new long[references.length];
        scratchReferences = new int[references.length];
        scratchPrefixes = new long[references.length];
        superseded = new boolean[references.length];
        bucketEnds = new int[1 << getDigitBits(references.length)];
    }

    /** Returns the newest record of each key, in unsigned lexicographic order of the keys. */
    static int[] sortRecords(RecordArena arena) {
        return new RecordSorter(arena).sortReferences();
    }

    private int[] sortReferences() {
        loadPrefixes(0, references.length, 0);
        for (Range range = unsortedRanges.poll(); range != null; range = unsortedRanges.poll()) {
            if (range.end - range.start <= MAX_INSERTION_SORT_COUNT) {
                sortByInsertion(range.start, range.end, range.keyOffset);
            } else {
                partitionByDigit(range.start, range.end, range.keyOffset);
            }
        }
        int count = 0;
        for (int i = 0; i < references.length; i++) {
            if (!superseded[i]) {
                references[count++] = references[i];
            }
        }
        return count == references.length ? references : Arrays.copyOf(references, count);
    }

    private void loadPrefixes(int start, int end, int keyOffset) {
        for (int i = start; i < end; i++) {
            long address = arena.getAddress(references[i]);
            int remainingBytes = Math.min(RecordArena.getKeyLength(address) - keyOffset, Long.BYTES);
            long keyMask = ~(-1L >>> (Byte.SIZE * Math.min(remainingBytes, PREFIX_KEY_BYTES)));
            long keyBytes = Long.reverseBytes(RawMemory.getLong(RecordArena.getKeyAddress(address) + keyOffset));
            prefixes[i] = (keyBytes & keyMask) | remainingBytes;
        }
        unsortedRanges.push(new Range(start, end, keyOffset));
    }

    private void partitionByDigit(int start, int end, int keyOffset) {
        long differingBits = 0;
        for (int i = start; i < end; i++) {
            differingBits |= prefixes[i] ^ prefixes[start];
        }
        if (differingBits == 0) {
            resolveEqualPrefixes(start, end, keyOffset);
            return;
        }
        int digitBits = getDigitBits(end - start);
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differingBits) - digitBits);
        int digitMask = (1 << digitBits) - 1;
        Arrays.fill(bucketEnds, 0, digitMask + 1, 0);
        for (int i = start; i < end; i++) {
            bucketEnds[(int) (prefixes[i] >>> shift) & digitMask]++;
        }
        // The scratch arrays are always used from index 0, which keeps them in the cache for small ranges.
        for (int digit = 0, offset = 0; digit <= digitMask; digit++) {
            int count = bucketEnds[digit];
            bucketEnds[digit] = offset;
            offset += count;
        }
        for (int i = start; i < end; i++) {
            int target = bucketEnds[(int) (prefixes[i] >>> shift) & digitMask]++;
            scratchPrefixes[target] = prefixes[i];
            scratchReferences[target] = references[i];
        }
        System.arraycopy(scratchPrefixes, 0, prefixes, start, end - start);
        System.arraycopy(scratchReferences, 0, references, start, end - start);
        for (int digit = 0, bucketStart = start; digit <= digitMask; digit++) {
            int bucketEnd = start + bucketEnds[digit];
            if (bucketEnd - bucketStart > MAX_INSERTION_SORT_COUNT) {
                unsortedRanges.push(new Range(bucketStart, bucketEnd, keyOffset));
            } else if (bucketEnd - bucketStart > 1) {
                sortByInsertion(bucketStart, bucketEnd, keyOffset);
            }
            bucketStart = bucketEnd;
        }
    }

    private void sortByInsertion(int start, int end, int keyOffset) {
        for (int i = start + 1; i < end; i++) {
            long prefix = prefixes[i];
            int reference = references[i];
            int target = i;
            for (; target > start && Long.compareUnsigned(prefixes[target - 1], prefix) > 0; target--) {
                prefixes[target] = prefixes[target - 1];
                references[target] = references[target - 1];
            }
            prefixes[target] = prefix;
            references[target] = reference;
        }
        for (int runStart = start, i = start + 1; i <= end; i++) {
            if (i == end || prefixes[i] != prefixes[runStart]) {
                if (i - runStart > 1) {
                    resolveEqualPrefixes(runStart, i, keyOffset);
                }
                runStart = i;
            }
        }
    }

    private void resolveEqualPrefixes(int start, int end, int keyOffset) {
        if ((byte) prefixes[start] > PREFIX_KEY_BYTES) {
            loadPrefixes(start, end, keyOffset + PREFIX_KEY_BYTES);
        } else {
            // The keys are equal, and the sort is stable, so the last record is the newest.
            Arrays.fill(superseded, start, end - 1, true);
        }
    }

    private static int getDigitBits(int recordCount) {
        return Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(recordCount));
    }
}
