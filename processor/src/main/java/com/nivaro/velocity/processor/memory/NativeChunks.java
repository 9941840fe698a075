package com.nivaro.velocity.processor.memory;

import static com.nivaro.velocity.processor.memory.BlockPool.BLOCK_BYTES;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;

/**
 * An append-only list of byte arrays off the heap. {@link #get} returns a copy. After the last change, any thread may read it
 * until it is closed.
 */
public final class NativeChunks extends AbstractList<byte[]> implements AutoCloseable {
    private long[] blockAddresses = {};
    private int blockCount;

    /** The chunk at an index lies between the offsets at that index and the next, in the sequence of all blocks. */
    private long[] chunkOffsets = {0};

    private int chunkCount;
    private long sizeBytes;
    private volatile boolean isClosed;

    /** Extends the open chunk, which is not part of the list until {@link #endChunk}. */
    public void appendBytes(byte[] array, int offset, int length) {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            if (sizeBytes == (long) blockCount * BLOCK_BYTES) {
                addBlock();
            }
            int partBytes = Math.min(length - copiedBytes, getBytesToBlockEnd(sizeBytes));
            RawMemory.putBytes(getAddress(sizeBytes), array, offset + copiedBytes, partBytes);
            copiedBytes += partBytes;
            sizeBytes += partBytes;
        }
    }

    public long getOpenChunkBytes() {
        return sizeBytes - chunkOffsets[chunkCount];
    }

    /** Adds the open chunk to the list, unless it is empty. */
    public void endChunk() {
        if (getOpenChunkBytes() > 0) {
            if (++chunkCount == chunkOffsets.length) {
                chunkOffsets = Arrays.copyOf(chunkOffsets, 2 * chunkCount);
            }
            chunkOffsets[chunkCount] = sizeBytes;
        }
    }

    @Override
    public byte[] get(int index) {
        if (isClosed) {
            throw new IllegalStateException("chunk index=%s has been freed".formatted(index));
        }
        long startOffset = chunkOffsets[Objects.checkIndex(index, chunkCount)];
        byte[] chunk = new byte[Math.toIntExact(chunkOffsets[index + 1] - startOffset)];
        for (int copiedBytes = 0; copiedBytes < chunk.length; ) {
            int partBytes = Math.min(chunk.length - copiedBytes, getBytesToBlockEnd(startOffset + copiedBytes));
            RawMemory.getBytes(getAddress(startOffset + copiedBytes), chunk, copiedBytes, partBytes);
            copiedBytes += partBytes;
        }
        return chunk;
    }

    @Override
    public int size() {
        return chunkCount;
    }

    @Override
    public void close() {
        isClosed = true;
        while (blockCount > 0) {
            BlockPool.releaseBlock(blockAddresses[--blockCount], BLOCK_BYTES);
        }
    }

    private void addBlock() {
        if (blockCount == blockAddresses.length) {
            blockAddresses = Arrays.copyOf(blockAddresses, Math.max(4, 2 * blockCount));
        }
        blockAddresses[blockCount] = BlockPool.acquireBlock(BLOCK_BYTES);
        blockCount++;
    }

    private long getAddress(long offset) {
        return blockAddresses[(int) (offset / BLOCK_BYTES)] + offset % BLOCK_BYTES;
    }

    private static int getBytesToBlockEnd(long offset) {
        return BLOCK_BYTES - (int) (offset % BLOCK_BYTES);
    }
}
