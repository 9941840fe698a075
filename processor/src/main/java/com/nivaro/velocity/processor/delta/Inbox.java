package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.aggregate.InexactTotals;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/** Makes the delivery of deltas exactly-once: it remembers the last delta that was applied from each source. */
public final class Inbox {
    /** A source splits the deltas of a command only where a run is full. Transcoding shrinks that to no less than this. */
    private static final int MIN_SPLIT_RUN_BYTES = OpenRuns.MAX_RUN_BYTES / 4;

    private final int partition;

    private final PartitionWindows windows;
    private final long[] sequenceBySource;
    private final long[] offsetBySource;
    /** By source: an offset through which no delta follows the last applied one, or 0. */
    private final long[] reflectedOffsetBySource;

    private final int[] checksumBySource;

    /** The sources whose last applied run is known to end with the last delta of a command. */
    private final BitSet sourcesWithWholeCommand = new BitSet();

    private final BackfillLossDetector lossDetector;
    private final ByteReader uncheckedDeltas = new ByteReader();

    /** The run that {@link #acceptRun} has returned last. */
    private final DeltaRun run = new DeltaRun();

    /** Whether {@link #run} shows that its source has lost deltas which were applied here. */
    private boolean hasAppliedLostDeltas;

    /** Whether the sender of {@link #run} has produced other earlier deltas than were applied here. */
    private boolean hasChecksumMismatch;

    /** The base time of the next command that this replica writes. Any value is correct; a recent one saves bytes. */
    private long lastEventTime;

    public Inbox(int partition, int partitionCount, PartitionWindows windows) {
        this.partition = partition;

        this.windows = windows;
        sequenceBySource = new long[partitionCount];
        offsetBySource = new long[partitionCount];
        reflectedOffsetBySource = new long[partitionCount];
        checksumBySource = new int[partitionCount];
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

    /** Returns an offset of {@code source} such that no delta of a later command has been applied. */
    public long getMaxAppliedOffset(int source) {
        long offset = offsetBySource[source];
        return sourcesWithWholeCommand.get(source) || sequenceBySource[source] == 0 ? offset : offset + 1;
    }

    /** Returns the highest offset of {@code source} through which the log shows all deltas to be applied. */
    public long getReflectedOffset(int source) {
        return Math.max(offsetBySource[source], reflectedOffsetBySource[source]);
    }

    /** Returns the checksum of the last applied run of {@code source}, or {@link DeltaRun#NO_CHECKSUM}. */
    public int getDeliveredChecksum(int source) {
        return checksumBySource[source];
    }

    /** Validates and consumes one batch. If it is malformed, {@code entry} is unchanged. */
    public void writeDeliverCommand(ByteReader batch, ByteWriter entry) {
        DeltaBatchHeader header = DeltaBatchHeader.read(batch);
        long schemaVersion = windows.getSchema().getRevision();
        if (header.destination() != partition || header.schemaVersion() > schemaVersion) {
            throw new MalformedDataException(
                    "partition=%s with schema version=%s received %s".formatted(partition, schemaVersion, header));
        }
        ByteWriter runs = new ByteWriter(batch.getRemaining());
        DeltaRun received = new DeltaRun();
        while (batch.hasRemaining()) {
            writeRun(received.read(batch), runs);
        }
        CommandType.DELIVER_RUNS.writeCommand(runs.getArray(), 0, runs.getSize(), entry);
    }

    /**
     * Validates a run from another replica, and adds it to the body of a {@link CommandType#DELIVER_RUNS}. If it is
     * malformed, {@code body} is unchanged.
     */
    public void writeRun(DeltaRun received, ByteWriter body) {
        if (received.source >= sequenceBySource.length) {
            throw new MalformedDataException("source partition=%s does not exist".formatted(received.source));
        }
        int previousSize = body.getSize();
        if (previousSize == 0) {
            body.writeVarLong(lastEventTime);
        }
        long baseTime = uncheckedDeltas.wrap(body.getArray(), 0, body.getSize()).readVarLong();
        try {
            int prefixOffset = SizePrefix.beginContent(received.writeHeader(body));
            received.wrapDeltas(uncheckedDeltas);
            int inputCount = received.type == DeltaType.TIMELINE_START ? 0 : received.deltaCount;
            for (int index = 0; index < inputCount; index++) {
                if (received.hasTombstones()) {
                    body.writeSizedBytes(readTombstone(uncheckedDeltas)
                            .write(new ByteWriter())
                            .toByteArray());
                } else {
                    lastEventTime = windows.transcodeDelta(uncheckedDeltas, baseTime, body);
                }
            }
            uncheckedDeltas.requireEnd();
            SizePrefix.endContent(body, prefixOffset);
        } catch (MalformedDataException defect) {
            body.truncate(previousSize);
            throw defect;
        }
    }

    /**
     * Marks the next run of a committed command as delivered, and wraps {@code deltas} around its new deltas, which the
     * caller must apply. Skips repeated runs and those that follow a gap, and returns false at the end of the command.
     */
    public boolean acceptRun(DeltaRun.Decoder decoder, ByteReader command, ByteReader deltas) {
        while (command.hasRemaining()) {
            int source = decoder.readRun(run, command).source;
            long deliveredSequence = sequenceBySource[source];
            if (run.previousSequence <= deliveredSequence && run.lastSequence > deliveredSequence) {
                run.wrapDeltas(deltas);
                for (long sequence = run.lastSequence - run.deltaCount;
                        sequence < deliveredSequence && deltas.hasRemaining();
                        sequence++) {
                    deltas.skipBytes(deltas.readVarInt());
                }
                hasAppliedLostDeltas = run.type == DeltaType.TIMELINE_START && run.previousSequence < deliveredSequence;
                hasChecksumMismatch = checksumBySource[source] != DeltaRun.NO_CHECKSUM
                        && checksumBySource[source] != run.previousChecksum;
                checksumBySource[source] = windows.getRules().isActive() ? run.checksum : DeltaRun.NO_CHECKSUM;
                sequenceBySource[source] = run.lastSequence;
                offsetBySource[source] = run.sourceOffset;
                sourcesWithWholeCommand.set(source, run.getDeltaBytes() < MIN_SPLIT_RUN_BYTES);
                reflectedOffsetBySource[source] = 0;
                lossDetector.recordDelivery(source);
                return true;
            }
        }
        return false;
    }

    /** Returns whether the deltas of the accepted run are for {@link #readTombstone}, and no window inputs. */
    public boolean hasTombstones() {
        return run.hasTombstones();
    }

    /** Consumes one {@link DeltaType#TOMBSTONE}. */
    public static Tombstone readTombstone(ByteReader deltas) {
        ByteReader content = new ByteReader(deltas.readSizedBytes());
        Tombstone tombstone = Tombstone.read(content);
        content.requireEnd();
        return tombstone;
    }

    /** Returns whether {@link #checkLoss} must be called directly after the deltas of the accepted run are applied. */
    public boolean needsLossCheck() {
        return run.type == DeltaType.BACKFILL || run.startsTimeline() || hasChecksumMismatch;
    }

    public void checkLoss(long logTime) {
        lossDetector.checkRun(run);
        if (hasAppliedLostDeltas || hasChecksumMismatch) {
            applyInexactCommand(logTime);
        }
    }

    /** Writes a {@link CommandType#MARK_INEXACT}, which needs the second feature level. */
    public static void writeInexactCommand(ByteWriter entry) {
        SizePrefix.endContent(entry, CommandType.MARK_INEXACT.beginCommand(entry));
    }

    public void applyInexactCommand(long logTime) {
        new InexactTotals(windows).markAll(logTime);
    }

    public static void writeSkipCommand(int source, long sequence, ByteWriter entry) {
        int prefixOffset = CommandType.SKIP_DELTAS.beginCommand(entry);
        SizePrefix.endContent(entry.writeVarLong(source).writeVarLong(sequence), prefixOffset);
    }

    /** All earlier deltas must have been applied, and no later run accepted. */
    public void applySkipCommand(ByteReader command, long logTime) {
        int source = command.readVarInt();
        long sequence = command.readVarLong();
        lossDetector.checkSkip(source, sequenceBySource[source], sequence, logTime);
        sequenceBySource[source] = Math.max(sequenceBySource[source], sequence);
        checksumBySource[source] = DeltaRun.NO_CHECKSUM;
    }

    /** Writes a {@link CommandType#REFLECTED_OFFSETS} with {@code offsets}, by source. Their deltas must have been applied. */
    public void writeReflectedOffsetsCommand(Map<Integer, Long> offsets, ByteWriter entry) {
        int prefixOffset = CommandType.REFLECTED_OFFSETS.beginCommand(entry);
        offsets.forEach((source, offset) -> entry.writeVarLong(source)
                .writeVarLong(sequenceBySource[source])
                .writeVarLong(offset));
        SizePrefix.endContent(entry, prefixOffset);
    }

    public void applyReflectedOffsetsCommand(ByteReader command) {
        while (command.hasRemaining()) {
            int source = command.readVarInt();
            long sequence = command.readVarLong();
            long offset = command.readVarLong();
            // A run that was applied in between can have started another timeline.
            if (sequence == sequenceBySource[source]) {
                reflectedOffsetBySource[source] = offset;
            }
        }
    }

    /** Follows a restore from backup, after which a source can use an offset again. */
    public void clearReflectedOffsets() {
        Arrays.fill(reflectedOffsetBySource, 0);
    }

    public void writeReflectedOffsets(ByteWriter metadata) {
        Arrays.stream(reflectedOffsetBySource).forEach(metadata::writeVarLong);
    }

    public void restoreReflectedOffsets(ByteReader metadata) {
        Arrays.setAll(reflectedOffsetBySource, _ -> metadata.readCounter());
    }

    /** Writes {@code [var source, var offset]} for every source. */
    public void writeSourceOffsets(ByteWriter answer) {
        answer.writeVarLong(offsetBySource.length);
        for (int source = 0; source < offsetBySource.length; source++) {
            answer.writeVarLong(source).writeVarLong(offsetBySource[source]);
        }
    }

    public void writeChecksums(ByteWriter metadata) {
        Arrays.stream(checksumBySource).forEach(metadata::writeInt);
    }

    public void restoreChecksums(ByteReader metadata) {
        Arrays.setAll(checksumBySource, _ -> metadata.readInt());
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
