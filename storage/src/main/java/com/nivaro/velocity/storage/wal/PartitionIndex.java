package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one partition's log: its hard state, the segment of each stored entry, and the offsets of the newest. The
 * writer and recovery both build it by applying records. Thread-safe.
 */
final class PartitionIndex {
    static final int NO_SEGMENT = Integer.MAX_VALUE;

    /** Where the record of an entry is stored. */
    record Location(int segmentNumber, int offset, int length) {}

    /** The entries up to {@code lastIndex} that are in one segment, at unknown offsets. */
    record UnlocatedRange(int segmentNumber, long lastIndex) {}

    private final int partition;
    private final EpochHistory epochs = new EpochHistory();
    private final EntrySegments segments = new EntrySegments();
    private final EntryOffsets offsets;
    private long firstIndex = 1;
    private byte[] hardState = {};
    private boolean lost = true;
    private long checkpointIndex;
    private long peerNeededIndex;

    /** See {@code RecoveredLog#detachedEnd}. It is set until an entry or a checkpoint replaces that log. */
    private @Nullable LogPosition detachedEnd;

    /** The detached log pins the segments up to this one. */
    private int lastDetachedSegment;

    /** {@code maxOffsetBytes} limits the memory of the entries' offsets. */
    PartitionIndex(int partition, long checkpointIndex, long maxOffsetBytes) {
        offsets = new EntryOffsets(maxOffsetBytes);
        this.partition = partition;
        this.checkpointIndex = checkpointIndex;
    }

    int getPartition() {
        return partition;
    }

    /** Returns false, and changes nothing, if the record continues neither the stored log nor the checkpoint. */
    synchronized boolean applyRecord(WalRecord record, int segmentNumber, int offset) {
        switch (record.type()) {
            case WalRecord.ENTRY -> {
                if (!moveEnd(record.index() - 1, record.previousEpoch())) {
                    return false;
                }
                segments.putEntry(record.index(), segmentNumber);
                offsets.putEntry(firstIndex, record.index(), offset, record.getStoredBytes());
                epochs.appendEpoch(record.epoch());
            }
            case WalRecord.END_POSITION -> {
                return moveEnd(record.index(), record.epoch())
                        || (detachedEnd != null && detachedEnd.index() == record.index());
            }
            case WalRecord.HARD_STATE -> {
                hardState = record.payload();
                lost = false;
            }
            case WalRecord.LOST -> lost = true;
            default ->
                throw new IllegalStateException(
                        "the write-ahead log has a record of unknown type %s".formatted(record.type()));
        }
        return true;
    }

    /** Discards every entry, and returns false, if the log ends before {@code checkpoint} or conflicts with it. */
    synchronized boolean alignWithCheckpoint(LogPosition checkpoint) {
        boolean aligned = epochs.contains(checkpoint.index(), checkpoint.epoch());
        if (!aligned) {
            moveEnd(checkpoint.index(), checkpoint.epoch());
        }
        return aligned;
    }

    /** Adds the records that start a segment, which make every earlier record except the entries redundant. */
    synchronized void addPreamble(List<WalRecord> records) {
        LogPosition end =
                detachedEnd == null ? new LogPosition(epochs.getLastIndex(), epochs.getLastEpoch()) : detachedEnd;
        records.add(WalRecord.createEndPosition(partition, end.index(), end.epoch()));
        records.add(WalRecord.createHardState(partition, hardState));
        if (lost) {
            records.add(WalRecord.createLossFlag(partition));
        }
    }

    /** Returns no location if the entry {@code fromIndex} is not stored, or if it has a {@link #findUnlocatedRange}. */
    synchronized List<Location> findLocations(long fromIndex, int maxPayloadBytes) {
        List<Location> found = new ArrayList<>();
        long payloadBytes = 0;
        for (long index = fromIndex; isStored(index) && offsets.hasEntry(index); index++) {
            payloadBytes += offsets.getLength(index) - WalRecord.HEADER_BYTES;
            if (payloadBytes > maxPayloadBytes && !found.isEmpty()) {
                break;
            }
            found.add(new Location(segments.getSegment(index), offsets.getOffset(index), offsets.getLength(index)));
        }
        return found;
    }

    /** Returns the entries from {@code fromIndex} to the end of its segment, or null unless it is stored without an offset. */
    synchronized @Nullable UnlocatedRange findUnlocatedRange(long fromIndex) {
        return !isStored(fromIndex) || offsets.hasEntry(fromIndex)
                ? null
                : new UnlocatedRange(
                        segments.getSegment(fromIndex),
                        Math.min(epochs.getLastIndex(), segments.findNextSegmentIndex(fromIndex) - 1));
    }

    /** Returns whether {@code record}, which is of this partition, is an entry that no other has replaced. */
    synchronized boolean hasEntry(WalRecord record) {
        return record.type() == WalRecord.ENTRY && epochs.contains(record.index(), record.epoch());
    }

    synchronized void releaseEntries(long newCheckpointIndex, long newPeerNeededIndex) {
        checkpointIndex = Math.max(checkpointIndex, newCheckpointIndex);
        peerNeededIndex = newPeerNeededIndex;
    }

    /** Returns the oldest segment that recovery needs, or {@link #NO_SEGMENT}. */
    synchronized int findUncheckpointedSegment() {
        return detachedEnd == null ? findSegment(checkpointIndex + 1) : 0;
    }

    /** Returns the oldest segment that a peer needs, or {@link #NO_SEGMENT}. */
    synchronized int findPeerNeededSegment() {
        return findSegment(peerNeededIndex);
    }

    /** Returns whether recovery needs an entry of that segment. */
    synchronized boolean needsSegment(int segmentNumber) {
        if (detachedEnd != null) {
            return segmentNumber <= lastDetachedSegment;
        }
        long lowIndex = checkpointIndex + 1;
        long highIndex = epochs.getLastIndex();
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex) >>> 1;
            if (findSegment(middleIndex) < segmentNumber) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return findSegment(lowIndex) == segmentNumber;
    }

    /** Forgets the entries of those segments that the checkpoint covers. */
    synchronized void dropSegmentsBefore(int segmentNumber) {
        while (firstIndex <= checkpointIndex && findSegment(firstIndex) < segmentNumber) {
            long lastDroppedIndex = Math.min(checkpointIndex, epochs.getLastIndex());
            firstIndex = Math.min(segments.findNextSegmentIndex(firstIndex), lastDroppedIndex + 1);
        }
        segments.dropEntriesBefore(firstIndex);
    }

    synchronized EpochHistory copyEpochs() {
        return epochs.copy();
    }

    synchronized byte[] getHardState() {
        return hardState;
    }

    synchronized boolean isLost() {
        return lost;
    }

    synchronized void setLost(boolean isLost) {
        lost = isLost;
    }

    /** Empties the log. {@code lastSegmentNumber} is the newest segment that has an entry of the detached one. */
    synchronized void setDetachedEnd(LogPosition end, int lastSegmentNumber) {
        moveEnd(0, 0);
        detachedEnd = end;
        lastDetachedSegment = lastSegmentNumber;
    }

    private int findSegment(long fromIndex) {
        long index = Math.max(fromIndex, firstIndex);
        return index > epochs.getLastIndex() ? NO_SEGMENT : segments.getSegment(index);
    }

    private boolean isStored(long index) {
        return index >= firstIndex && index <= epochs.getLastIndex();
    }

    // Logs that agree on the epoch at one index agree on everything before it, so a match holds across lost records.
    private boolean moveEnd(long index, long epoch) {
        if (epochs.contains(index, epoch)) {
            epochs.truncateAfter(index);
            firstIndex = Math.min(firstIndex, index + 1);
        } else if (index <= checkpointIndex) {
            epochs.restartAt(index, epoch);
            firstIndex = index + 1;
        } else {
            return false;
        }
        detachedEnd = null;
        return true;
    }
}
