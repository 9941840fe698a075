package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.wal.SegmentManager.ReadySegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Makes groups of records durable, each with one synchronous write. Confined to the writer thread. */
final class GroupWriter implements AutoCloseable {
    private static final int INITIAL_BUFFER_BYTES = 1 << 20;
    private static final byte[] PADDING = new byte[DirectFiles.BLOCK_BYTES];

    private final SegmentManager segments;
    private final Map<Integer, PartitionIndex> indexes;
    private final MarkerFile marker;
    private final long runId = new SecureRandom().nextLong() | 1;
    private final AtomicLong syncCount = new AtomicLong();
    private final AtomicLong syncNanos = new AtomicLong();
    private final AtomicLong writtenBytes = new AtomicLong();
    private ByteBuffer buffer = DirectFiles.allocateAligned(INITIAL_BUFFER_BYTES);
    private Segment segment;
    private FileChannel channel;
    private int segmentOffset;
    private long sequence;
    private volatile LongConsumer syncListener = _ -> {};

    /** Starts a new segment. Its preamble records what recovery concluded, which also truncates a torn tail. */
    GroupWriter(SegmentManager segments, Map<Integer, PartitionIndex> indexes, MarkerFile marker, long lastSequence)
            throws IOException {
        this.segments = segments;
        this.indexes = indexes;
        this.marker = marker;
        sequence = lastSequence;
        ReadySegment first = segments.prepareSegment();
        segment = first.segment();
        channel = first.channel();
        marker.announceRun(runId);
        writeGroup(new ArrayList<>());
        marker.confirmRun(runId);
    }

    /** Returns once {@code records} are durable, indexed and covered by the marker. May add to the list. */
    void writeGroup(List<WalRecord> records) throws IOException {
        if (segmentOffset > 0
                && ((long) segmentOffset + computeGroupBytes(records) > segment.sizeBytes()
                        || segments.isSwitchDue(segment.number()))) {
            switchSegment();
        }
        if (segmentOffset == 0) {
            List<WalRecord> preamble = new ArrayList<>();
            indexes.values().forEach(index -> index.addPreamble(preamble));
            records.addAll(0, preamble);
        }
        int groupBytes = encodeGroup(records);
        int endOffset = Math.addExact(segmentOffset, groupBytes);
        long startNanos = MonotonicClock.nanoTime();
        DirectFiles.writeFully(channel, buffer, segmentOffset);
        long durationNanos = MonotonicClock.nanoTime() - startNanos;
        syncNanos.addAndGet(durationNanos);
        syncListener.accept(durationNanos);
        syncCount.incrementAndGet();
        writtenBytes.addAndGet(groupBytes);
        marker.setDurableSequence(sequence);
        if (segmentOffset == 0 || endOffset > segment.sizeBytes()) {
            segment = segment.growTo(endOffset);
            segments.publishSegment(segment);
        }
        indexRecords(records);
        segmentOffset = endOffset;
    }

    /** Returns whether a purge waits for a write, which may have no records. */
    boolean isSwitchDue() {
        return segments.isSwitchDue(segment.number());
    }

    void setSyncListener(LongConsumer listener) {
        syncListener = listener;
    }

    long getSyncCount() {
        return syncCount.get();
    }

    long getSyncNanos() {
        return syncNanos.get();
    }

    long getWrittenBytes() {
        return writtenBytes.get();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    // If no segment is ready, the current one grows: such writes are slower, but none waits for zero-filling.
    private void switchSegment() throws IOException {
        ReadySegment next = segments.takeReadySegment();
        if (next != null) {
            channel.close();
            segment = next.segment();
            channel = next.channel();
            segmentOffset = 0;
        }
    }

    private int encodeGroup(List<WalRecord> records) {
        int groupBytes = computeGroupBytes(records);
        if (groupBytes > buffer.capacity()) {
            buffer = DirectFiles.allocateAligned(groupBytes + groupBytes / 2);
        }
        buffer.clear().position(GroupHeader.BYTES);
        for (WalRecord record : records) {
            record.write(buffer);
        }
        int bodyBytes = buffer.position() - GroupHeader.BYTES;
        buffer.put(PADDING, 0, groupBytes - buffer.position());
        int bodyChecksum = WalRecord.computeChecksum(buffer, GroupHeader.BYTES, bodyBytes);
        new GroupHeader(segment.salt(), runId, ++sequence, bodyBytes, bodyChecksum).write(buffer);
        buffer.position(0).limit(groupBytes);
        return groupBytes;
    }

    private void indexRecords(List<WalRecord> records) {
        int offset = segmentOffset + GroupHeader.BYTES;
        for (WalRecord record : records) {
            PartitionIndex index = Objects.requireNonNull(indexes.get(record.partition()));
            if (record.type() == WalRecord.REMOVAL) {
                indexes.remove(record.partition());
            } else if (!index.applyRecord(record, segment.number(), offset)) {
                throw new IllegalStateException("index=%s does not continue the log of partition=%s"
                        .formatted(record.index(), record.partition()));
            }
            offset += record.getStoredBytes();
        }
    }

    private static int computeGroupBytes(List<WalRecord> records) {
        int groupBytes = GroupHeader.BYTES;
        for (WalRecord record : records) {
            groupBytes = Math.addExact(groupBytes, record.getStoredBytes());
        }
        return DirectFiles.roundUpToBlock(groupBytes);
    }
}
