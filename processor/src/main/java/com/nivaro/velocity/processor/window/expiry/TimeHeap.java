package com.nivaro.velocity.processor.window.expiry;

import java.util.Arrays;

/** A binary min-heap of the ids from 0 to its size, each with a time that can change. */
final class TimeHeap {
    static final long NEVER = Long.MAX_VALUE;

    private long[] times = {NEVER};
    private int[] ids = {0};
    private int[] positionById = {0};

    long getMinimumTime() {
        return times[0];
    }

    int getMinimumId() {
        return ids[0];
    }

    /** Writes the ids whose time is at most {@code cutoff} to {@code result}. Returns their count, or -1 if they may not fit. */
    int listIdsThrough(long cutoff, int[] result) {
        int count = times[0] <= cutoff ? 1 : 0;
        result[0] = 0;
        for (int index = 0; index < count; index++) {
            if (count + 2 > result.length) {
                return -1;
            }
            int position = result[index];
            for (int child = 2 * position + 1; child <= 2 * position + 2 && child < times.length; child++) {
                result[count] = child;
                count += times[child] <= cutoff ? 1 : 0;
            }
            result[index] = ids[position];
        }
        return count;
    }

    /** {@code other} has the same size. */
    void copyFrom(TimeHeap other) {
        System.arraycopy(other.times, 0, times, 0, times.length);
        System.arraycopy(other.ids, 0, ids, 0, ids.length);
        System.arraycopy(other.positionById, 0, positionById, 0, positionById.length);
    }

    /** Adds ids whose time is {@link #NEVER}. */
    void growTo(int size) {
        int previousSize = ids.length;
        times = Arrays.copyOf(times, size);
        ids = Arrays.copyOf(ids, size);
        positionById = Arrays.copyOf(positionById, size);
        for (int id = previousSize; id < size; id++) {
            storeElement(id, id, NEVER);
        }
    }

    void setTime(int id, long time) {
        int position = positionById[id];
        for (int parent = (position - 1) / 2; position > 0 && times[parent] > time; parent = (parent - 1) / 2) {
            storeElement(position, ids[parent], times[parent]);
            position = parent;
        }
        for (int child = 2 * position + 1; child < times.length; child = 2 * child + 1) {
            if (child + 1 < times.length && times[child + 1] < times[child]) {
                child++;
            }
            if (times[child] >= time) {
                break;
            }
            storeElement(position, ids[child], times[child]);
            position = child;
        }
        storeElement(position, id, time);
    }

    private void storeElement(int position, int id, long time) {
        times[position] = time;
        ids[position] = id;
        positionById[id] = position;
    }
}
