package com.nivaro.velocity.storage.wal;

import java.util.Arrays;

/** The segment of each entry of a partition's log, stored as 12 bytes per change of segment. Not thread-safe. */
final class EntrySegments {
    /** Ascending. The entries from one of these indexes up to the next are in the segment at the same array index. */
    private long[] firstIndexes = new long[4];

    private int[] segmentNumbers = new int[4];
    private int runCount;

    /** Replaces what is known of {@code index} and of all later entries. */
    void putEntry(long index, int segmentNumber) {
        while (runCount > 0 && firstIndexes[runCount - 1] >= index) {
            runCount--;
        }
        if (runCount == 0 || segmentNumbers[runCount - 1] != segmentNumber) {
            if (runCount == firstIndexes.length) {
                firstIndexes = Arrays.copyOf(firstIndexes, 2 * runCount);
                segmentNumbers = Arrays.copyOf(segmentNumbers, 2 * runCount);
            }
            firstIndexes[runCount] = index;
            segmentNumbers[runCount++] = segmentNumber;
        }
    }

    /** The log must have the entry {@code index}. */
    int getSegment(long index) {
        return segmentNumbers[findRun(index)];
    }

    /** Returns the first index after {@code index} that is in another segment, or {@link Long#MAX_VALUE}. */
    long findNextSegmentIndex(long index) {
        int nextRun = findRun(index) + 1;
        return nextRun < runCount ? firstIndexes[nextRun] : Long.MAX_VALUE;
    }

    /** Forgets the segments that have only entries before {@code index}. */
    void dropEntriesBefore(long index) {
        int firstRun = findRun(index);
        if (firstRun > 0) {
            runCount -= firstRun;
            System.arraycopy(firstIndexes, firstRun, firstIndexes, 0, runCount);
            System.arraycopy(segmentNumbers, firstRun, segmentNumbers, 0, runCount);
        }
    }

    private int findRun(long index) {
        int found = Arrays.binarySearch(firstIndexes, 0, runCount, index);
        return found >= 0 ? found : -found - 2;
    }
}
