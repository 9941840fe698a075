package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The runs that an outbox's log has had no room for, because their destinations lag. They collect in a small buffer per
 * destination, which then becomes an {@link OutboxRecord}, so that each destination later reads only its own.
 */
final class Backlogs implements AutoCloseable {
    private static final class Backlog {
        final RunBuffer buffer = new RunBuffer();
        final SpilledBlocks blocks;

        Backlog(SpilledBlocks blocks) {
            this.blocks = blocks;
        }
    }

    private final BiConsumer<byte[], ByteWriter> recordSink;

    /** By destination, from its first lag on. */
    private final Map<Integer, Backlog> backlogs = new TreeMap<>();

    private final ByteWriter value = new ByteWriter();
    private long bufferBytes;
    private long spilledBytes;

    Backlogs(BiConsumer<byte[], ByteWriter> recordSink) {
        this.recordSink = recordSink;
    }

    long getBufferBytes() {
        return bufferBytes;
    }

    long getSpilledBytes() {
        return spilledBytes;
    }

    List<Integer> listSpilledDestinations() {
        return backlogs.entrySet().stream()
                .filter(entry -> entry.getValue().blocks.getSizeBytes() > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    long getTrimmedOffset() {
        return backlogs.values().stream()
                .mapToLong(backlog -> backlog.blocks.getTrimmedOffset())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Moves the first entry of {@code log} here. A buffer is spilled when it has {@code blockBytes}. */
    void takeFirstEntry(RunBuffer log, int blockBytes, long offset) {
        int destination = log.getFirstDestination();
        Backlog backlog = backlogs.computeIfAbsent(destination, _ -> new Backlog(new SpilledBlocks()));
        value.clear();
        log.takeFirstEntry(value);
        backlog.buffer.addEntries(value.getArray(), 0, value.getSize());
        bufferBytes += value.getSize();
        if (backlog.buffer.getSizeBytes() >= blockBytes) {
            spillBuffer(destination, backlog, offset);
        }
    }

    void trimRuns(long[] trimmedSequences) {
        bufferBytes = 0;
        spilledBytes = 0;
        backlogs.forEach((destination, backlog) -> {
            backlog.buffer.removeTrimmedEntries(trimmedSequences);
            backlog.buffer.shrinkBlock();
            backlog.blocks.trimBlocks(trimmedSequences[destination]);
            bufferBytes += backlog.buffer.getSizeBytes();
            spilledBytes += backlog.blocks.getSizeBytes();
        });
    }

    @Nullable
    BlockSearch createSearch(int destination, long afterSequence) {
        Backlog backlog = backlogs.get(destination);
        return backlog == null || afterSequence >= backlog.blocks.getLastSequence()
                ? null
                : backlog.blocks.createSearch(destination, afterSequence);
    }

    /** See {@link RunBuffer#copyEntries}. */
    boolean copyEntries(int destination, long afterSequence, int maxBytes, ByteWriter writer) {
        Backlog backlog = backlogs.get(destination);
        return backlog == null || backlog.buffer.copyEntries(destination, afterSequence, maxBytes, writer);
    }

    void writeBlocks(ByteWriter metadata) {
        metadata.writeVarLong(backlogs.size());
        backlogs.forEach((destination, backlog) -> backlog.blocks.write(metadata.writeVarLong(destination)));
    }

    void copyBuffers(List<byte[]> parts) {
        backlogs.values().forEach(backlog -> backlog.buffer.copyContent(parts));
    }

    void restoreBlocks(ByteReader metadata, int partitionCount) {
        for (int remainingCount = metadata.readCount(); remainingCount > 0; remainingCount--) {
            int destination = Outbox.requireDestination(metadata.readVarInt(), partitionCount);
            backlogs.put(destination, new Backlog(SpilledBlocks.read(metadata)));
        }
    }

    @Override
    public void close() {
        backlogs.values().forEach(backlog -> backlog.buffer.close());
    }

    private void spillBuffer(int destination, Backlog backlog, long offset) {
        bufferBytes -= backlog.buffer.getSizeBytes();
        value.clear();
        OutboxRecord.writeHeader(offset, value);
        long lastSequence = 0;
        while (backlog.buffer.getSizeBytes() > 0) {
            lastSequence = backlog.buffer.takeFirstEntry(value);
        }
        long blockNumber = backlog.blocks.addBlock(lastSequence, offset, value.getSize());
        recordSink.accept(OutboxRecord.createKey(destination, blockNumber), value);
        spilledBytes += value.getSize();
    }
}
