package com.nivaro.velocity.processor.record;

import static com.nivaro.velocity.processor.memory.BlockPool.BLOCK_BYTES;

import com.nivaro.velocity.processor.memory.BlockPool;
import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Append-only off-heap storage of records. A record is a little-endian u16 key length and i32 value length, the key and the value,
 * at an even offset in one block. Its 32-bit reference is the block index followed by half that offset.
 */
final class RecordArena {
    static final int MAX_KEY_BYTES = Character.MAX_VALUE;

    static final int HEADER_BYTES = Character.BYTES + Integer.BYTES;
    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(BLOCK_BYTES) - 1;
    private static final int MAX_BLOCK_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
    /** Lets an 8-byte load start anywhere in a key. */
    private static final int PADDING_BYTES = Long.BYTES;

    /** One of the generation, and one of each snapshot. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private GenerationSnapshot.@Nullable BlockSummary[] summaries = {};
    private long[] blockAddresses = {};
    private int[] blockUsedBytes = {};
    private int blockCount;
    private int remainingBytes;
    private int recordCount;
    private long allocatedBytes;

    /** Copies the records of {@code batch} from {@code start} to {@code end}, and stores their {@code references}. */
    void appendRecords(RecordBatch batch, int start, int end, int[] references) {
        int index = start;
        while (index < end) {
            int batchOffset = batch.getOffset(index);
            if (batch.getOffset(index + 1) - batchOffset > remainingBytes) {
                addBlock(batch.getOffset(index + 1) - batchOffset);
            }
            int blockIndex = blockCount - 1;
            int blockOffset = blockUsedBytes[blockIndex];
            for (; index < end && batch.getOffset(index + 1) - batchOffset <= remainingBytes; index++) {
                references[index - start] = toReference(blockIndex, blockOffset + batch.getOffset(index) - batchOffset);
            }
            int length = batch.getOffset(index) - batchOffset;
            RawMemory.putBytes(blockAddresses[blockIndex] + blockOffset, batch.getArray(), batchOffset, length);
            blockUsedBytes[blockIndex] += length;
            remainingBytes -= length;
        }
        recordCount += end - start;
    }

    int getBlockCount() {
        return blockCount;
    }

    long getBlockAddress(int blockIndex) {
        return blockAddresses[blockIndex];
    }

    int getUsedBytes(int blockIndex) {
        return blockUsedBytes[blockIndex];
    }

    int getRecordCount() {
        return recordCount;
    }

    long getAddress(int reference) {
        return blockAddresses[reference >>> OFFSET_BITS] + ((reference & ((1 << OFFSET_BITS) - 1)) << 1);
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    boolean hasKey(int reference, byte[] key) {
        long address = getAddress(reference);
        return getKeyLength(address) == key.length && RawMemory.matchesBytes(getKeyAddress(address), key);
    }

    byte[] copyKey(int reference) {
        long address = getAddress(reference);
        return RawMemory.getBytes(getKeyAddress(address), getKeyLength(address));
    }

    byte[] copyValue(int reference) {
        long address = getAddress(reference);
        return RawMemory.getBytes(getValueAddress(address), getValueLength(address));
    }

    GenerationSnapshot openSnapshot() {
        if (summaries.length < blockCount) {
            summaries = Arrays.copyOf(summaries, blockAddresses.length);
        }
        referenceCount.incrementAndGet();
        return new GenerationSnapshot(this, blockAddresses, blockUsedBytes, blockCount, summaries);
    }

    /** The last reference frees the blocks. */
    void releaseReference() {
        if (referenceCount.decrementAndGet() > 0) {
            return;
        }
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            BlockPool.releaseBlock(blockAddresses[blockIndex], getBlockBytes(blockUsedBytes[blockIndex]));
        }
        blockCount = 0;
        allocatedBytes = 0;
    }

    static int getKeyLength(long address) {
        return RawMemory.getChar(address);
    }

    static int getValueLength(long address) {
        return RawMemory.getInt(address + Character.BYTES);
    }

    static long getKeyAddress(long address) {
        return address + HEADER_BYTES;
    }

    static long getValueAddress(long address) {
        return getKeyAddress(address) + getKeyLength(address);
    }

    private void addBlock(int recordBytes) {
        if (blockCount == MAX_BLOCK_COUNT) {
            throw new IllegalStateException("record generation is full: allocatedBytes=" + allocatedBytes);
        }
        if (blockCount == blockAddresses.length) {
            blockAddresses = Arrays.copyOf(blockAddresses, Math.max(4, blockCount * 2));
            blockUsedBytes = Arrays.copyOf(blockUsedBytes, blockAddresses.length);
        }
        int blockBytes = getBlockBytes(recordBytes);
        blockAddresses[blockCount++] = BlockPool.acquireBlock(blockBytes);
        remainingBytes = blockBytes - PADDING_BYTES;
        allocatedBytes += blockBytes;
    }

    /** A record that exceeds the standard block gets a block of its exact size. */
    private static int getBlockBytes(int contentBytes) {
        return Math.max(BLOCK_BYTES, contentBytes + PADDING_BYTES);
    }

    static int getRecordBytes(int keyLength, int valueLength) {
        return (HEADER_BYTES + keyLength + valueLength + 1) & ~1;
    }

    private static int toReference(int blockIndex, int offset) {
        return blockIndex << OFFSET_BITS | offset >>> 1;
    }
}
