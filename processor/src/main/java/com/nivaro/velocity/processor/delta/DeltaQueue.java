package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The deltas for one destination that have not been trimmed: the newest in memory, and the others in {@link
 * SpilledBlocks}. Their indexes count from 1 without gaps. A delta's sequence number is its index plus the base of its
 * {@linkplain Timelines timeline}, so the two are equal unless data loss has been accepted.
 *
 * <p>It extends its buffer, because with many partitions each further object per pair is a cache miss per delta.
 */
final class DeltaQueue extends RunBuffer {
    long lastIndex;
    long lastSequence;
    long trimmedSequence;

    /** Null until the first spill. */
    @Nullable
    SpilledBlocks spilled;

    /** Numbers the next {@code run.deltaCount} deltas, which belong to the timeline of {@code run.sourceOffset}. */
    void assignSequences(DeltaRun run) {
        run.previousSequence = lastSequence;
        lastIndex += run.deltaCount;
        lastSequence = lastIndex + Timelines.getSequenceBase(run.sourceOffset);
        run.lastSequence = lastSequence;
    }

    long getSpilledBytes() {
        return spilled == null ? 0 : spilled.getSizeBytes();
    }

    /** Discards the deltas up to {@code sequence}, inclusive. */
    void trimDeltas(long sequence, int keptCapacityBytes) {
        trimmedSequence = Math.max(trimmedSequence, Math.min(sequence, lastSequence));
        removeEntries(trimmedSequence, keptCapacityBytes);
        if (spilled != null) {
            spilled.trimBlocks(trimmedSequence);
        }
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(lastIndex).writeVarLong(lastSequence).writeVarLong(trimmedSequence);
        metadata.writeBoolean(spilled != null);
        if (spilled != null) {
            spilled.write(metadata);
        }
        copyAllEntries(metadata.writeVarLong(getMemoryBytes()));
    }

    void restoreCheckpoint(ByteReader metadata) {
        lastIndex = metadata.readCounter();
        lastSequence = metadata.readCounter();
        trimmedSequence = metadata.readCounter();
        spilled = metadata.readBoolean() ? SpilledBlocks.read(metadata) : null;
        ByteReader entries = new ByteReader(metadata.readSizedBytes());
        ByteReader encodedRun = new ByteReader();
        DeltaRun run = new DeltaRun();
        while (entries.hasRemaining()) {
            int offset = readEntry(entries, encodedRun).getOffset();
            run.read(encodedRun);
            addRun(run.lastSequence, entries.getArray(), offset, encodedRun.getOffset() - offset);
        }
    }
}
