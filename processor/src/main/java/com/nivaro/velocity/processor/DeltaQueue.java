package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The deltas for one destination that have not been trimmed. Every chunk covers the same number of sequence numbers,
 * so a delta is found in constant time, and a batch is one copy per chunk.
 */
final class DeltaQueue {
    private static final int CHUNK_BITS = 7;
    private static final int CHUNK_CAPACITY = 1 << CHUNK_BITS;
    private static final int MAX_SPARE_CHUNKS = 8;

    /** Indexed by chunk number modulo its length, which is a power of two. */
    private @Nullable Chunk[] ring = new Chunk[2];

    private final ArrayDeque<Chunk> spareChunks = new ArrayDeque<>();
    private long trimmedSequence;
    private long lastSequence;
    private long sizeBytes;

    long getTrimmedSequence() {
        return trimmedSequence;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the encoded size of the deltas in the queue. */
    long getSizeBytes() {
        return sizeBytes;
    }

    void addDelta(long sourceOffset, byte[] array, int offset, int length) {
        long sequence = lastSequence + 1;
        Chunk chunk = ring[getRingIndex(sequence)];
        int slot = getSlot(sequence);
        if (chunk == null || slot == 0) {
            chunk = addChunk(sequence);
        }
        chunk.sourceOffsets[slot] = sourceOffset;
        chunk.boundaries[slot] = chunk.content.getSize();
        chunk.boundaries[slot + 1] =
                chunk.content.writeBytes(array, offset, length).getSize();
        lastSequence = sequence;
        sizeBytes += length;
    }

    long getSourceOffset(long sequence) {
        return getChunk(sequence).sourceOffsets[getSlot(sequence)];
    }

    /**
     * Returns the last sequence number of the batch that follows {@code afterSequence}. The batch ends with the last
     * delta of a command, and exceeds {@code maxBytes} only if its first command does.
     */
    long findBatchEnd(long afterSequence, int maxBytes) {
        long batchEnd = afterSequence;
        long batchBytes = 0;
        for (long sequence = afterSequence + 1; sequence <= lastSequence; sequence++) {
            batchBytes += getDeltaBytes(sequence);
            if (batchBytes > maxBytes && batchEnd > afterSequence) {
                break;
            }
            if (sequence == lastSequence || getSourceOffset(sequence + 1) != getSourceOffset(sequence)) {
                batchEnd = sequence;
            }
        }
        return batchEnd;
    }

    /** Writes the deltas from {@code firstSequence} to {@code endSequence}, inclusive. */
    void writeDeltas(long firstSequence, long endSequence, ByteWriter writer) {
        for (long sequence = firstSequence; sequence <= endSequence; ) {
            Chunk chunk = getChunk(sequence);
            long chunkEnd = Math.min(endSequence, sequence | (CHUNK_CAPACITY - 1));
            int start = chunk.boundaries[getSlot(sequence)];
            writer.writeBytes(chunk.content.getArray(), start, chunk.boundaries[getSlot(chunkEnd) + 1] - start);
            sequence = chunkEnd + 1;
        }
    }

    /** Discards the deltas up to {@code sequence}, inclusive. */
    void trimDeltas(long sequence) {
        long target = Math.min(sequence, lastSequence);
        while (trimmedSequence < target) {
            long first = trimmedSequence + 1;
            Chunk chunk = getChunk(first);
            trimmedSequence = Math.min(target, first | (CHUNK_CAPACITY - 1));
            sizeBytes -= chunk.boundaries[getSlot(trimmedSequence) + 1] - chunk.boundaries[getSlot(first)];
            if (getSlot(trimmedSequence) == CHUNK_CAPACITY - 1) {
                ring[getRingIndex(first)] = null;
                if (spareChunks.size() < MAX_SPARE_CHUNKS) {
                    spareChunks.push(chunk);
                }
            }
        }
    }

    /** Writes the trimmed sequence number, then a list of (increase of the source offset, delta). */
    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(trimmedSequence).writeVarLong(lastSequence - trimmedSequence);
        long previousOffset = 0;
        for (long sequence = trimmedSequence + 1; sequence <= lastSequence; sequence++) {
            long sourceOffset = getSourceOffset(sequence);
            writeDeltas(sequence, sequence, metadata.writeVarLong(sourceOffset - previousOffset));
            previousOffset = sourceOffset;
        }
    }

    void restoreCheckpoint(ByteReader metadata) {
        trimmedSequence = metadata.readVarLong();
        lastSequence = trimmedSequence;
        long sourceOffset = 0;
        for (int remainingCount = metadata.readCount(); remainingCount > 0; remainingCount--) {
            sourceOffset += metadata.readVarLong();
            int start = metadata.getOffset();
            metadata.skipBytes(metadata.readVarInt());
            addDelta(sourceOffset, metadata.getArray(), start, metadata.getOffset() - start);
        }
    }

    private Chunk addChunk(long sequence) {
        if (ring[getRingIndex(sequence)] != null) {
            @Nullable Chunk[] grown = new Chunk[ring.length * 2];
            for (long number = (trimmedSequence + 1) >>> CHUNK_BITS; number < sequence >>> CHUNK_BITS; number++) {
                grown[(int) number & (grown.length - 1)] = ring[(int) number & (ring.length - 1)];
            }
            ring = grown;
        }
        Chunk chunk = spareChunks.isEmpty() ? new Chunk() : spareChunks.pop();
        chunk.content.clear();
        ring[getRingIndex(sequence)] = chunk;
        return chunk;
    }

    private int getDeltaBytes(long sequence) {
        int[] boundaries = getChunk(sequence).boundaries;
        return boundaries[getSlot(sequence) + 1] - boundaries[getSlot(sequence)];
    }

    private Chunk getChunk(long sequence) {
        return Objects.requireNonNull(ring[getRingIndex(sequence)]);
    }

    private int getRingIndex(long sequence) {
        return (int) (sequence >>> CHUNK_BITS) & (ring.length - 1);
    }

    private static int getSlot(long sequence) {
        return (int) sequence & (CHUNK_CAPACITY - 1);
    }

    private static final class Chunk {
        private static final int TYPICAL_DELTA_BYTES = 24;

        final ByteWriter content = new ByteWriter(CHUNK_CAPACITY * TYPICAL_DELTA_BYTES);
        /** The delta in slot i occupies {@link #content} from index {@code boundaries[i]} to {@code boundaries[i + 1]}. */
        final int[] boundaries = new int[CHUNK_CAPACITY + 1];

        final long[] sourceOffsets = new long[CHUNK_CAPACITY];
    }
}
