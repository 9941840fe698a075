package com.nivaro.velocity.engine.write;

/**
 * A map from hashes to positive weights, with linear probing. Unlike a library's, it can load the slots of a batch ahead,
 * and a slot has left the cache by the next iteration of its shard.
 */
final class LatchWeights {
    private static final int MIN_SLOT_COUNT = 256;
    private static final int MAX_LOAD_DIVISOR = 3;
    private static final int MAX_SLOTS_PER_LATCH = 16;

    /** The table is checked for spare capacity after this many removals. */
    private static final int COMPACTION_INTERVAL = 1 << 16;

    /** A hash and its weight for each slot. An empty one has the weight 0. */
    private long[] slots = new long[2 * MIN_SLOT_COUNT];

    private int size;
    private int peakSize;
    private int removalCount;

    /** Returns 0 for an absent hash. */
    long getWeight(long hash) {
        return slots[findIndex(hash) + 1];
    }

    /** Loads the first slot of {@code hash}. The caller must use the result, so that the compiler keeps the load. */
    long prefetchSlot(long hash) {
        return slots[getHomeIndex(hash)];
    }

    /** Changes the weight of {@code hash}, removes it at 0, and returns it. */
    long addWeight(long hash, long difference) {
        int index = findIndex(hash);
        long previousWeight = slots[index + 1];
        slots[index] = hash;
        slots[index + 1] = previousWeight + difference;
        if (previousWeight == 0 && 2 * MAX_LOAD_DIVISOR * ++size > slots.length) {
            resizeTable(2 * slots.length);
        } else if (previousWeight + difference == 0) {
            closeGap(index);
            recordRemoval();
        }
        return previousWeight + difference;
    }

    private int getHomeIndex(long hash) {
        return ((int) hash << 1) & (slots.length - 1);
    }

    /** Returns the slot that has {@code hash}, or else the empty one that would get it. */
    private int findIndex(long hash) {
        int index = getHomeIndex(hash);
        while (slots[index + 1] != 0 && slots[index] != hash) {
            index = (index + 2) & (slots.length - 1);
        }
        return index;
    }

    /** Moves back the later entries that a probe would no longer reach. */
    private void closeGap(int emptyIndex) {
        int mask = slots.length - 1;
        int gap = emptyIndex;
        for (int index = (gap + 2) & mask; slots[index + 1] != 0; index = (index + 2) & mask) {
            if (((index - getHomeIndex(slots[index])) & mask) >= ((index - gap) & mask)) {
                slots[gap] = slots[index];
                slots[gap + 1] = slots[index + 1];
                slots[index + 1] = 0;
                gap = index;
            }
        }
    }

    /** A table that has grown during an overload would miss the cache from then on. */
    private void recordRemoval() {
        peakSize = Math.max(peakSize, size--);
        if (++removalCount == COMPACTION_INTERVAL) {
            if (slots.length / 2 > Math.max(MIN_SLOT_COUNT, MAX_SLOTS_PER_LATCH * peakSize)) {
                resizeTable(slots.length / 2);
            }
            removalCount = 0;
            peakSize = 0;
        }
    }

    private void resizeTable(int length) {
        long[] previous = slots;
        slots = new long[length];
        for (int index = 0; index < previous.length; index += 2) {
            if (previous[index + 1] != 0) {
                System.arraycopy(previous, index, slots, findIndex(previous[index]), 2);
            }
        }
    }
}
