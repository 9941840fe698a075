package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.raft.log.ConfigurationEntries;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.quorum.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What is durable of one replica. */
final class PartitionFiles {
    final CheckpointStore store;

    /** Whether writes may be missing. It holds until the replica has recorded that in its hard state. */
    boolean isDamaged = true;

    /** Whether a scrub has found damage, so that no peer can copy the checkpoint. Local reads still succeed. */
    boolean hasDamagedCheckpoint;

    /** Whether the checkpoint has damage that a start finds. */
    boolean isCheckpointUnloadable;

    /** The minimum index of the last request for a copy. As on a node, an older checkpoint is then renewed. */
    long requestedCheckpointIndex;

    Set<ReplicaFlag> flags = Set.of();

    private final List<LogEntry> entries = new ArrayList<>();
    private long firstIndex = 1;
    private byte[] hardState = new byte[0];

    PartitionFiles(CheckpointStore store) {
        this.store = store;
    }

    PartitionFiles copy() {
        PartitionFiles copy = new PartitionFiles(store.copy());
        copy.isDamaged = isDamaged;
        copy.flags = flags;
        copy.entries.addAll(entries);
        copy.firstIndex = firstIndex;
        copy.hardState = hardState;
        return copy;
    }

    void saveHardState(byte[] bytes) {
        hardState = bytes;
        isDamaged = false;
    }

    void appendEntry(LogEntry entry) {
        if (entry.index() > getEndIndex()) {
            throw new IllegalStateException(
                    "entry index=%s leaves a gap after index=%s".formatted(entry.index(), getEndIndex() - 1));
        }
        firstIndex = Math.min(firstIndex, entry.index());
        entries.subList((int) (entry.index() - firstIndex), entries.size()).clear();
        entries.add(entry);
    }

    void resetLog(long index) {
        entries.clear();
        firstIndex = index + 1;
    }

    void deleteEntriesThrough(long index) {
        int count = Math.clamp(index + 1 - firstIndex, 0, entries.size());
        entries.subList(0, count).clear();
        firstIndex += count;
    }

    List<LogEntry> readEntries(long index, long maxBytes) {
        List<LogEntry> result = new ArrayList<>();
        long byteCount = 0;
        for (long next = index; next >= firstIndex && next < getEndIndex(); next++) {
            LogEntry entry = entries.get((int) (next - firstIndex));
            byteCount += entry.payload().length;
            if (byteCount > maxBytes && next > index) {
                break;
            }
            result.add(entry);
        }
        return result;
    }

    RecoveredLog recoverLog(boolean isMarkedVerified, int suspensionPeerId) {
        RecoveredLog.Condition condition =
                isMarkedVerified ? RecoveredLog.Condition.VERIFIED : RecoveredLog.Condition.UNVERIFIED;
        return new RecoveredLog(
                hardState,
                // Some entries are left on disk, as by a start that is short of memory.
                readEntries(store.getPoint().index() + 1, Long.MAX_VALUE).stream()
                        .map(entry -> entry.index() % 16 < 13 || entry.isConfiguration()
                                ? entry
                                : LogEntry.createGap(entry.index(), entry.epoch()))
                        .toList(),
                isDamaged ? RecoveredLog.Condition.LOST : condition,
                suspensionPeerId);
    }

    /** Returns the last configuration in the log or the checkpoint, unless the replica still has its first. */
    Optional<Configuration> findConfiguration() {
        return entries.reversed().stream()
                .filter(LogEntry::isConfiguration)
                .map(entry -> ConfigurationEntries.decodePayload(entry.payload()))
                .findFirst()
                .or(() -> Optional.of(store.getPoint())
                        .filter(point -> point.configuration().length > 0)
                        .map(point -> Configuration.decode(point.configuration())));
    }

    long getLastIndex() {
        return Math.max(store.getPoint().index(), getEndIndex() - 1);
    }

    private long getEndIndex() {
        return firstIndex + entries.size();
    }
}
