package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.FileIdentity;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveredLog.Condition;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds every partition's log from the valid groups on disk, skipping damaged ones.
 *
 * <p>Each segment starts with every partition's hard state and end position. Damage before the newest such preamble is
 * therefore judged exactly: it matters only to a partition whose entries no longer lead from its checkpoint to that
 * position. Damage after it may have hit any record, so it marks every partition as lost, unless it is a torn tail.
 */
final class WalRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalRecovery.class);
    private static final int READ_AHEAD_BYTES = 2 << 20;

    private static final class PartitionScan {
        final LogPosition checkpoint;
        final PartitionIndex index;
        final RecoveredEntries entries;
        boolean hasGap;
        boolean retainsDetachedLog;
        int lastEntrySegment;

        /** The end of the log according to its last record, even after a gap. */
        LogPosition end = LogPosition.START;

        PartitionScan(int partition, LogPosition checkpoint, AtomicLong remainingBytes, long maxOffsetBytes) {
            this.checkpoint = checkpoint;
            entries = new RecoveredEntries(checkpoint.index(), remainingBytes);
            index = new PartitionIndex(partition, checkpoint.index(), maxOffsetBytes);
        }
    }

    private final Map<Integer, PartitionScan> scans = new HashMap<>();
    private final AtomicLong remainingBytes;
    private final long maxOffsetBytes;
    private final FileWindow window = new FileWindow();
    private @Nullable GroupHeader lastGroup;
    private boolean damagedAfterPreamble;

    private boolean hasFoundDamage;

    /** Cleared for the rest of a segment by a failed read, so that one bad sector hides no intact group. */
    private boolean readsAhead;

    /** Reads a range of a segment, as {@link FileWindow#readRange} does. */
    interface RangeReader {
        ByteBuffer readRange(long offset, int length, int readAheadBytes) throws IOException;
    }

    WalRecovery(Map<Integer, LogPosition> checkpoints, long maxRecoveredBytes, long maxOffsetBytes) {
        this.maxOffsetBytes = maxOffsetBytes;
        remainingBytes = new AtomicLong(maxRecoveredBytes);
        checkpoints.forEach((partition, checkpoint) ->
                scans.put(partition, new PartitionScan(partition, checkpoint, remainingBytes, maxOffsetBytes)));
    }

    /** Applies the valid groups of {@code segment}, makes them durable, and returns whether there were any. */
    boolean scanSegment(Segment segment) throws IOException {
        return scanSegment(segment, UnaryOperator.identity());
    }

    /** {@code readerDecorator} can make reads fail. */
    boolean scanSegment(Segment segment, UnaryOperator<RangeReader> readerDecorator) throws IOException {
        long expectedOffset = 0;
        readsAhead = true;
        try (FileChannel channel = DirectFiles.openDirect(segment.path(), StandardOpenOption.READ)) {
            RangeReader reader = readerDecorator.apply(
                    (start, length, readAheadBytes) -> window.readRange(channel, start, length, readAheadBytes));
            long offset = 0;
            while (offset + GroupHeader.BYTES <= segment.sizeBytes()) {
                int groupBytes = applyGroup(reader, segment, offset);
                if (groupBytes == 0) {
                    offset += DirectFiles.BLOCK_BYTES;
                    continue;
                }
                if (offset != expectedOffset) {
                    LOGGER.warn("{} is damaged from offset {} to {}", segment.path(), expectedOffset, offset);
                    hasFoundDamage = true;
                    damagedAfterPreamble = true;
                } else if (offset == 0) {
                    damagedAfterPreamble = false;
                }
                offset += groupBytes;
                expectedOffset = offset;
            }
            channel.force(false);
        } catch (IOException failure) {
            if (!IoErrorKind.classifyFailure(failure).isDamage()) {
                throw failure;
            }
            LOGGER.warn("cannot open or sync {}: {}", segment.path(), failure.toString());
            hasFoundDamage = true;
            damagedAfterPreamble = true;
        }
        return expectedOffset > 0;
    }

    boolean hasEntries(int partition) {
        PartitionScan scan = scans.get(partition);
        return scan != null && !scan.hasGap && !scan.entries.getEntries().isEmpty();
    }

    void retainDetachedLog(int partition) {
        Objects.requireNonNull(scans.get(partition)).retainsDetachedLog = true;
    }

    boolean hasFoundDamage() {
        return hasFoundDamage;
    }

    long getLastSequence() {
        return lastGroup == null ? 0 : lastGroup.sequence();
    }

    Map<Integer, PartitionIndex> getIndexes() {
        Map<Integer, PartitionIndex> indexes = new ConcurrentHashMap<>();
        scans.forEach((partition, scan) -> indexes.put(partition, scan.index));
        return indexes;
    }

    /** Judges each partition after the last segment, and clears the marker's state of those that are lost. */
    Map<Integer, RecoveredLog> completeRecovery(MarkerFile marker) {
        boolean behindMarker = lastGroup != null && marker.isAheadOf(lastGroup.runId(), lastGroup.sequence());
        if (behindMarker) {
            LOGGER.warn("the write-ahead log is older than what this node last wrote; it will catch up from peers");
        }
        boolean allLost = lastGroup == null || behindMarker || damagedAfterPreamble;
        Map<Integer, RecoveredLog> logs = new HashMap<>();
        scans.forEach((partition, scan) -> {
            if (scan.hasGap) {
                LOGGER.warn("partition {} lacks entries after checkpoint index {}", partition, scan.checkpoint.index());
            }
            boolean isDetached = scan.hasGap && scan.retainsDetachedLog;
            if (isDetached) {
                // Entries before the gap are older than the checkpoint that was set aside.
                scan.entries.truncateAfter(0);
                scan.index.setDetachedEnd(scan.end, scan.lastEntrySegment);
            }
            Condition condition;
            if (allLost || scan.hasGap) {
                condition = Condition.LOST;
            } else if (marker.isVerified(partition)) {
                condition = Condition.VERIFIED;
            } else {
                condition = scan.index.isLost() ? Condition.LOST : Condition.UNVERIFIED;
            }
            if (condition == Condition.LOST) {
                marker.setVerified(partition, false);
            }
            scan.index.setLost(condition == Condition.LOST);
            List<LogEntry> entries =
                    scan.index.alignWithCheckpoint(scan.checkpoint) ? scan.entries.getEntries() : List.of();
            logs.put(
                    partition,
                    new RecoveredLog(
                            scan.index.getHardState(),
                            entries,
                            condition,
                            marker.getSuspensionPeerId(partition),
                            FileIdentity.UNKNOWN,
                            isDetached ? scan.end : LogPosition.START));
        });
        return logs;
    }

    /** Returns the padded size of the group at {@code offset}, or 0 if there is no valid one. */
    private int applyGroup(RangeReader reader, Segment segment, long offset) throws IOException {
        int readAheadBytes = readsAhead ? READ_AHEAD_BYTES : 0;
        GroupHeader header;
        ByteBuffer body;
        try {
            header = GroupHeader.read(reader, segment, offset, readAheadBytes);
            if (header == null) {
                return 0;
            }
            body = reader.readRange(offset + GroupHeader.BYTES, header.bodyBytes(), readAheadBytes);
        } catch (IOException exception) {
            if (!IoErrorKind.classifyFailure(exception).isDamage()) {
                throw exception;
            }
            if (readsAhead) {
                readsAhead = false;
                return applyGroup(reader, segment, offset);
            }
            LOGGER.warn("cannot read {} at offset {}: {}", segment.path(), offset, exception.toString());
            hasFoundDamage = true;
            // Unlike a torn tail, an unreadable one may hold acknowledged writes.
            damagedAfterPreamble = true;
            return 0;
        }
        if (WalRecord.computeChecksum(body, 0, header.bodyBytes()) != header.bodyChecksum()) {
            return 0;
        }
        Set<Integer> removedPartitions = new HashSet<>(offset == 0 ? scans.keySet() : Set.of());
        while (body.hasRemaining()) {
            int recordOffset = (int) offset + GroupHeader.BYTES + body.position();
            WalRecord record = WalRecord.read(body);
            if (record == null) {
                return 0;
            }
            applyRecord(record, segment.number(), recordOffset);
            removedPartitions.remove(record.partition());
        }
        // A preamble lists every partition, so it also stands for the removals in recycled segments.
        removedPartitions.forEach(this::discardScan);
        lastGroup = header;
        return header.getPaddedBytes();
    }

    private void discardScan(int partition) {
        PartitionScan scan = Objects.requireNonNull(scans.get(partition));
        scan.entries.truncateAfter(0);
        scans.put(partition, new PartitionScan(partition, scan.checkpoint, remainingBytes, maxOffsetBytes));
    }

    private void applyRecord(WalRecord record, int segmentNumber, int offset) {
        PartitionScan scan = scans.get(record.partition());
        if (scan == null) {
            return;
        }
        if (record.type() == WalRecord.REMOVAL) {
            discardScan(record.partition());
            return;
        }
        boolean applied = scan.index.applyRecord(record, segmentNumber, offset);
        boolean isEntry = record.type() == WalRecord.ENTRY;
        if (!isEntry && record.type() != WalRecord.END_POSITION) {
            return;
        }
        if (isEntry) {
            scan.lastEntrySegment = segmentNumber;
        }
        scan.hasGap = !applied;
        scan.end = new LogPosition(record.index(), record.epoch());
        if (applied) {
            scan.entries.truncateAfter(isEntry ? record.index() - 1 : record.index());
            if (isEntry) {
                scan.entries.addEntry(new LogEntry(record.index(), record.epoch(), record.payload()));
            }
        }
    }
}
