package com.nivaro.velocity.processor.record;

import com.nivaro.velocity.processor.memory.BlockPool;
import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The puts that a {@link RecordGeneration} had at one instant, in blocks. It keeps their memory until it is closed, and
 * may be read by another thread while the generation grows. Used by one thread at a time.
 */
public final class GenerationSnapshot implements AutoCloseable {
    /** The array has the key, directly followed by the value, and is valid until the next block is visited. */
    public interface Visitor {
        void visitRecord(byte[] array, int keyOffset, int keyLength, int valueLength);
    }

    /** What a reader has derived from a complete block, for later readers. Its final fields make it safe to share. */
    public record BlockSummary(long[] keyFilter, long highestOffset) {}

    private final RecordArena arena;
    private final long[] addresses;
    private final int[] usedBytes;
    private final int blockCount;
    private final int lastUsedBytes;
    private final @Nullable BlockSummary[] summaries;
    private byte[] buffer = {};

    /** The arrays are the arena's own, in which only the elements from the last block on can change. */
    GenerationSnapshot(
            RecordArena arena, long[] addresses, int[] usedBytes, int blockCount, @Nullable BlockSummary[] summaries) {
        this.arena = arena;
        this.addresses = addresses;
        this.usedBytes = usedBytes;
        this.blockCount = blockCount;
        this.summaries = summaries;
        lastUsedBytes = blockCount == 0 ? 0 : usedBytes[blockCount - 1];
    }

    public int getBlockCount() {
        return blockCount;
    }

    /** Returns null for the last block, which may still grow. {@code summarizer} gets a block index, about once per block. */
    public @Nullable BlockSummary findSummary(int blockIndex, IntFunction<BlockSummary> summarizer) {
        if (blockIndex == blockCount - 1) {
            return null;
        }
        BlockSummary summary = summaries[blockIndex];
        if (summary == null) {
            summary = summarizer.apply(blockIndex);
            summaries[blockIndex] = summary;
        }
        return summary;
    }

    /** Visits the puts of a block in their order. */
    public void visitBlock(int blockIndex, Visitor visitor) {
        long address = addresses[blockIndex];
        int byteCount = blockIndex == blockCount - 1 ? lastUsedBytes : usedBytes[blockIndex];
        if (buffer.length < byteCount) {
            buffer = new byte[Math.max(BlockPool.BLOCK_BYTES, byteCount)];
        }
        RawMemory.getBytes(address, buffer, 0, byteCount);
        for (int offset = 0; offset < byteCount; ) {
            int keyLength = RecordArena.getKeyLength(address + offset);
            int valueLength = RecordArena.getValueLength(address + offset);
            visitor.visitRecord(buffer, offset + RecordArena.HEADER_BYTES, keyLength, valueLength);
            offset += RecordArena.getRecordBytes(keyLength, valueLength);
        }
    }

    /** Must be called exactly once. */
    @Override
    public void close() {
        arena.releaseReference();
    }
}
