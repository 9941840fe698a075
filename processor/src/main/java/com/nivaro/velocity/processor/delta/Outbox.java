package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/** The deltas that this partition has produced for secondary keys, numbered from 1 for each destination. */
public final class Outbox {
    private final DeltaQueue[] queues;

    /** Copies of the queues' sequence numbers, which every proof round and every scan for new deltas reads. */
    private final long[] lastSequences;

    private final long[] trimmedSequences;
    private final DeltaBatch batch = new DeltaBatch();
    private long sizeBytes;

    public Outbox(int partition, int partitionCount, long schemaVersion) {
        queues = new DeltaQueue[partitionCount];
        DeltaChunkPool pool = new DeltaChunkPool();
        Arrays.setAll(queues, destination -> new DeltaQueue(pool));
        lastSequences = new long[partitionCount];
        trimmedSequences = new long[partitionCount];
        batch.source = partition;
        batch.schemaVersion = schemaVersion;
    }

    public int getPartition() {
        return batch.source;
    }

    public void setSchemaVersion(long schemaVersion) {
        batch.schemaVersion = schemaVersion;
    }

    public long getLastSequence(int destination) {
        return lastSequences[destination];
    }

    public long getTrimmedSequence(int destination) {
        return trimmedSequences[destination];
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Queues the window input at {@code inputOffset} for the partition of its secondary key. */
    public void addDelta(
            byte[] array, int keyOffset, int keyLength, int inputOffset, int inputLength, long sourceOffset) {
        long keyHash = ClusterLayout.hashKey(array, keyOffset, keyLength);
        int destination = ClusterLayout.findPartition(keyHash, queues.length);
        enqueueDelta(destination, sourceOffset, KeyFingerprints.fromKeyHash(keyHash), array, inputOffset, inputLength);
    }

    public void broadcastDelta(long sourceOffset, ByteWriter input) {
        for (int destination = 0; destination < queues.length; destination++) {
            enqueueDelta(destination, sourceOffset, KeyFingerprints.ANY_KEY, input.getArray(), 0, input.getSize());
        }
    }

    public long writeBatch(int destination, long afterSequence, int maxBytes, ByteWriter writer) {
        batch.destination = destination;
        queues[destination].writeBatch(afterSequence, maxBytes, batch, writer);
        return batch.getLastSequence();
    }

    public void writeKeyFingerprints(int destination, long afterSequence, int maxCount, ByteWriter writer) {
        // With many partitions most queues have no delta after afterSequence, and reading them would miss the cache.
        if (afterSequence >= lastSequences[destination]) {
            writer.writeVarLong(0);
        } else {
            queues[destination].writeKeyFingerprints(afterSequence, maxCount, writer);
        }
    }

    public void writeTrimCommand(long[] sequenceByDestination, ByteWriter entry) {
        int prefixOffset = CommandType.TRIM.beginCommand(entry);
        for (int destination = 0; destination < queues.length; destination++) {
            if (sequenceByDestination[destination] > trimmedSequences[destination]) {
                entry.writeVarLong(destination).writeVarLong(sequenceByDestination[destination]);
            }
        }
        SizePrefix.endContent(entry, prefixOffset);
    }

    public void applyTrimCommand(ByteReader command) {
        while (command.hasRemaining()) {
            int destination = command.readVarInt();
            DeltaQueue queue = queues[destination];
            sizeBytes -= queue.getSizeBytes();
            queue.trimDeltas(command.readVarLong());
            copySequences(destination);
            sizeBytes += queue.getSizeBytes();
        }
    }

    public List<DeltaQueue> createSnapshot() {
        return Arrays.stream(queues).map(DeltaQueue::createSnapshot).toList();
    }

    public void restoreCheckpoint(ByteReader metadata) {
        for (int destination = 0; destination < queues.length; destination++) {
            queues[destination].restoreCheckpoint(metadata);
            copySequences(destination);
            sizeBytes += queues[destination].getSizeBytes();
        }
    }

    private void enqueueDelta(
            int destination, long sourceOffset, char keyFingerprint, byte[] array, int offset, int length) {
        queues[destination].addDelta(sourceOffset, keyFingerprint, array, offset, length);
        copySequences(destination);
        sizeBytes += length;
    }

    private void copySequences(int destination) {
        lastSequences[destination] = queues[destination].getLastSequence();
        trimmedSequences[destination] = queues[destination].getTrimmedSequence();
    }
}
