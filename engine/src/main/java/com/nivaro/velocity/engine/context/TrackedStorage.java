package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.engine.host.BackupStorage;
import com.nivaro.velocity.engine.host.FetchRequest;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts the background work on a replica's checkpoint, whose files and memory must outlive that work. */
public final class TrackedStorage implements PartitionStorage {
    private final PartitionStorage storage;
    private final Runnable completionListener;
    private int runningCount;

    public TrackedStorage(PartitionStorage storage, Runnable completionListener) {
        this.completionListener = completionListener;
        this.storage = storage;
    }

    public boolean isIdle() {
        return runningCount == 0;
    }

    @Override
    public LogStorage getLog() {
        return storage.getLog();
    }

    @Override
    public Set<ReplicaFlag> getRecoveredFlags() {
        return storage.getRecoveredFlags();
    }

    @Override
    public void writeFlags(Set<ReplicaFlag> flags, Consumer<Boolean> callback) {
        storage.writeFlags(flags, trackWork(callback));
    }

    @Override
    public boolean hasDamage() {
        return storage.hasDamage();
    }

    @Override
    public @Nullable String findRecordLoss() {
        return storage.findRecordLoss();
    }

    @Override
    public void confirmRecordLoss(String finding) {
        storage.confirmRecordLoss(finding);
    }

    @Override
    public @Nullable String findFailure() {
        return storage.findFailure();
    }

    @Override
    public boolean[] queryRecordFilter(List<byte[]> keys) {
        return storage.queryRecordFilter(keys);
    }

    @Override
    public void readRecords(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback) {
        storage.readRecords(keys, trackWork(callback));
    }

    @Override
    public void readRecordsDeferred(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback) {
        storage.readRecordsDeferred(keys, trackWork(callback));
    }

    @Override
    public void scanRecords(RecordScan scan, Consumer<Boolean> callback) {
        storage.scanRecords(scan, trackWork(callback));
    }

    @Override
    public void queryHistory(StoredHistory.Query query, Consumer<Boolean> callback) {
        storage.queryHistory(query, trackWork(callback));
    }

    @Override
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut, Consumer<Boolean> callback) {
        storage.writeCheckpoint(point, cut, trackWork(callback));
    }

    @Override
    public void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback) {
        storage.saveReplica(firstIndex, end, trackWork(callback));
    }

    @Override
    public void fetchCheckpoint(FetchRequest request, Consumer<@Nullable RestoredCheckpoint> callback) {
        storage.fetchCheckpoint(request, trackWork(callback));
    }

    @Override
    public long getPurgedOffset() {
        return storage.getPurgedOffset();
    }

    @Override
    public long computePurgeWindowTime() {
        return storage.computePurgeWindowTime();
    }

    @Override
    public long getRequestedCheckpointIndex() {
        return storage.getRequestedCheckpointIndex();
    }

    @Override
    public @Nullable BackupStorage findBackupStorage() {
        BackupStorage backupStorage = storage.findBackupStorage();
        if (backupStorage == null) {
            return null;
        }
        return new BackupStorage() {
            @Override
            public void retainCheckpoint(BackupTicket ticket, long minimumIndex, LongConsumer callback) {
                backupStorage.retainCheckpoint(
                        ticket, minimumIndex, TrackedStorage.this.<Long>trackWork(callback::accept)::accept);
            }

            @Override
            public void storeEntries(BackupTicket ticket, List<byte[]> chunks, LongConsumer callback) {
                backupStorage.storeEntries(
                        ticket, chunks, TrackedStorage.this.<Long>trackWork(callback::accept)::accept);
            }
        };
    }

    private <T extends @Nullable Object> Consumer<T> trackWork(Consumer<T> callback) {
        runningCount++;
        return result -> {
            runningCount--;
            completionListener.run();
            callback.accept(result);
        };
    }
}
