package com.nivaro.velocity.processor.window.expiry;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;

import java.util.Arrays;

/** A cursor in each {@link Run} of a queue. The entries before the cursors are those that the edge has passed. */
final class Edge {
    private static final long NO_TIME = Long.MIN_VALUE;

    /** By run, the time of the first word at or after the cursor. */
    private final TimeHeap nextTimes = new TimeHeap();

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
