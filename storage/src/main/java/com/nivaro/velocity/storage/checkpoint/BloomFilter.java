package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import java.lang.foreign.MemorySegment;

/**
 * An off-heap split-block Bloom filter: a hash selects one cache line, and one bit in each of its eight words. One
 * thread may add while others query. The bit positions are part of the disk format.
 */
final class BloomFilter implements AutoCloseable {
    static final int LINE_BYTES = 64;

    private static final int BIT_INDEX_BITS = 6;
    private static final int PREFETCH_COUNT = 32;

    private final MemorySegment bits;
    private final int lineCount;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    BloomFilter(int lineCount) {
        this.lineCount = lineCount;
        bits = NativeMemory.allocateZeroed((long) lineCount * LINE_BYTES);
    }

    MemorySegment getBits() {
        return bits;
    }

    void addHashes(long[] hashes) {
        for (int start = 0; start < hashes.length; start += PREFETCH_COUNT) {
            int end = Math.min(hashes.length, start + PREFETCH_COUNT);
            long sink = 0;
            for (int i = start; i < end; i++) {
                sink += loadLine(hashes[i]);
            }
            prefetchSink = sink;
            for (int i = start; i < end; i++) {
                addHash(hashes[i]);
            }
        }
    }

    /** Starts the cache miss of a later query. The caller must use the result, which has no meaning. */
    long loadLine(long hash) {
        return RawMemory.getLong(getLineAddress(hash));
    }

    boolean mayContain(long hash) {
        long lineAddress = getLineAddress(hash);
        long bitIndexes = getBitIndexes(hash);
        long match = 1;
        for (int word = 0; word < LINE_BYTES / Long.BYTES; word++) {
            match &= RawMemory.getLong(lineAddress + (long) word * Long.BYTES)
                    >>> (bitIndexes >>> (word * BIT_INDEX_BITS));
        }
        return match != 0;
    }

    @Override
    public void close() {
        NativeMemory.free(bits);
    }

    private void addHash(long hash) {
        long lineAddress = getLineAddress(hash);
        long bitIndexes = getBitIndexes(hash);
        for (int word = 0; word < LINE_BYTES / Long.BYTES; word++) {
            long address = lineAddress + (long) word * Long.BYTES;
            RawMemory.putLong(address, RawMemory.getLong(address) | 1L << (bitIndexes >>> (word * BIT_INDEX_BITS)));
        }
    }

    private long getLineAddress(long hash) {
        return bits.address() + Math.unsignedMultiplyHigh(hash, lineCount) * LINE_BYTES;
    }

    /** Returns eight 6-bit indexes that do not depend on the high bits of {@code hash} alone, as the line does. */
    private static long getBitIndexes(long hash) {
        return (hash * 0x9E3779B97F4A7C15L) >>> 16;
    }
}
