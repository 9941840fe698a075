package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The deltas that this partition has produced for secondary keys, numbered from 1 for each destination. Those of one
 * log entry form a {@link DeltaRun} per destination. All runs go to one log in native memory, which normally is only
 * appended to and trimmed. What outgrows it moves to the {@link Backlogs}, and from there to disk with the next
 * checkpoint ({@code journal/design/delta-streams.md}).
 */
public final class Outbox implements AutoCloseable {
    /** Half of it holds what 500,000 deltas per second add between two trims, and fits one huge page. */
    public static final int DEFAULT_MEMORY_LIMIT_BYTES = 2560 * 1024;

    /** The size of a spilled block, and of the batch that a destination fetches. */
    public static final int BLOCK_BYTES = 32 * 1024;

    /** Beyond this size the new runs are dropped, and their destinations fetch them. */
    private static final int MAX_NEW_BYTES = 512 * 1024;

    private final int partition;
    private final OpenRuns openRuns;
    private final ByteWriter newRuns = new ByteWriter();
    private final RunBuffer log = new RunBuffer();
    private final Backlogs backlogs;
    private final long[] trimmedSequences;
    private int memoryLimitBytes = DEFAULT_MEMORY_LIMIT_BYTES;
    private long newRunsOffset;
    private long completedOffset;
    private long lastDeltaOffset;
    private long schemaVersion;
    private boolean hasChecksums;

    /** {@code recordSink} copies the key and the value of a spilled block. */
    public Outbox(int partition, int partitionCount, long schemaVersion, BiConsumer<byte[], ByteWriter> recordSink) {
        this.partition = partition;
        this.schemaVersion = schemaVersion;
        openRuns = new OpenRuns(partition, partitionCount);
        backlogs = new Backlogs(recordSink);
        trimmedSequences = new long[partitionCount];
    }

    public int getPartition() {
        return partition;
    }

    public void setSchemaVersion(long schemaVersion) {
        this.schemaVersion = schemaVersion;
    }

    /** The limit is local to a replica. The log gets half of it, and the buffers of the backlogs share the rest. */
    public void setMemoryLimitBytes(int limitBytes) {
        memoryLimitBytes = limitBytes;
    }

    public long getLastSequence(int destination) {
        return openRuns.getLastSequence(destination);
    }

    /** Gives all later runs their checksums, which release 0.2.0 cannot read. */
    public void enableChecksums() {
        hasChecksums = true;
    }

    /** Returns a hash of the checksums of all destinations, which is 0 if there are none. */
    public long hashChecksums() {
        long hash = 0;
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            hash = 31 * hash + openRuns.getChecksum(destination);
        }
        return hash;
    }

    /**
     * Returns whether the last run that {@code destination} has applied is known to differ from this replica's. If more
     * runs follow, the destination finds that out from the next one.
     */
    public boolean contradictsDelivery(int destination, long sequence, long sourceOffset, int checksum) {
        long lastSequence = getLastSequence(destination);
        return checksum != DeltaRun.NO_CHECKSUM
                && sourceOffset <= completedOffset
                && (sequence > lastSequence
                        || (sequence == lastSequence && checksum != openRuns.getChecksum(destination)));
    }

    public void writeChecksums(ByteWriter metadata) {
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            metadata.writeInt(openRuns.getChecksum(destination));
        }
    }

    public void restoreChecksums(ByteReader metadata) {
        enableChecksums();
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            openRuns.setChecksum(destination, metadata.readInt());
        }
    }

    /** Returns the {@link #getLastSequence} of every partition, with the deltas that the current entry has produced so far. */
    public List<Long> listLastSequences() {
        return IntStream.range(0, trimmedSequences.length)
                .mapToObj(destination -> getLastSequence(destination) + openRuns.countOpenDeltas(destination))
                .toList();
    }

    public long getTrimmedSequence(int destination) {
        return trimmedSequences[destination];
    }

    /** Returns the size of the runs that are kept, in memory and spilled. It is 0 once all are trimmed. */
    public long getSizeBytes() {
        return log.getSizeBytes() + backlogs.getBufferBytes() + backlogs.getSpilledBytes();
    }

    public long getSpilledBytes() {
        return backlogs.getSpilledBytes();
    }

    public List<Integer> listSpilledDestinations() {
        return backlogs.listSpilledDestinations();
    }

    /** Returns an offset, at most the state's {@code offset}, such that all blocks spilled at or before it are trimmed. */
    public long getTrimmedOffset(long offset) {
        return Math.min(offset, backlogs.getTrimmedOffset());
    }

    /** Returns the offset after which {@link #takeNewRuns} has the runs of all commands. */
    public long getNewRunsOffset() {
        return newRunsOffset;
    }

    /** Wraps {@code reader} around a {@link RunEntry} for each run since the last call. It is valid until the next apply. */
    public ByteReader takeNewRuns(ByteReader reader) {
        reader.wrap(newRuns.getArray(), 0, newRuns.getSize());
        clearNewRuns();
        return reader;
    }

    /**
     * Returns the buffer to which the caller appends one window input of the command at {@code sourceOffset}, before each
     * {@link #endDelta}. The earlier commands of a large entry get their own runs, which leave the heap.
     */
    public ByteWriter getDeltaBuffer(long sourceOffset) {
        if (openRuns.getContent().getSize() > MAX_NEW_BYTES && sourceOffset > lastDeltaOffset) {
            completeEntry(sourceOffset - 1);
        }
        lastDeltaOffset = sourceOffset;
        return openRuns.getContent();
    }

    /** Queues the input that has just been written, whose key has this {@link ClusterLayout#hashKey}. */
    public void endDelta(DeltaType type, long keyHash, long sourceOffset) {
        int destination = ClusterLayout.findPartition(keyHash, trimmedSequences.length);
        openRuns.endDelta(destination, type, KeyFingerprints.fromKeyHash(keyHash), sourceOffset);
    }

    /** Queues a {@link DeltaType#BACKFILL} for every partition. */
    public void broadcastDelta(long sourceOffset, ByteWriter input) {
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            addUnkeyedDelta(destination, input.getArray(), 0, input.getSize(), sourceOffset);
        }
    }

    /** Queues a {@link DeltaType#TOMBSTONE} for every other partition. */
    public void broadcastTombstone(long sourceOffset, Tombstone tombstone) {
        byte[] encoded = tombstone.write(new ByteWriter()).toByteArray();
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            if (destination != partition) {
                getDeltaBuffer(sourceOffset).writeSizedBytes(encoded);
                openRuns.endDelta(destination, DeltaType.TOMBSTONE, KeyFingerprints.ANY_KEY, sourceOffset);
            }
        }
    }

    /** Queues a {@link DeltaType#TIMELINE_START} for every partition, whose reads then wait until it has compared it. */
    public void announceTimeline(long sourceOffset) {
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            openRuns.endDelta(destination, DeltaType.TIMELINE_START, KeyFingerprints.ANY_KEY, sourceOffset);
        }
    }

    /** Numbers and queues the deltas of the entry that ends at {@code offset}. Only {@link #listLastSequences} counts them before. */
    public void completeEntry(long offset) {
        completedOffset = offset;
        int start = newRuns.getSize();
        openRuns.closeRuns(hasChecksums, newRuns);
        log.addEntries(newRuns.getArray(), start, newRuns.getSize() - start);
        if (newRuns.getSize() > MAX_NEW_BYTES) {
            clearNewRuns();
        }
        limitLog();
    }

    /** Returns null unless the first untrimmed delta after {@code afterSequence} is in a spilled block. */
    public @Nullable BlockSearch createBlockSearch(int destination, long afterSequence) {
        return backlogs.createSearch(destination, Math.max(afterSequence, trimmedSequences[destination]));
    }

    /** Writes a batch of the untrimmed runs in memory that end after {@code afterSequence}, and returns its last number. */
    public long writeBatch(int destination, long afterSequence, int maxBytes, ByteWriter writer) {
        long sequence = Math.max(afterSequence, trimmedSequences[destination]);
        ByteWriter entries = new ByteWriter();
        if (sequence < getLastSequence(destination) && backlogs.copyEntries(destination, sequence, maxBytes, entries)) {
            log.copyEntries(destination, sequence, maxBytes, entries);
        }
        return writeEntries(destination, sequence, new ByteReader(entries.getArray(), 0, entries.getSize()), writer);
    }

    /** Like {@link #writeBatch}, from the {@code record} that a {@link BlockSearch} has found. */
    public void writeSpilledBatch(int destination, long afterSequence, byte[] record, ByteWriter writer) {
        writeEntries(destination, afterSequence, OutboxRecord.openEntries(record), writer);
    }

    public void writeTrimCommand(long[] sequenceByDestination, ByteWriter entry) {
        int prefixOffset = CommandType.TRIM.beginCommand(entry);
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            if (sequenceByDestination[destination] > trimmedSequences[destination]) {
                entry.writeVarLong(destination).writeVarLong(sequenceByDestination[destination]);
            }
        }
        SizePrefix.endContent(entry, prefixOffset);
    }

    public void applyTrimCommand(ByteReader command) {
        while (command.hasRemaining()) {
            int destination = command.readVarInt();
            long sequence = Math.min(command.readVarLong(), getLastSequence(destination));
            trimmedSequences[destination] = Math.max(trimmedSequences[destination], sequence);
        }
        log.removeTrimmedEntries(trimmedSequences);
        backlogs.trimRuns(trimmedSequences);
    }

    /** Returns the parts of the outbox's section: its numbers, a summary of the spilled blocks, and the runs in memory. */
    public List<byte[]> encodeCheckpoint() {
        ByteWriter numbers = new ByteWriter();
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            numbers.writeVarLong(getLastSequence(destination)).writeVarLong(trimmedSequences[destination]);
        }
        backlogs.writeBlocks(numbers);
        List<byte[]> parts = new ArrayList<>();
        parts.add(numbers.writeVarLong(backlogs.getBufferBytes() + log.getSizeBytes())
                .toByteArray());
        backlogs.copyBuffers(parts);
        log.copyContent(parts);
        return parts;
    }

    /** Restores the section of a checkpoint at {@code offset}. */
    public void restoreCheckpoint(ByteReader metadata, boolean isV010Format, long offset) {
        completedOffset = offset;
        for (int destination = 0; destination < trimmedSequences.length; destination++) {
            if (isV010Format) {
                restoreV010Queue(destination, metadata);
            } else {
                openRuns.setLastSequence(destination, metadata.readCounter());
                trimmedSequences[destination] = metadata.readCounter();
            }
        }
        if (!isV010Format) {
            backlogs.restoreBlocks(metadata, trimmedSequences.length);
            backlogs.trimRuns(trimmedSequences);
            restoreEntries(metadata.readSizedBytes());
        }
        clearNewRuns();
    }

    @Override
    public void close() {
        log.close();
        backlogs.close();
    }

    static int requireDestination(int destination, int partitionCount) {
        if (destination >= partitionCount) {
            throw new MalformedDataException(
                    "the outbox has destination=%s of %s".formatted(destination, partitionCount));
        }
        return destination;
    }

    private void addUnkeyedDelta(int destination, byte[] array, int offset, int length, long sourceOffset) {
        openRuns.getContent().writeBytes(array, offset, length);
        openRuns.endDelta(destination, DeltaType.BACKFILL, KeyFingerprints.ANY_KEY, sourceOffset);
    }

    private void clearNewRuns() {
        newRuns.clear();
        newRunsOffset = completedOffset;
    }

    private void limitLog() {
        while (log.getSizeBytes() > memoryLimitBytes / 2) {
            int blockBytes = Math.min(BLOCK_BYTES, memoryLimitBytes / 2 / trimmedSequences.length);
            backlogs.takeFirstEntry(log, blockBytes, completedOffset);
            log.removeTrimmedEntries(trimmedSequences);
        }
    }

    /** The log reads its entries without checking them. */
    private void restoreEntries(byte[] entries) {
        RunEntry entry = new RunEntry();
        DeltaRun run = new DeltaRun();
        ByteReader encodedRun = new ByteReader();
        ByteReader reader = new ByteReader(entries);
        while (reader.hasRemaining()) {
            int start = reader.getOffset();
            requireDestination(entry.read(reader).getDestination(), trimmedSequences.length);
            run.read(entry.wrapRun(encodedRun));
            log.addEntries(entries, start, reader.getOffset() - start);
            limitLog();
        }
    }

    /** Release 0.1.0 stored the trimmed index and sequence number, and each delta after the increase of its offset. */
    private void restoreV010Queue(int destination, ByteReader metadata) {
        metadata.readCounter();
        trimmedSequences[destination] = metadata.readCounter();
        openRuns.setLastSequence(destination, trimmedSequences[destination]);
        long sourceOffset = 0;
        for (int remainingCount = metadata.readCount(); remainingCount > 0; remainingCount--) {
            long increase = metadata.readCounter();
            if (increase > 0) {
                completeEntry(completedOffset);
            }
            sourceOffset += increase;
            int start = metadata.getOffset();
            metadata.skipBytes(metadata.readVarInt());
            addUnkeyedDelta(destination, metadata.getArray(), start, metadata.getOffset() - start, sourceOffset);
        }
        completeEntry(completedOffset);
    }

    private long writeEntries(int destination, long afterSequence, ByteReader entries, ByteWriter writer) {
        ByteWriter runs = new ByteWriter(entries.getRemaining());
        RunEntry entry = new RunEntry();
        ByteReader run = new ByteReader();
        long previousSequence = afterSequence;
        long lastSequence = afterSequence;
        while (entries.hasRemaining()) {
            if (entry.read(entries).getLastSequence() > afterSequence) {
                if (runs.isEmpty()) {
                    previousSequence = new DeltaRun().read(entry.wrapRun(run)).previousSequence;
                }
                lastSequence = entry.getLastSequence();
                entry.wrapRun(run);
                runs.writeBytes(run.getArray(), run.getOffset(), run.getRemaining());
            }
        }
        new DeltaBatchHeader(partition, destination, previousSequence, lastSequence, schemaVersion).write(writer);
        writer.writeBytes(runs.getArray(), 0, runs.getSize());
        return lastSequence;
    }
}
