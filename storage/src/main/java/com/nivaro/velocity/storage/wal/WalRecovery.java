package com.nivaro.velocity.storage.wal;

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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
        final List<LogEntry> entries = new ArrayList<>();
        boolean hasGap;

        PartitionScan(int partition, LogPosition checkpoint) {
            this.checkpoint = checkpoint;
            index = new PartitionIndex(partition, checkpoint.index());
        }
    }

    private final Map<Integer, PartitionScan> scans = new HashMap<>();
    private final FileWindow window = new FileWindow();
    private @Nullable GroupHeader lastGroup;
    private boolean damagedAfterPreamble;

    WalRecovery(Map<Integer, LogPosition> checkpoints) {
        checkpoints.forEach((partition, checkpoint) -> scans.put(partition, new PartitionScan(partition, checkpoint)));
    }

    /** Applies the valid groups of {@code segment}, makes them durable, and returns whether there were any. */
    boolean scanSegment(Segment segment) throws IOException {
        long expectedOffset = 0;
        try (FileChannel channel = DirectFiles.openDirect(segment.path(), StandardOpenOption.READ)) {
            long offset = 0;
            while (offset + GroupHeader.BYTES <= segment.sizeBytes()) {
                int groupBytes = applyGroup(channel, segment, offset);
                if (groupBytes == 0) {
                    offset += DirectFiles.BLOCK_BYTES;
                    continue;
                }
                if (offset != expectedOffset) {
                    LOGGER.warn("{} is damaged from offset {} to {}", segment.path(), expectedOffset, offset);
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
            damagedAfterPreamble = true;
        }
        return expectedOffset > 0;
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
            List<LogEntry> entries = scan.index.alignWithCheckpoint(scan.checkpoint) ? scan.entries : List.of();
            logs.put(
                    partition,
                    new RecoveredLog(
                            scan.index.getHardState(), entries, condition, marker.getSuspensionPeerId(partition)));
        });
        return logs;
    }

    /** Returns the padded size of the group at {@code offset}, or 0 if there is no valid one. */
    private int applyGroup(FileChannel channel, Segment segment, long offset) {
        GroupHeader header;
        ByteBuffer body;
        try {
            header = GroupHeader.read(
                    window.readRange(channel, offset, GroupHeader.BYTES, READ_AHEAD_BYTES), segment.salt());
            if (header == null
                    || header.bodyBytes() < 0
                    || offset + GroupHeader.BYTES + header.bodyBytes() > segment.sizeBytes()) {
                return 0;
            }
            body = window.readRange(channel, offset + GroupHeader.BYTES, header.bodyBytes(), READ_AHEAD_BYTES);
        } catch (IOException exception) {
            LOGGER.warn("cannot read {} at offset {}: {}", segment.path(), offset, exception.toString());
            return 0;
        }
        if (WalRecord.computeChecksum(body, 0, header.bodyBytes()) != header.bodyChecksum()) {
            return 0;
        }
        while (body.hasRemaining()) {
            int recordOffset = (int) offset + GroupHeader.BYTES + body.position();
            WalRecord record = WalRecord.read(body);
            if (record == null) {
                return 0;
            }
            applyRecord(record, segment.number(), recordOffset);
        }
        lastGroup = header;
        return DirectFiles.roundUpToBlock(GroupHeader.BYTES + header.bodyBytes());
    }

    private void applyRecord(WalRecord record, int segmentNumber, int offset) {
        PartitionScan scan = scans.get(record.partition());
        if (scan == null) {
            return;
        }
        if (record.type() == WalRecord.REMOVAL) {
            scans.put(record.partition(), new PartitionScan(record.partition(), scan.checkpoint));
            return;
        }
        boolean applied = scan.index.applyRecord(record, segmentNumber, offset);
        boolean isEntry = record.type() == WalRecord.ENTRY;
        if (!isEntry && record.type() != WalRecord.END_POSITION) {
            return;
        }
        scan.hasGap = !applied;
        if (applied) {
            long lastKeptIndex = isEntry ? record.index() - 1 : record.index();
            while (!scan.entries.isEmpty() && scan.entries.getLast().index() > lastKeptIndex) {
                scan.entries.removeLast();
            }
            if (isEntry && record.index() > scan.checkpoint.index()) {
                scan.entries.add(new LogEntry(record.index(), record.epoch(), record.payload()));
            }
        }
    }
}
