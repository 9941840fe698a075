package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.BackupStorage;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.LogPoint;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.server.backup.BackupServer;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a shard non-blocking access to the files of one replica. */
public final class ReplicaStorage implements PartitionStorage {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);
    private static final Duration DISK_FULL_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration PURGE_RETRY_DELAY = Duration.ofMinutes(10);

    private final StoredPartition stored;
    private final LogStorage log;
    private final StorageThreads threads;
    private final CheckpointTransfers transfers;
    private final Executor shardExecutor;
    private final BackupStorage backupStorage;

    /** The log time before which no purge starts; the maximum while one is queued or running. */
    private volatile long nextPurgeTime;

    public ReplicaStorage(
            StoredPartition stored,
            LogStorage log,
            StorageThreads threads,
            CheckpointTransfers transfers,
            BackupServer backups,
            Executor shardExecutor) {
        this.stored = stored;
        this.log = log;
        this.threads = threads;
        this.transfers = transfers;
        this.shardExecutor = shardExecutor;
        backupStorage = backups.createStorage(stored.partition(), stored.store(), shardExecutor);
    }

    @Override
    public LogStorage getLog() {
        return log;
    }

    @Override
    public boolean hasDamage() {
        return stored.store().hasDamage();
    }

    @Override
    public boolean[] queryRecordFilter(List<byte[]> keys) {
        return stored.store().queryFilter(keys);
    }

    @Override
    public void readRecords(List<byte[]> keys, Consumer<List<byte @Nullable []>> callback) {
        threads.submitTask(threads.lookupPool, () -> {
            List<byte @Nullable []> values = stored.store().readRecords(keys);
            shardExecutor.execute(() -> callback.accept(values));
        });
    }

    @Override
    public void scanRecords(RecordScan scan, Runnable callback) {
        threads.submitTask(threads.lookupPool, () -> {
            stored.store().scanRecords(scan);
            shardExecutor.execute(callback);
        });
    }

    @Override
    public void writeCheckpoint(LogPoint point, CheckpointCut cut, Runnable callback) {
        threads.submitTask(threads.checkpointPool, () -> {
            for (int attemptCount = 0; !tryWriteCheckpoint(point, cut); attemptCount++) {
                if (attemptCount == 0) {
                    LOGGER.warn("the disk is full; retrying the checkpoint of partition {}", stored.partition());
                }
                Thread.sleep(DISK_FULL_RETRY_DELAY);
            }
            startPurgeIfDue(cut.recordExpiry());
            shardExecutor.execute(callback);
        });
    }

    @Override
    public void fetchCheckpoint(int sourceNodeId, long minimumIndex, Consumer<@Nullable RestoredCheckpoint> callback) {
        threads.submitTask(threads.fetchPool, () -> {
            if (!transfers.fetchCheckpoint(stored, sourceNodeId, minimumIndex)) {
                shardExecutor.execute(() -> callback.accept(null));
                return;
            }
            threads.submitTask(threads.restorePool, () -> {
                RestoredCheckpoint restored = stored.restoreCheckpoint();
                shardExecutor.execute(() -> callback.accept(restored));
            });
        });
    }

    /** A failed purge changes nothing, and the store records damage, which leads to a rebuild. */
    private void startPurgeIfDue(RecordExpiry expiry) {
        if (expiry.logTime() < nextPurgeTime || !stored.store().isPurgeDue(expiry)) {
            return;
        }
        nextPurgeTime = Long.MAX_VALUE;
        threads.submitTask(threads.purgePool, () -> {
            try {
                stored.store().purgeRecords(expiry);
                nextPurgeTime = 0;
            } catch (IOException failure) {
                LOGGER.warn(
                        "cannot purge the expired events of partition {}: {}", stored.partition(), failure.toString());
                nextPurgeTime = expiry.logTime() + PURGE_RETRY_DELAY.toMillis();
            }
        });
    }

    @Override
    public BackupStorage findBackupStorage() {
        return backupStorage;
    }

    private boolean tryWriteCheckpoint(LogPoint point, CheckpointCut cut) throws IOException {
        try {
            stored.store().writeCheckpoint(point, cut);
            return true;
        } catch (IOException failure) {
            if (IoErrorKind.classifyFailure(failure) != IoErrorKind.NO_SPACE) {
                throw failure;
            }
            return false;
        }
    }
}
