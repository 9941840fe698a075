package com.nivaro.velocity.processor.window.tree;

import com.nivaro.velocity.processor.memory.RawMemory;

/**
 * Loads cache lines ahead of their use. Java has no prefetch instruction, and an ordinary load holds the processor's
 * reorder buffer until it completes, so ranges are queued and then loaded in short loops, where the misses overlap. The
 * queue must be drained before any block is freed.
 */
public final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_RANGE_COUNT = 64;

    private final long[] firstAddresses = new long[MAX_RANGE_COUNT];
    private final long[] lastAddresses = new long[MAX_RANGE_COUNT];
    private int rangeCount;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    /** {@code byteCount} is a positive multiple of 8. */
    public void queueRange(long address, int byteCount) {
        if (rangeCount == MAX_RANGE_COUNT) {
            drainQueue();
        }
        firstAddresses[rangeCount] = address;
        lastAddresses[rangeCount++] = address + byteCount - Long.BYTES;
    }

    public void drainQueue() {
        long sum = 0;
        // The ends of all ranges first: this loop has no unpredictable branch, so it starts the most misses at once.
        for (int index = 0; index < rangeCount; index++) {
            sum += RawMemory.getLong(firstAddresses[index]) + RawMemory.getLong(lastAddresses[index]);
        }
        for (int index = 0; index < rangeCount; index++) {
            long lastLine = lastAddresses[index] & -CACHE_LINE_BYTES;
            for (long address = firstAddresses[index] + CACHE_LINE_BYTES;
                    address < lastLine;
                    address += CACHE_LINE_BYTES) {
                sum += RawMemory.getLong(address);
            }
        }
        checksum += sum;
        rangeCount = 0;
    }
}
