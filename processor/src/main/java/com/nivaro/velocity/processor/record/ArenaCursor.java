package com.nivaro.velocity.processor.record;

import com.nivaro.velocity.processor.memory.BlockPool;
import com.nivaro.velocity.processor.memory.RawMemory;

/** Visits every put of a {@link RecordGeneration}. It copies one block of the arena at a time to the heap. */
final class ArenaCursor implements RecordCursor {
    private final RecordGeneration generation;
    private final RecordArena arena;
    private byte[] block = {};
    private long blockAddress;
    private int blockBytes;
    private int nextBlockIndex;
    private int nextOffset;
    private int keyOffset;
    private int keyLength;
    private int valueLength;

    ArenaCursor(RecordGeneration generation, RecordArena arena) {
        this.generation = generation;
        this.arena = arena;
    }

    @Override
    public boolean moveToNext() {
        generation.requireOpen();
        if (nextOffset == blockBytes) {
            if (nextBlockIndex == arena.getBlockCount()) {
                return false;
            }
            loadBlock(nextBlockIndex++);
        }
        long address = blockAddress + nextOffset;
        keyOffset = (int) (RecordArena.getKeyAddress(address) - blockAddress);
        keyLength = RecordArena.getKeyLength(address);
        valueLength = RecordArena.getValueLength(address);
        nextOffset += RecordArena.getRecordBytes(keyLength, valueLength);
        return true;
    }

    @Override
    public byte[] getArray() {
        return block;
    }

    @Override
    public int getKeyOffset() {
        return keyOffset;
    }

    @Override
    public int getKeyLength() {
        return keyLength;
    }

    @Override
    public int getValueLength() {
        return valueLength;
    }

    private void loadBlock(int blockIndex) {
        blockAddress = arena.getBlockAddress(blockIndex);
        blockBytes = arena.getUsedBytes(blockIndex);
        if (block.length < blockBytes) {
            block = new byte[Math.max(BlockPool.BLOCK_BYTES, blockBytes)];
        }
        RawMemory.getBytes(blockAddress, block, 0, blockBytes);
        nextOffset = 0;
    }
}
