package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.BackupStorage;
import com.nivaro.velocity.engine.host.FetchRequest;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.backup.BackupServer;
import com.nivaro.velocity.storage.checkpoint.StorePurge;
import com.nivaro.velocity.storage.file.BatchReads;
import com.nivaro.velocity.storage.file.DeferredReads;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a shard non-blocking access to the files of one replica. No I/O error ends the node. */
public final class ReplicaStorage implements PartitionStorage {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);
    private static final int MAINTENANCE_RETRY_FACTOR = 20;
    private static final long RETRY_INTERVAL_MILLIS = 1_000;

    private enum Work {
        CHECKPOINT("write a checkpoint"),
        RESTORE("load a copied checkpoint"),
        SAVE("save the entries that a later timeline replaces"),
        LOOKUP("read stored records"),
        SCAN("read stored records in a scan"),
        FLAGS("store the result of a comparison of replicas"),
        MAINTENANCE("merge stored records"),
        CLEANUP("complete the removal of erased keys");

        final String description;

        Work(String description) {
            this.description = description;
        }
    }

    private interface FileQuery<T> {
        T runQuery() throws IOException;
    }

    private interface FileAction {
        void runAction() throws IOException;
    }

    private final StoredPartition stored;
    private final Set<ReplicaFlag> recoveredFlags;
    private final LogStorage log;
    private final StorePurge.LogPurge logPurge;
    private final StorageThreads threads;
    private final CheckpointTransfers transfers;
    private final GivenUpReplicas givenUp;
    private final Executor shardExecutor;
    private final BackupStorage backupStorage;
    private final Map<Work, String> failuresByWork = new ConcurrentSkipListMap<>();
    private final FetchProgress fetchProgress = new FetchProgress();
    private final AtomicBoolean isMaintaining = new AtomicBoolean();
    private final AtomicBoolean isCleaning = new AtomicBoolean();
    private final Set<Work> scheduledRetries = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean lacksDictionaries = new AtomicBoolean(true);
    private volatile long nextMaintenanceNanos = MonotonicClock.nanoTime();

    public ReplicaStorage(
            StoredPartition stored,
            LogStorage log,
            StorePurge.LogPurge logPurge,
            StorageThreads threads,
            CheckpointTransfers transfers,
            BackupServer backups,
            GivenUpReplicas givenUp,
            Executor shardExecutor) {
        this.stored = stored;
        recoveredFlags = stored.store().getFlagFiles().readFlags();
        this.log = log;
        this.logPurge = logPurge;
        this.threads = threads;
        this.transfers = transfers;
        this.givenUp = givenUp;
        this.shardExecutor = shardExecutor;
        backupStorage = backups.createStorage(stored.partition(), stored.store(), shardExecutor);
        startMaintenance();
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
    public Set<ReplicaFlag> getRecoveredFlags() {
        return recoveredFlags;
    }

    @Override
    public void writeFlags(Set<ReplicaFlag> flags, Consumer<Boolean> callback) {
        threads.lookupPool.execute(() -> {
            boolean isDurable =
                    tryRun(Work.FLAGS, () -> stored.store().getFlagFiles().writeFlags(flags));
            shardExecutor.execute(() -> callback.accept(isDurable));
        });
    }

    @Override
    public boolean[] queryRecordFilter(List<byte[]> keys) {
        return stored.store().queryFilter(keys);
    }

    @Override
    public @Nullable String findRecordLoss() {
        return stored.store().getReconciliation().getFinding();
    }

    @Override
    public void confirmRecordLoss(String finding) {
        stored.store().getReconciliation().confirmFinding(finding);
    }

    @Override
    public @Nullable String findFailure() {
        return failuresByWork.values().stream().findFirst().orElse(null);
    }

    @Override
    public void readRecords(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback) {
        RecordReads.startReads(
                keys,
                threads.lookupPool,
                this::tryReadRecords,
                values -> shardExecutor.execute(() -> callback.accept(values)));
    }

    private @Nullable List<byte @Nullable []> tryReadRecords(List<byte[]> keys) {
        List<byte @Nullable []> values =
                tryCompute(Work.LOOKUP, () -> stored.store().readRecords(keys));
        if (values == null) {
            List<byte[]> failedKeys = List.copyOf(keys);
            scheduleRetry(Work.LOOKUP, () -> tryReadRecords(failedKeys));
        }
        return values;
    }

    /** Only a success ends the reported failure, and a follower or an idle replica may get no further work of that kind. */
    private void scheduleRetry(Work work, Runnable attempt) {
        if (scheduledRetries.add(work)) {
            CompletableFuture.delayedExecutor(RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, threads.lookupPool)
                    .execute(() -> runRetry(work, attempt));
        }
    }

    private void runRetry(Work work, Runnable attempt) {
        scheduledRetries.remove(work);
        if (!stored.store().isClosed() && failuresByWork.containsKey(work)) {
            if (!hasDamage()) {
                attempt.run();
            }
            scheduleRetry(work, attempt);
        }
    }

    @Override
    public void readRecordsDeferred(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback) {
        if (keys.size() > LookupBatcher.MAX_KEY_COUNT
                || !BatchReads.isAvailable()
                || failuresByWork.containsKey(Work.LOOKUP)) {
            // Only this path reports a failure, and its end.
            readRecords(keys, callback);
            return;
        }
        threads.lookupBatcher.addQuery(new DeferredReads.Query() {
            @Override
            public void runQuery() throws IOException {
                List<byte @Nullable []> values = stored.store().readRecords(keys);
                shardExecutor.execute(() -> callback.accept(values));
            }

            @Override
            public void runFallback() {
                readRecords(keys, callback);
            }
        });
    }

    @Override
    public void scanRecords(RecordScan scan, Consumer<Boolean> callback) {
        startScan(threads.scanPool, () -> stored.store().scanRecords(scan), callback);
    }

    @Override
    public void queryHistory(StoredHistory.Query query, Consumer<Boolean> callback) {
        startScan(threads.historyPool, () -> runQuery(query), callback);
    }

    /** A query changes no state, and its retry would meet the same defect on the next replica, so none halts the node. */
    private void runQuery(StoredHistory.Query query) throws IOException {
        try {
            stored.store().queryHistory(query);
        } catch (RuntimeException defect) {
            throw new IOException(defect);
        }
    }

    private void startScan(Executor pool, FileAction scan, Consumer<Boolean> callback) {
        pool.execute(() -> {
            boolean isComplete = tryRun(Work.SCAN, scan);
            if (!isComplete) {
                // Only its caller can repeat a scan, so the failure expires. Clearing damage verifies all that it has
                // read.
                scheduleRetry(Work.SCAN, () -> failuresByWork.remove(Work.SCAN));
            }
            shardExecutor.execute(() -> callback.accept(isComplete));
        });
    }

    @Override
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut, Consumer<Boolean> callback) {
        threads.checkpointPool.execute(() -> {
            transfers.prepareCheckpoint(stored);
            boolean isDurable = tryRun(Work.CHECKPOINT, () -> stored.store().writeCheckpoint(point, cut));
            if (isDurable) {
                // The replica has continued without the copy.
                failuresByWork.remove(Work.RESTORE);
                startMaintenance();
            }
            shardExecutor.execute(() -> callback.accept(isDurable));
        });
    }

    @Override
    public void fetchCheckpoint(FetchRequest request, Consumer<@Nullable RestoredCheckpoint> callback) {
        threads.fetchPool.execute(() -> {
            if (tryFetchFiles(request)) {
                threads.restorePool.execute(() -> restoreFetchedCheckpoint(request.minimumIndex(), callback));
            } else {
                shardExecutor.execute(() -> callback.accept(null));
            }
        });
    }

    @Override
    public long getRequestedCheckpointIndex() {
        return stored.store().getTransfers().getRequestedIndex();
    }

    @Override
    public long getPurgedOffset() {
        return stored.store().getPurge().getPurgedOffset();
    }

    @Override
    public long computePurgeWindowTime() {
        return stored.store().getPurge().computeWindowTime();
    }

    @Override
    public void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback) {
        threads.fetchPool.execute(() -> {
            boolean isSaved = tryRun(Work.SAVE, () -> givenUp.saveReplica(stored, log, shardExecutor, firstIndex, end));
            shardExecutor.execute(() -> callback.accept(isSaved));
        });
    }

    private boolean tryFetchFiles(FetchRequest request) {
        try {
            return transfers.fetchCheckpoint(stored, request, fetchProgress);
        } catch (InterruptedException shutdown) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private void restoreFetchedCheckpoint(long minimumIndex, Consumer<@Nullable RestoredCheckpoint> callback) {
        boolean isRepair = hasDamage();
        RestoredCheckpoint restored = tryCompute(Work.RESTORE, () -> stored.installReceivedCheckpoint(minimumIndex));
        if (restored != null) {
            transfers.recordInstallation(isRepair);
            failuresByWork.clear();
            lacksDictionaries.set(true);
            startMaintenance();
        }
        shardExecutor.execute(() -> callback.accept(restored));
    }

    private void startMaintenance() {
        if (MonotonicClock.nanoTime() - nextMaintenanceNanos >= 0 && isMaintaining.compareAndSet(false, true)) {
            submitMaintenance();
        }
    }

    /** Each step is a task of its own, so that the partitions take turns. */
    private void submitMaintenance() {
        try {
            threads.mergePool.execute(this::runMaintenance);
        } catch (RejectedExecutionException fullOrShutDown) {
            isMaintaining.set(false);
        }
    }

    /** A failed step changes nothing. Its retries take a bounded share of the time, since each can fill the disk. */
    private void runMaintenance() {
        long startNanos = MonotonicClock.nanoTime();
        Boolean hasRun = tryCompute(Work.MAINTENANCE, this::tryRunMaintenanceStep);
        if (hasRun == null) {
            nextMaintenanceNanos = startNanos + MAINTENANCE_RETRY_FACTOR * (MonotonicClock.nanoTime() - startNanos);
            scheduleRetry(Work.MAINTENANCE, this::startMaintenance);
        }
        if (stored.store().getPurge().needsCleanup() && isCleaning.compareAndSet(false, true)) {
            runCleanup();
        }
        if (hasRun != null && hasRun) {
            submitMaintenance();
        } else {
            isMaintaining.set(false);
        }
    }

    /** It mostly waits for other threads, so it polls. */
    private void runCleanup() {
        if (stored.store().isClosed()
                || Boolean.TRUE.equals(
                        tryCompute(Work.CLEANUP, () -> stored.store().getPurge().tryCompleteCleanup(logPurge)))) {
            isCleaning.set(false);
        } else {
            CompletableFuture.delayedExecutor(RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, threads.lookupPool)
                    .execute(this::runCleanup);
        }
    }

    /** If loading the dictionaries fails, the next checkpoint that needs them repeats it. */
    private boolean tryRunMaintenanceStep() throws IOException {
        if (lacksDictionaries.getAndSet(false)) {
            stored.store().loadDictionaries();
            return true;
        }
        return stored.store().tryRunMaintenance();
    }

    @Override
    public BackupStorage findBackupStorage() {
        return backupStorage;
    }

    private boolean tryRun(Work work, FileAction action) {
        return tryCompute(work, () -> {
                    action.runAction();
                    return true;
                })
                != null;
    }

    /** Returns null after a failure. If that is damage, the store has recorded it, which leads to a repair. */
    private <T> @Nullable T tryCompute(Work work, FileQuery<T> query) {
        try {
            T result = query.runQuery();
            if (!failuresByWork.isEmpty()) {
                failuresByWork.remove(work);
            }
            return result;
        } catch (IOException failure) {
            String message = "cannot %s: %s".formatted(work.description, failure.getMessage());
            if (failuresByWork.put(work, message) == null && !threads.isClosing()) {
                LOGGER.warn("partition {} {}", stored.partition(), message, failure);
            }
            return null;
        }
    }
}
