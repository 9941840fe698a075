package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The files of one replica. No method blocks, and callbacks run later on the shard's thread. Work that has
 * failed may be repeated.
 */
public interface PartitionStorage {
    LogStorage getLog();

    /** Returns false only for the keys that no completed checkpoint holds. It consults a filter in memory. */
    boolean[] queryRecordFilter(List<byte[]> keys);

    /** Reads checkpointed records. The result has the value of each key, or null, in the order of {@code keys}. It is null after a failure. */
    void readRecords(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback);

    /** As {@link #readRecords}, but may wait a few milliseconds to share the cost of its reads with other calls. */
    default void readRecordsDeferred(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback) {
        readRecords(keys, callback);
    }

    /** Runs {@code scan} over the checkpointed records, off the shard's thread, and reports whether it succeeded. */
    void scanRecords(RecordScan scan, Consumer<Boolean> callback);

    /** Runs {@code query} off the shard's thread, apart from lookups and backfills, and reports whether it succeeded. */
    void queryHistory(StoredHistory.Query query, Consumer<Boolean> callback);

    /** Installs {@code cut} durably, and reports whether it succeeded. */
    void writeCheckpoint(RecoveryPoint point, CheckpointCut cut, Consumer<Boolean> callback);

    /**
     * Replaces this replica's checkpoint, durably, as {@code request} describes. On
     * failure the callback gets null and the old checkpoint is intact.
     */
    void fetchCheckpoint(FetchRequest request, Consumer<@Nullable RestoredCheckpoint> callback);

    /** Returns the lowest log index of a checkpoint that a peer wants to copy, or 0. */
    default long getRequestedCheckpointIndex() {
        return 0;
    }

    /** Returns the offset up to which erased keys have left this replica's files. */
    default long getPurgedOffset() {
        return Long.MAX_VALUE;
    }

    /** Returns the log time from which the removal of erased keys needs a snapshot of the windows, or 0. */
    default long computePurgeWindowTime() {
        return 0;
    }

    /** See {@code RaftHost#saveReplica}. It must not run at the same time as {@link #fetchCheckpoint}. */
    void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback);

    /** Returns whether damage has been found in the checkpoint, until {@link #fetchCheckpoint} replaces it. */
    boolean hasDamage();

    /** Returns the flags that were stored when the replica was opened. */
    Set<ReplicaFlag> getRecoveredFlags();

    /**
     * Replaces the stored flags durably, and reports whether it succeeded. {@link #fetchCheckpoint} adds {@link
     * ReplicaFlag#COPIED} before it replaces the checkpoint, and must not run at the same time.
     */
    void writeFlags(Set<ReplicaFlag> flags, Consumer<Boolean> callback);

    /** Describes records that are lost beyond repair, until {@link #confirmRecordLoss}. */
    default @Nullable String findRecordLoss() {
        return null;
    }

    /** Tells that the partition has applied the report of a {@link #findRecordLoss}. */
    default void confirmRecordLoss(String finding) {}

    /** Describes work on the files that has failed, until the same kind of work succeeds. */
    default @Nullable String findFailure() {
        return null;
    }

    /** Returns null if the files are not on a real disk, and so cannot be backed up. */
    default @Nullable BackupStorage findBackupStorage() {
        return null;
    }
}
