package com.nivaro.velocity.processor.window.tree;

import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.Arrays;

/**
 * Loads cache lines ahead of their use. Java has no prefetch instruction, and an ordinary load holds the processor's
 * reorder buffer until it completes, so addresses are queued and then loaded in one short loop, where the misses
 * overlap. The queue must be drained before any block is freed.
 */
public final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_ADDRESS_COUNT = 384;

    private long[] addresses = {};
    private int addressCount;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    public void queueWord(long address) {
        if (addressCount == addresses.length) {
            makeRoom();
        }
        addresses[addressCount++] = address;
    }

    /** {@code byteCount} is at least 8. */
    public void queueRange(long address, int byteCount) {
        long lastWord = address + byteCount - Long.BYTES;
        for (; address < lastWord; address += CACHE_LINE_BYTES) {
            queueWord(address);
        }
        queueWord(lastWord);
    }

    /** Like {@link #queueRange}, but loads the range at once. */
    public void loadRange(long address, int byteCount) {
        long sum = RawMemory.getLong(address + byteCount - Long.BYTES);
        for (int offset = 0; offset < byteCount - Long.BYTES; offset += CACHE_LINE_BYTES) {
            sum += RawMemory.getLong(address + offset);
        }
        checksum += sum;
    }

    public void drainQueue() {
        long sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += RawMemory.getLong(addresses[index]);
        }
        checksum += sum;
        addressCount = 0;
    }

    private void makeRoom() {
        if (addressCount == MAX_ADDRESS_COUNT) {
            drainQueue();
        } else {
            addresses = Arrays.copyOf(addresses, Math.clamp(2L * addressCount, 16, MAX_ADDRESS_COUNT));
        }
    }
}
