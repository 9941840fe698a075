package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.memory.RawMemory;

/**
 * Loads cache lines ahead of their use. Java has no prefetch instruction, and an ordinary load holds the processor's
 * reorder buffer until it completes, so addresses are queued and then loaded in one short loop, where the misses
 * overlap. The queue must be drained before any block is freed.
 */
final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;

    private final long[] addresses = new long[128];
    private int addressCount;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    void queueAddress(long address) {
        if (addressCount == addresses.length) {
            drainQueue();
        }
        addresses[addressCount++] = address;
    }

    void queueRange(long address, int byteCount) {
        for (long line = address & -CACHE_LINE_BYTES; line < address + byteCount; line += CACHE_LINE_BYTES) {
            queueAddress(line);
        }
    }

    void drainQueue() {
        if (addressCount > 0) {
            long sum = 0;
            for (int index = 0; index < addressCount; index++) {
                sum += RawMemory.getLong(addresses[index]);
            }
            checksum += sum;
            addressCount = 0;
        }
    }
}
