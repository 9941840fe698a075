package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * A binary search for the spilled block that has the delta after a sequence number. The caller looks up the records, so
 * each step can wait for the disk. A destination that reads its backlog in order needs one step per block.
 */
public final class BlockSearch {
    private final SpilledBlocks blocks;
    private final int destination;
    private final long afterSequence;
    private long firstBlock;
    private long lastBlock;
    private long nextBlock;

    BlockSearch(SpilledBlocks blocks, int destination, long afterSequence, long firstBlock, long lastBlock) {
        this.blocks = blocks;
        this.destination = destination;
        this.afterSequence = afterSequence;
        this.firstBlock = firstBlock;
        this.lastBlock = lastBlock;
        nextBlock = Math.min(Math.max(blocks.nextReadBlock, firstBlock), lastBlock);
    }

    /** Returns the key of the next record to look up, or null if the block has been trimmed and deleted meanwhile. */
    public byte @Nullable [] findNextKey() {
        return firstBlock > lastBlock ? null : OutboxRecord.createKey(destination, nextBlock);
    }

    /** Returns whether {@code value}, the record of {@link #findNextKey}, is the block. Otherwise narrows the search. */
    public boolean checkRecord(byte @Nullable [] value) {
        long previousSequence = Long.MAX_VALUE;
        RunEntry entry = new RunEntry();
        DeltaRun run = new DeltaRun();
        ByteReader encodedRun = new ByteReader();
        // Blocks are deleted in order, so a missing one precedes all others.
        ByteReader entries = value == null ? new ByteReader() : OutboxRecord.openEntries(value);
        while (entries.hasRemaining() && run.lastSequence <= afterSequence) {
            run.read(entry.read(entries).wrapRun(encodedRun));
            previousSequence = Math.min(previousSequence, run.previousSequence);
        }
        if (run.lastSequence <= afterSequence) {
            firstBlock = nextBlock + 1;
        } else if (previousSequence > afterSequence) {
            lastBlock = nextBlock - 1;
        } else {
            blocks.nextReadBlock = nextBlock + 1;
            return true;
        }
        nextBlock = (firstBlock + lastBlock) >>> 1;
        return false;
    }
}
