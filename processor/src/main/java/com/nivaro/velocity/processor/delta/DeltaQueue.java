package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The deltas for one destination that have not been trimmed. Their indexes count from 1 without gaps, so a delta is
 * found in constant time, and a batch is one copy per chunk. A delta's sequence number is its index plus the base of
 * its {@linkplain Timelines timeline}, so the two are equal unless data loss has been accepted.
 */
public final class DeltaQueue {
    /** Indexed by chunk number modulo its length, which is a power of two. */
    private @Nullable DeltaChunk[] ring = new DeltaChunk[2];

    private final DeltaChunkPool pool;
    private long trimmedIndex;
    private long trimmedSequence;
    private long lastIndex;
    private long lastSequence;
    private long sizeBytes;

    /** A snapshot may still read the chunks that end at or before this index, so they are not reused. */
    private long sharedIndex;

    DeltaQueue(DeltaChunkPool pool) {
        this.pool = pool;
    }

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

    void addDelta(long sourceOffset, char keyFingerprint, byte[] array, int offset, int length) {
        long index = lastIndex + 1;
        DeltaChunk chunk = ring[getRingIndex(index)];
        if (chunk == null || lastIndex == DeltaChunk.getEndIndex(lastIndex)) {
            chunk = addChunk(index);
        }
        chunk.addDelta(index, sourceOffset, keyFingerprint, array, offset, length);
        lastIndex = index;
        lastSequence = index + Timelines.getSequenceBase(sourceOffset);
        sizeBytes += length;
    }

    /** Completes {@code header}, and writes it and the deltas that follow {@code afterSequence}. */
    void writeBatch(long afterSequence, int maxBytes, DeltaBatch header, ByteWriter writer) {
        long startIndex = findIndex(afterSequence);
        long endIndex = findBatchEnd(startIndex, maxBytes);
        header.previousSequence = getSequence(startIndex);
        header.deltaCount = (int) (endIndex - startIndex);
        header.firstSequence = getSequence(endIndex) - header.deltaCount + 1;
        header.lastSourceOffset = endIndex == startIndex ? 0 : getSourceOffset(endIndex);
        header.writeHeader(writer);
        for (long index = startIndex + 1; index <= endIndex; index = DeltaChunk.getEndIndex(index) + 1) {
            getChunk(index).writeDeltas(index, Math.min(endIndex, DeltaChunk.getEndIndex(index)), writer);
        }
    }

    /** Writes the sized {@link KeyFingerprints} of the last deltas after {@code afterSequence}, up to {@code maxCount}. */
    void writeKeyFingerprints(long afterSequence, int maxCount, ByteWriter writer) {
        long count = Math.min(lastIndex - findIndex(afterSequence), maxCount);
        writer.writeVarLong(count * Character.BYTES);
        for (long index = lastIndex - count + 1; index <= lastIndex; index = DeltaChunk.getEndIndex(index) + 1) {
            getChunk(index).writeKeyFingerprints(index, Math.min(lastIndex, DeltaChunk.getEndIndex(index)), writer);
        }
    }

    /** Discards the deltas up to {@code sequence}, inclusive. An empty queue holds no chunk. */
    void trimDeltas(long sequence) {
        long targetIndex = findIndex(sequence);
        trimmedSequence = getSequence(targetIndex);
        while (trimmedIndex < targetIndex) {
            long firstIndex = trimmedIndex + 1;
            DeltaChunk chunk = getChunk(firstIndex);
            trimmedIndex = Math.min(targetIndex, DeltaChunk.getEndIndex(firstIndex));
            sizeBytes -= chunk.getSizeBytes(firstIndex, trimmedIndex);
            if (trimmedIndex == DeltaChunk.getEndIndex(firstIndex) || trimmedIndex == lastIndex) {
                ring[getRingIndex(firstIndex)] = null;
                if (trimmedIndex > sharedIndex) {
                    pool.releaseChunk(chunk);
                }
            }
        }
    }

    /** Returns a queue for {@link #writeCheckpoint} on any thread. It shares all chunks but the one being filled. */
    DeltaQueue createSnapshot() {
        DeltaQueue snapshot = new DeltaQueue(pool);
        snapshot.ring = ring.clone();
        if (lastIndex > trimmedIndex) {
            snapshot.ring[getRingIndex(lastIndex)] = getChunk(lastIndex).copyChunk();
        }
        snapshot.trimmedIndex = trimmedIndex;
        snapshot.trimmedSequence = trimmedSequence;
        snapshot.lastIndex = lastIndex;
        sharedIndex = lastIndex;
        return snapshot;
    }

    /** Writes the trimmed index and sequence number, then a list of (increase of the source offset, delta). */
    public void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(trimmedIndex).writeVarLong(trimmedSequence).writeVarLong(lastIndex - trimmedIndex);
        long previousOffset = 0;
        for (long index = trimmedIndex + 1; index <= lastIndex; index++) {
            long sourceOffset = getSourceOffset(index);
            getChunk(index).writeDeltas(index, index, metadata.writeVarLong(sourceOffset - previousOffset));
            previousOffset = sourceOffset;
        }
    }

    void restoreCheckpoint(ByteReader metadata) {
        trimmedIndex = metadata.readVarLong();
        trimmedSequence = metadata.readVarLong();
        lastIndex = trimmedIndex;
        lastSequence = trimmedSequence;
        long sourceOffset = 0;
        for (int remainingCount = metadata.readCount(); remainingCount > 0; remainingCount--) {
            sourceOffset += metadata.readVarLong();
            int start = metadata.getOffset();
            metadata.skipBytes(metadata.readVarInt());
            addDelta(sourceOffset, KeyFingerprints.ANY_KEY, metadata.getArray(), start, metadata.getOffset() - start);
        }
    }

    /**
     * Returns the last index of the batch that follows {@code startIndex}. The batch lies in one timeline, ends with the
     * last delta of a command, and exceeds {@code maxBytes} only if its first command does.
     */
    private long findBatchEnd(long startIndex, int maxBytes) {
        long endIndex = startIndex;
        long batchBytes = 0;
        for (long index = startIndex + 1; index <= lastIndex; index++) {
            batchBytes += getChunk(index).getSizeBytes(index, index);
            if (batchBytes > maxBytes && endIndex > startIndex) {
                break;
            }
            long sourceOffset = getSourceOffset(index);
            long nextOffset = index == lastIndex ? Long.MAX_VALUE : getSourceOffset(index + 1);
            if (Timelines.getSequenceBase(nextOffset) != Timelines.getSequenceBase(sourceOffset)) {
                return index;
            }
            if (nextOffset != sourceOffset) {
                endIndex = index;
            }
        }
        return endIndex;
    }

    /** Returns the highest index whose sequence number is at most {@code sequence}, and at least the trimmed index. */
    private long findIndex(long sequence) {
        // Sequence numbers equal indexes unless data loss has been accepted.
        if (lastSequence == lastIndex) {
            return Math.clamp(sequence, trimmedIndex, lastIndex);
        }
        long low = trimmedIndex;
        long high = lastIndex;
        while (low < high) {
            long middle = (low + high + 1) >>> 1;
            if (getSequence(middle) <= sequence) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private long getSequence(long index) {
        return index == trimmedIndex ? trimmedSequence : index + Timelines.getSequenceBase(getSourceOffset(index));
    }

    private long getSourceOffset(long index) {
        return getChunk(index).getSourceOffset(index);
    }

    private DeltaChunk addChunk(long index) {
        if (ring[getRingIndex(index)] != null) {
            @Nullable DeltaChunk[] grown = new DeltaChunk[ring.length * 2];
            long endNumber = index >>> DeltaChunk.INDEX_BITS;
            for (long number = (trimmedIndex + 1) >>> DeltaChunk.INDEX_BITS; number < endNumber; number++) {
                grown[(int) number & (grown.length - 1)] = ring[(int) number & (ring.length - 1)];
            }
            ring = grown;
        }
        DeltaChunk chunk = pool.acquireChunk();
        ring[getRingIndex(index)] = chunk;
        return chunk;
    }

    private DeltaChunk getChunk(long index) {
        return Objects.requireNonNull(ring[getRingIndex(index)]);
    }

    private int getRingIndex(long index) {
        return (int) (index >>> DeltaChunk.INDEX_BITS) & (ring.length - 1);
    }
}
