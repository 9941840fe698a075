package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The deltas that this partition has produced for secondary keys, numbered from 1 for each destination. Those of one
 * log entry form a {@link DeltaRun} per destination. Beyond a limit in memory the oldest runs of the longest queue
 * become {@linkplain OutboxRecord records}, which the next checkpoint writes once ({@code journal/delta-streams.md}).
 */
public final class Outbox implements AutoCloseable {
    /** Several times what a partition collects between two trims at the peak rate. */
    public static final int DEFAULT_MEMORY_LIMIT_BYTES = 2 << 20;

    /** The size of a spilled block, and of the batch that a destination fetches. */
    public static final int BLOCK_BYTES = 32 * 1024;

    private static final int MAX_FREE_RUNS = 64;

    /** The deltas of the entry being applied for one destination. */
    private static final class OpenRun {
        final ByteWriter deltas = new ByteWriter();
        final ByteWriter fingerprints = new ByteWriter();
        DeltaType type = DeltaType.EVENT;
        int destination;
        long sourceOffset;
    }

    private final int partition;
    private final DeltaQueue[] queues;
    private final BiConsumer<byte[], ByteWriter> recordSink;
    private final NewRuns newRuns = new NewRuns();
    private final DeltaRun header = new DeltaRun();

    /** The first {@link #openRunCount} are in use. */
    private final List<OpenRun> openRuns = new ArrayList<>();

    private final @Nullable OpenRun[] openRunByDestination;
    private int openRunCount;
    private int memoryLimitBytes = DEFAULT_MEMORY_LIMIT_BYTES;
    private boolean hasLongQueue;
    private long schemaVersion;
    private long memoryBytes;
    private long spilledBytes;

    /** {@code recordSink} copies the key and the value of a spilled block. */
    public Outbox(int partition, int partitionCount, long schemaVersion, BiConsumer<byte[], ByteWriter> recordSink) {
        this.partition = partition;
        this.schemaVersion = schemaVersion;
        this.recordSink = recordSink;
        queues = new DeltaQueue[partitionCount];
        Arrays.setAll(queues, _ -> new DeltaQueue());
        openRunByDestination = new OpenRun[partitionCount];
    }

    public int getPartition() {
        return partition;
    }

    public void setSchemaVersion(long schemaVersion) {
        this.schemaVersion = schemaVersion;
    }

    /** The limit is local to a replica. One queue may use half of it. */
    public void setMemoryLimitBytes(int limitBytes) {
        memoryLimitBytes = limitBytes;
    }

    public long getLastSequence(int destination) {
        return queues[destination].lastSequence;
    }

    public long getTrimmedSequence(int destination) {
        return queues[destination].trimmedSequence;
    }

    /** Returns the encoded size of the deltas that have not been trimmed, in memory and spilled. */
    public long getSizeBytes() {
        return memoryBytes + spilledBytes;
    }

    public long getSpilledBytes() {
        return spilledBytes;
    }

    public List<Integer> listSpilledDestinations() {
        return IntStream.range(0, queues.length)
                .filter(destination -> queues[destination].getSpilledBytes() > 0)
                .boxed()
                .toList();
    }

    /** Returns {@code RecordExpiry#trimmedOutboxOffset} for the state at {@code offset}. */
    public long getTrimmedOffset(long offset) {
        long trimmedOffset = offset;
        for (DeltaQueue queue : queues) {
            if (queue.spilled != null) {
                trimmedOffset = Math.min(trimmedOffset, queue.spilled.getTrimmedOffset());
            }
        }
        return trimmedOffset;
    }

    public NewRuns getNewRuns() {
        return newRuns;
    }

    /** Queues the window input in a range of {@code array} for the partition of the encoded key in another range. */
    public void addDelta(
            DeltaType type, byte[] array, int keyOffset, int keyLength, int offset, int length, long sourceOffset) {
        long keyHash = ClusterLayout.hashKey(array, keyOffset, keyLength);
        int destination = ClusterLayout.findPartition(keyHash, queues.length);
        beginDelta(destination, type, KeyFingerprints.fromKeyHash(keyHash), sourceOffset)
                .writeBytes(array, offset, length);
    }

    /** Queues a {@link DeltaType#BACKFILL} for every partition. */
    public void broadcastDelta(long sourceOffset, ByteWriter input) {
        for (int destination = 0; destination < queues.length; destination++) {
            beginDelta(destination, DeltaType.BACKFILL, KeyFingerprints.ANY_KEY, sourceOffset)
                    .writeBytes(input.getArray(), 0, input.getSize());
        }
    }

    /** Numbers and queues the deltas of the entry that ends at {@code offset}. No getter shows them before. */
    public void completeEntry(long offset) {
        for (int index = 0; index < openRunCount; index++) {
            OpenRun run = openRuns.get(index);
            closeRun(run);
            openRunByDestination[run.destination] = null;
        }
        openRunCount = 0;
        if (openRuns.size() > MAX_FREE_RUNS) {
            openRuns.subList(MAX_FREE_RUNS, openRuns.size()).clear();
        }
        newRuns.completeEntry(offset);
        while (hasLongQueue || memoryBytes > memoryLimitBytes) {
            spillLongestQueue(offset);
        }
    }

    /** Returns null unless the first untrimmed delta after {@code afterSequence} is in a spilled block. */
    public @Nullable BlockSearch createBlockSearch(int destination, long afterSequence) {
        DeltaQueue queue = queues[destination];
        long sequence = Math.max(afterSequence, queue.trimmedSequence);
        return queue.spilled == null || sequence >= queue.spilled.getLastSequence()
                ? null
                : queue.spilled.createSearch(destination, sequence);
    }

    /** Writes a batch of the runs in memory that end after {@code afterSequence}, and returns its last sequence number. */
    public long writeBatch(int destination, long afterSequence, int maxBytes, ByteWriter writer) {
        ByteWriter entries = new ByteWriter();
        queues[destination].copyEntries(afterSequence, maxBytes, entries);
        return writeEntries(
                destination, afterSequence, new ByteReader(entries.getArray(), 0, entries.getSize()), writer);
    }

    /** Like {@link #writeBatch}, from the {@code record} that a {@link BlockSearch} has found. */
    public void writeSpilledBatch(int destination, long afterSequence, byte[] record, ByteWriter writer) {
        writeEntries(destination, afterSequence, OutboxRecord.openEntries(record), writer);
    }

    public void writeTrimCommand(long[] sequenceByDestination, ByteWriter entry) {
        int prefixOffset = CommandType.TRIM.beginCommand(entry);
        for (int destination = 0; destination < queues.length; destination++) {
            if (sequenceByDestination[destination] > queues[destination].trimmedSequence) {
                entry.writeVarLong(destination).writeVarLong(sequenceByDestination[destination]);
            }
        }
        SizePrefix.endContent(entry, prefixOffset);
    }

    public void applyTrimCommand(ByteReader command) {
        while (command.hasRemaining()) {
            DeltaQueue queue = queues[command.readVarInt()];
            countBytes(queue, -1);
            queue.trimDeltas(command.readVarLong(), memoryLimitBytes / queues.length);
            countBytes(queue, 1);
        }
    }

    /** Returns the parts of the outbox's section. They hold the runs in memory, and only a summary of the others. */
    public List<byte[]> encodeCheckpoint() {
        List<byte[]> parts = new ArrayList<>();
        ByteWriter part = new ByteWriter(BLOCK_BYTES);
        for (DeltaQueue queue : queues) {
            queue.writeCheckpoint(part);
            // Small arrays stay off the collector's slow path for large objects.
            if (part.getSize() >= BLOCK_BYTES) {
                parts.add(part.toByteArray());
                part.clear();
            }
        }
        parts.add(part.toByteArray());
        return parts;
    }

    /** Restores the section of a checkpoint at {@code offset}. */
    public void restoreCheckpoint(ByteReader metadata, boolean isReleased, long offset) {
        for (int destination = 0; destination < queues.length; destination++) {
            if (isReleased) {
                restoreReleasedQueue(destination, metadata, offset);
            } else {
                queues[destination].restoreCheckpoint(metadata);
                countBytes(queues[destination], 1);
            }
        }
        newRuns.completeEntry(offset);
        newRuns.clear();
    }

    @Override
    public void close() {
        Arrays.stream(queues).forEach(DeltaQueue::close);
    }

    /** Release 0.1.0 stored the trimmed index and sequence number, and each delta after the increase of its offset. */
    private void restoreReleasedQueue(int destination, ByteReader metadata, long offset) {
        DeltaQueue queue = queues[destination];
        queue.lastIndex = metadata.readCounter();
        queue.trimmedSequence = metadata.readCounter();
        queue.lastSequence = queue.trimmedSequence;
        long sourceOffset = 0;
        for (int remainingCount = metadata.readCount(); remainingCount > 0; remainingCount--) {
            long increase = metadata.readCounter();
            if (increase > 0) {
                completeEntry(offset);
            }
            sourceOffset += increase;
            int start = metadata.getOffset();
            metadata.skipBytes(metadata.readVarInt());
            beginDelta(destination, DeltaType.BACKFILL, KeyFingerprints.ANY_KEY, sourceOffset)
                    .writeBytes(metadata.getArray(), start, metadata.getOffset() - start);
        }
        completeEntry(offset);
    }

    /** Returns the buffer to which the caller appends one delta. */
    private ByteWriter beginDelta(int destination, DeltaType type, char keyFingerprint, long sourceOffset) {
        OpenRun run = openRunByDestination[destination];
        if (run == null) {
            if (openRunCount == openRuns.size()) {
                openRuns.add(new OpenRun());
            }
            run = openRuns.get(openRunCount++);
            run.destination = destination;
            openRunByDestination[destination] = run;
        } else if (run.type != type) {
            closeRun(run);
        }
        run.type = type;
        run.sourceOffset = sourceOffset;
        KeyFingerprints.writeFingerprint(keyFingerprint, run.fingerprints);
        return run.deltas;
    }

    private void closeRun(OpenRun run) {
        DeltaQueue queue = queues[run.destination];
        header.source = partition;
        header.type = run.type;
        header.deltaCount = run.fingerprints.getSize() / Character.BYTES;
        header.sourceOffset = run.sourceOffset;
        queue.assignSequences(header);
        memoryBytes -= queue.getMemoryBytes();
        newRuns.addRun(run.destination, header, run.deltas, run.fingerprints, queue);
        memoryBytes += queue.getMemoryBytes();
        hasLongQueue |= queue.getMemoryBytes() > memoryLimitBytes / 2;
        run.deltas.clear();
        run.fingerprints.clear();
    }

    private void spillLongestQueue(long offset) {
        int destination = 0;
        for (int other = 1; other < queues.length; other++) {
            destination = queues[other].getMemoryBytes() > queues[destination].getMemoryBytes() ? other : destination;
        }
        DeltaQueue queue = queues[destination];
        hasLongQueue = queue.getMemoryBytes() > memoryLimitBytes / 2;
        if (hasLongQueue || memoryBytes > memoryLimitBytes) {
            countBytes(queue, -1);
            ByteWriter value = OutboxRecord.writeHeader(offset, new ByteWriter());
            long lastSequence = queue.copyEntries(0, BLOCK_BYTES, value);
            queue.removeEntries(lastSequence, memoryLimitBytes / queues.length);
            SpilledBlocks spilled = Objects.requireNonNullElseGet(queue.spilled, SpilledBlocks::new);
            queue.spilled = spilled;
            long blockNumber = spilled.addBlock(lastSequence, offset, value.getSize());
            recordSink.accept(OutboxRecord.createKey(destination, blockNumber), value);
            countBytes(queue, 1);
        }
    }

    private void countBytes(DeltaQueue queue, int sign) {
        memoryBytes += (long) sign * queue.getMemoryBytes();
        spilledBytes += sign * queue.getSpilledBytes();
    }

    private long writeEntries(int destination, long afterSequence, ByteReader entries, ByteWriter writer) {
        ByteWriter runs = new ByteWriter(entries.getRemaining());
        ByteReader encodedRun = new ByteReader();
        long previousSequence = Math.max(afterSequence, queues[destination].trimmedSequence);
        long lastSequence = previousSequence;
        while (entries.hasRemaining()) {
            int start = RunBuffer.readEntry(entries, encodedRun).getOffset();
            if (header.read(encodedRun).lastSequence > afterSequence) {
                previousSequence = runs.isEmpty() ? header.previousSequence : previousSequence;
                lastSequence = header.lastSequence;
                runs.writeBytes(entries.getArray(), start, encodedRun.getOffset() - start);
            }
        }
        new DeltaBatchHeader(partition, destination, previousSequence, lastSequence, schemaVersion).write(writer);
        writer.writeBytes(runs.getArray(), 0, runs.getSize());
        return lastSequence;
    }
}
