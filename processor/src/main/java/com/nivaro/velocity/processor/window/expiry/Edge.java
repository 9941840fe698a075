package com.nivaro.velocity.processor.window.expiry;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;

import java.util.Arrays;

/** A cursor in each {@link Run} of a queue. The entries before the cursors are those that the edge has passed. */
final class Edge {
    static final long NO_TIME = Long.MIN_VALUE;
    static final int TOO_MANY_ENTRIES = -1;

    private static final int MAX_LISTED_RUN_COUNT = 64;
    private static final int MAX_SCANNED_BYTES = 2048 * Long.BYTES;
    private static final int MAX_FILTERED_BYTES = 8192 * Long.BYTES;

    /** By run, the time of the first word at or after the cursor. */
    private final TimeHeap nextTimes = new TimeHeap();

    private final int[] listedRuns = new int[MAX_LISTED_RUN_COUNT];

    private long[] cursors = {0};

    /** By run, the time of the last marker before the cursor. */
    private long[] passedTimes = {NO_TIME};

    /** At least each of {@link #passedTimes}. */
    private long latestPassedTime = NO_TIME;

    private boolean isRunFinished;

    long getNextTime() {
        return nextTimes.getMinimumTime();
    }

    int getNextRun() {
        return nextTimes.getMinimumId();
    }

    long getLatestPassedTime() {
        return latestPassedTime;
    }

    long getCursor(int run) {
        return cursors[run];
    }

    /** Returns whether the last {@link #passEntries} reached the end of its run. */
    boolean isRunFinished() {
        return isRunFinished;
    }

    void growTo(int runCount) {
        int previousCount = cursors.length;
        nextTimes.growTo(runCount);
        cursors = Arrays.copyOf(cursors, runCount);
        passedTimes = Arrays.copyOf(passedTimes, runCount);
        Arrays.fill(passedTimes, previousCount, runCount, NO_TIME);
    }

    /** Moves this edge to {@code other}, which has the same number of runs. */
    void copyFrom(Edge other) {
        nextTimes.copyFrom(other.nextTimes);
        System.arraycopy(other.cursors, 0, cursors, 0, cursors.length);
        System.arraycopy(other.passedTimes, 0, passedTimes, 0, passedTimes.length);
        latestPassedTime = other.latestPassedTime;
    }

    /** Lists the runs that have entries through {@code cutoff} for {@link #getListedRun}. Returns their count, or -1 if there are many. */
    int listRunsThrough(long cutoff) {
        return nextTimes.listIdsThrough(cutoff, listedRuns);
    }

    int getListedRun(int index) {
        return listedRuns[index];
    }

    /** See {@link ExpiryQueue#findEntries}. */
    int findEntries(long cutoff, int shift, long prefix, long[] buffer) {
        int runCount = listRunsThrough(cutoff);
        long limit = Run.encodeMarker(cutoff) ^ Long.MIN_VALUE;
        long scannedBytes = 0;
        int count = 0;
        for (int index = 0; index < runCount; index++) {
            long start = cursors[listedRuns[index]];
            long cursor = start;
            // As unsigned numbers, entries are below all markers, so a marker needs no branch of its own.
            for (long word = getLong(cursor); (word ^ Long.MIN_VALUE) <= limit; word = getLong(cursor)) {
                if (word >>> shift == prefix) {
                    if (count == buffer.length) {
                        return TOO_MANY_ENTRIES;
                    }
                    buffer[count++] = word;
                }
                cursor += Long.BYTES;
            }
            scannedBytes += cursor - start;
            if (scannedBytes > MAX_SCANNED_BYTES) {
                return TOO_MANY_ENTRIES;
            }
        }
        return runCount < 0 ? TOO_MANY_ENTRIES : count;
    }

    /** Adds the entries ahead of this edge through the end time of {@code filter} to it. If they are too many, it adds everything. */
    void fillFilter(DueFilter filter) {
        int runCount = listRunsThrough(filter.getEndTime());
        long limit = Run.encodeMarker(filter.getEndTime()) ^ Long.MIN_VALUE;
        long scannedBytes = 0;
        for (int index = 0; index < runCount && scannedBytes <= MAX_FILTERED_BYTES; index++) {
            long start = cursors[listedRuns[index]];
            long cursor = start;
            // Adding the markers too is cheaper than a branch, and they set about one bit.
            for (long word = getLong(cursor); (word ^ Long.MIN_VALUE) <= limit; word = getLong(cursor)) {
                filter.addEntry(word);
                cursor += Long.BYTES;
            }
            scannedBytes += cursor - start;
        }
        if (runCount < 0 || scannedBytes > MAX_FILTERED_BYTES) {
            filter.addAllPrefixes();
        }
    }

    void addRun(int run, long address) {
        cursors[run] = address;
        nextTimes.setTime(run, Run.decodeTime(getLong(address)));
    }

    /** The edge must have passed the whole run. */
    void removeRun(int run) {
        passedTimes[run] = NO_TIME;
    }

    /** Passes the entries of {@code run} through {@code cutoff} that fit in {@code buffer}. Returns its new count. */
    int passEntries(int run, long cutoff, long[] buffer, long[] times, int count) {
        long cursor = cursors[run];
        long passedTime = passedTimes[run];
        long word = getLong(cursor);
        for (; Run.isMarker(word) ? Run.decodeTime(word) <= cutoff : count < buffer.length; word = getLong(cursor)) {
            if (Run.isMarker(word)) {
                passedTime = Run.decodeTime(word);
            } else {
                times[count] = passedTime;
                buffer[count++] = word;
            }
            cursor += Long.BYTES;
        }
        moveCursor(run, cursor, passedTime);
        latestPassedTime = Math.max(latestPassedTime, passedTime);
        isRunFinished = word == Run.END_MARKER;
        return count;
    }

    /**
     * Moves back over the entries after {@code cutoff} that fit in {@code buffer}, and returns their count. It stops at the
     * cursors of {@code limit}, which is nowhere ahead of this edge.
     */
    int returnEntries(long cutoff, Edge limit, long[] buffer, long[] times) {
        int count = 0;
        for (int run = 0; run < passedTimes.length; run++) {
            if (passedTimes[run] > cutoff) {
                count = returnRunEntries(run, cutoff, limit, buffer, times, count);
                if (count == buffer.length) {
                    return count;
                }
            }
        }
        latestPassedTime = cutoff;
        return count;
    }

    private int returnRunEntries(int run, long cutoff, Edge limit, long[] buffer, long[] times, int count) {
        long cursor = cursors[run];
        long passedTime = passedTimes[run];
        while (passedTime > cutoff && cursor > limit.cursors[run] && count < buffer.length) {
            cursor -= Long.BYTES;
            if (!Run.isMarker(getLong(cursor))) {
                times[count] = passedTime;
                buffer[count++] = getLong(cursor);
                continue;
            }
            long marker = cursor - Long.BYTES;
            while (marker >= limit.cursors[run] && !Run.isMarker(getLong(marker))) {
                marker -= Long.BYTES;
            }
            passedTime = marker >= limit.cursors[run] ? Run.decodeTime(getLong(marker)) : limit.passedTimes[run];
        }
        moveCursor(run, cursor, passedTime);
        return count;
    }

    private void moveCursor(int run, long cursor, long passedTime) {
        cursors[run] = cursor;
        passedTimes[run] = passedTime;
        nextTimes.setTime(run, Run.isMarker(getLong(cursor)) ? Run.decodeTime(getLong(cursor)) : passedTime);
    }
}
