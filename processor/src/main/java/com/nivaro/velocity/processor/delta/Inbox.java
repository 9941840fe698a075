package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/** Makes the delivery of deltas exactly-once: it remembers the last delta that was applied from each source. */
public final class Inbox {
    private final int partition;

    private final PartitionWindows windows;
    private final long[] sequenceBySource;
    private final long[] offsetBySource;
    private final BackfillLossDetector lossDetector;
    private final DeltaBatch header = new DeltaBatch();

    public Inbox(int partition, int partitionCount, PartitionWindows windows) {
        this.partition = partition;

        this.windows = windows;
        sequenceBySource = new long[partitionCount];
        offsetBySource = new long[partitionCount];
        lossDetector = new BackfillLossDetector(partitionCount, windows);
    }

    public BackfillLossDetector getLossDetector() {
        return lossDetector;
    }

    public long getDeliveredSequence(int source) {
        return sequenceBySource[source];
    }

    public long getDeliveredOffset(int source) {
        return offsetBySource[source];
    }

    /** Validates and consumes one batch. If it is malformed, {@code entry} is unchanged. */
    public void writeDeliverCommand(ByteReader batch, ByteWriter entry) {
        int batchOffset = batch.getOffset();
        header.readHeader(batch);
        long schemaVersion = windows.getSchema().getRevision();
        if (header.source >= sequenceBySource.length
                || header.destination != partition
                || header.schemaVersion > schemaVersion) {
            throw new MalformedDataException(
                    "partition=%s with schema version=%s received deltas from source=%s for destination=%s with version=%s"
                            .formatted(
                                    partition, schemaVersion, header.source, header.destination, header.schemaVersion));
        }
        for (int index = 0; index < header.deltaCount; index++) {
            windows.validateDelta(batch);
        }
        CommandType.DELIVER.writeCommand(batch.getArray(), batchOffset, batch.getOffset() - batchOffset, entry);
    }

    /**
     * Marks a committed batch as delivered and advances {@code command} to its first new delta. The caller must apply
     * the deltas that remain in {@code command}: none of a repeated batch, and none of a batch that follows a gap.
     */
    public void acceptBatch(ByteReader command) {
        header.readHeader(command);
        long deliveredSequence = sequenceBySource[header.source];
        if (header.previousSequence > deliveredSequence || header.getLastSequence() <= deliveredSequence) {
            command.skipBytes(command.getRemaining());
            return;
        }
        for (long sequence = header.firstSequence; sequence <= deliveredSequence; sequence++) {
            command.skipBytes(command.readVarInt());
        }
        sequenceBySource[header.source] = header.getLastSequence();
        offsetBySource[header.source] = header.lastSourceOffset;
    }

    public static void writeSkipCommand(int source, long sequence, ByteWriter entry) {
        int prefixOffset = CommandType.SKIP_DELTAS.beginCommand(entry);
        SizePrefix.endContent(entry.writeVarLong(source).writeVarLong(sequence), prefixOffset);
    }

    public void applySkipCommand(ByteReader command) {
        int source = command.readVarInt();
        sequenceBySource[source] = Math.max(sequenceBySource[source], command.readVarLong());
    }

    /** Writes {@code [var source, var offset]} for every source. */
    public void writeSourceOffsets(ByteWriter answer) {
        answer.writeVarLong(offsetBySource.length);
        for (int source = 0; source < offsetBySource.length; source++) {
            answer.writeVarLong(source).writeVarLong(offsetBySource[source]);
        }
    }

    public void writeCheckpoint(ByteWriter metadata) {
        for (int source = 0; source < sequenceBySource.length; source++) {
            metadata.writeVarLong(sequenceBySource[source]).writeVarLong(offsetBySource[source]);
        }
    }

    public void restoreCheckpoint(ByteReader metadata) {
        for (int source = 0; source < sequenceBySource.length; source++) {
            sequenceBySource[source] = metadata.readVarLong();
            offsetBySource[source] = metadata.readVarLong();
        }
    }
}
