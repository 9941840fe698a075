package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.google.common.collect.Sets;
import com.nivaro.velocity.engine.host.FetchRequest;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.LineageAncestry;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.EventReplay;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointAncestry;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.simulator.filesystem.FileFault;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One replica's view of its node's disk. Background work takes random time, and ends with the process. */
final class SimulatedStorage implements PartitionStorage, LogStorage {
    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final SimulatedShard shard;
    private final int partition;
    private final Disk disk;
    private final PartitionFiles files;
    private final SplittableRandom random;

    SimulatedStorage(SimulatedCluster cluster, SimulatedNode node, SimulatedShard shard, int partition) {
        this.cluster = cluster;
        this.node = node;
        this.shard = shard;
        this.partition = partition;
        disk = node.getDisk();
        files = disk.getFiles(partition);
        random = cluster.splitRandom();
    }

    RecoveredPartition recoverPartition() {
        files.store.openStore();
        startMaintenance();
        scheduleReconciliation();
        return new RecoveredPartition(partition, restoreState(), disk.recoverLog(partition), this);
    }

    @Override
    public LogStorage getLog() {
        return this;
    }

    @Override
    public long appendEntry(LogEntry entry) {
        if (entry.isConfiguration()) {
            cluster.getObserver().onConfigurationAppended(partition);
        }
        return disk.submitWrite(() -> {
            files.appendEntry(entry);
            cluster.getObserver().onEntryDurable(node.getId(), partition, entry);
        });
    }

    @Override
    public long saveHardState(byte[] hardState) {
        return disk.submitWrite(() -> files.saveHardState(hardState));
    }

    @Override
    public long resetLog(long index, long epoch) {
        return disk.submitWrite(() -> files.resetLog(index));
    }

    @Override
    public void setVerified(boolean verified) {
        disk.setVerified(partition, verified);
    }

    @Override
    public void setSuspended(int peerId) {
        cluster.countEvent("suspensions");
        disk.setSuspended(partition, peerId);
    }

    @Override
    public Set<ReplicaFlag> getRecoveredFlags() {
        return files.flags;
    }

    @Override
    public void writeFlags(Set<ReplicaFlag> flags, Consumer<Boolean> callback) {
        // Without a random delay, so that a seed injects the same faults whether or not flags change.
        files.flags = flags;
        shard.submitInput(_ -> callback.accept(true));
    }

    @Override
    public boolean hasDamage() {
        return files.hasDamagedCheckpoint;
    }

    @Override
    public void readEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        cluster.countEvent("log_reads");
        runInBackground(MILLISECOND, () -> {
            List<LogEntry> entries = files.readEntries(firstIndex, maxBytes);
            return () -> callback.accept(entries);
        });
    }

    @Override
    public void releaseEntries(long checkpointIndex, long peerNeededIndex) {
        long limitIndex = checkpointIndex - cluster.getSettings().retainedEntryCount();
        files.deleteEntriesThrough(Math.min(checkpointIndex, Math.max(peerNeededIndex - 1, limitIndex)));
    }

    @Override
    public boolean[] queryRecordFilter(List<byte[]> keys) {
        return files.store.queryFilter(keys, random);
    }

    @Override
    public void readRecords(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback) {
        runInBackground(random.nextInt(30) == 0 ? 30 * MILLISECOND : 100_000, () -> {
            if (drawFailure()) {
                return () -> callback.accept(null);
            }
            if (OutboxRecord.isOutboxKey(keys.getFirst())) {
                cluster.countEvent("outbox_block_reads");
            }
            List<byte @Nullable []> values = files.store.readRecords(keys);
            return delayCompletion(disk.reserveLookup(keys.size()), () -> callback.accept(values));
        });
    }

    @Override
    public void scanRecords(RecordScan scan, Consumer<Boolean> callback) {
        cluster.countEvent("record_scans");
        runInBackground(5 * MILLISECOND, () -> {
            files.store.scanRecords(scan);
            boolean isComplete = !drawFailure();
            return () -> callback.accept(isComplete);
        });
    }

    @Override
    public void queryHistory(StoredHistory.Query query, Consumer<Boolean> callback) {
        cluster.countEvent("history_queries");
        runInBackground(5 * MILLISECOND, () -> {
            files.store.queryHistory(query);
            boolean isComplete = !drawFailure();
            return () -> callback.accept(isComplete);
        });
    }

    @Override
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut, Consumer<Boolean> callback) {
        runUpdate(20 * MILLISECOND + disk.getExtraSyncNanos(), () -> {
            if (hasRecordChecksums() && files.store instanceof RealCheckpointStore store) {
                store.enableChecksums();
            }
            if (drawFailure() || !files.store.tryWriteCheckpoint(point, cut)) {
                return () -> callback.accept(false);
            }
            cluster.countEvent("checkpoints");
            return () -> {
                startMaintenance();
                callback.accept(true);
            };
        });
    }

    @Override
    public void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback) {
        runUpdate(40 * MILLISECOND, () -> {
            cluster.countEvent("saved_replicas");
            return () -> callback.accept(true);
        });
    }

    @Override
    public void fetchCheckpoint(FetchRequest request, Consumer<@Nullable RestoredCheckpoint> callback) {
        runUpdate(40 * MILLISECOND, () -> {
            int sourceNodeId = request.sourceNodeId();
            long minimumIndex = request.minimumIndex();
            SimulatedNode source = cluster.getNode(sourceNodeId);
            CheckpointStore sourceStore = source.getDisk().getFiles(partition).store;
            CheckpointAncestry ancestry = hasRecordChecksums()
                    ? new LineageAncestry(
                            cluster.getSchemas().getInitialSchema(),
                            partition,
                            cluster.getLayout().getPartitionCount())
                    : CheckpointAncestry.UNKNOWN;
            var options = new ReceiveOptions(
                    minimumIndex, ancestry, request.trustsOwnRecords() && !files.hasDamagedCheckpoint);
            boolean reachesSource = source.isRunning() && cluster.getNetwork().isConnected(node.getId(), sourceNodeId);
            if (reachesSource) {
                source.getDisk().getFiles(partition).requestedCheckpointIndex = minimumIndex;
            }
            if (!reachesSource
                    || source.getDisk().getFiles(partition).hasDamagedCheckpoint
                    || source.getDisk().getFiles(partition).isCheckpointUnloadable
                    || sourceStore.getPoint().index() < minimumIndex
                    || !files.store.tryCopyFrom(sourceStore, options)) {
                return () -> callback.accept(null);
            }
            if (files.hasDamagedCheckpoint) {
                files.hasDamagedCheckpoint = false;
                cluster.countEvent("repaired_checkpoints");
            }
            files.flags = Set.copyOf(Sets.union(files.flags, Set.of(ReplicaFlag.COPIED)));
            files.isCheckpointUnloadable = false;
            cluster.countEvent("checkpoint_transfers");
            if (SimulatedCluster.getZoneIndex(sourceNodeId) == SimulatedCluster.getZoneIndex(node.getId())) {
                cluster.countEvent("same_zone_transfers");
            }
            return () -> callback.accept(restoreState());
        });
    }

    @Override
    public long getRequestedCheckpointIndex() {
        return Math.max(
                files.requestedCheckpointIndex,
                files.store instanceof RealCheckpointStore store ? store.getRequestedIndex() : 0);
    }

    @Override
    public long getPurgedOffset() {
        return files.store instanceof RealCheckpointStore store && store.isOpen()
                ? store.getPurge().getPurgedOffset()
                : PartitionStorage.super.getPurgedOffset();
    }

    @Override
    public long computePurgeWindowTime() {
        return files.store instanceof RealCheckpointStore store && store.isOpen()
                ? store.getPurge().computeWindowTime()
                : 0;
    }

    private boolean hasRecordChecksums() {
        return shard.getFeatureGate().isActive(Feature.RECORD_CHECKSUMS);
    }

    private RestoredCheckpoint restoreState() {
        CheckpointStore store = files.store;
        var state = new PartitionState(
                cluster.getSchemas().getInitialSchema(),
                partition,
                cluster.getLayout().getPartitionCount(),
                random.nextLong(),
                files.isCheckpointUnloadable ? null : store.getMetadata());
        if (files.isCheckpointUnloadable) {
            return new RestoredCheckpoint(store.getPoint(), state, "a page fails its checksum");
        }
        for (EventReplay replay : state.listEventReplays()) {
            store.scanRecords(replay);
            replay.completeReplay();
        }
        store.replayWindowChunks(state::replayWindowChunk);
        cluster.getDivergences().registerState(node.getId(), partition, state);
        return new RestoredCheckpoint(store.getPoint(), state);
    }

    private void startMaintenance() {
        if (files.store instanceof RealCheckpointStore store) {
            runUpdate(
                    store.getMaintenanceStepNanos(),
                    () -> store.isOpen() && store.tryRunMaintenance() ? this::startMaintenance : () -> {});
        }
    }

    private void scheduleReconciliation() {
        if (files.store instanceof RealCheckpointStore store) {
            runUpdate(250 * MILLISECOND, () -> {
                if (!store.isOpen()) {
                    return () -> {};
                }
                if (!files.hasDamagedCheckpoint) {
                    store.advanceReconciliation(
                            new ReconciliationPeers(cluster, node.getId(), partition), hasRecordChecksums());
                }
                return this::scheduleReconciliation;
            });
        }
    }

    /** In a real store, a full disk or the end of the process interrupts {@code update} at a random file operation. */
    private void runUpdate(long maxStepNanos, Supplier<Runnable> update) {
        if (!(files.store instanceof RealCheckpointStore store)) {
            runInBackground(maxStepNanos, update);
            return;
        }
        Runnable interruptedUpdate = () -> {
            store.scheduleFault(FileFault.CRASH);
            var _ = update.get();
        };
        shard.interruptedUpdates.add(interruptedUpdate);
        runInBackground(maxStepNanos, () -> {
            shard.interruptedUpdates.remove(interruptedUpdate);
            if (node.hasFullDisk()) {
                store.scheduleFault(FileFault.NO_SPACE);
            }
            Runnable completion = update.get();
            store.cancelFault();
            return completion;
        });
    }

    private Runnable delayCompletion(long delayNanos, Runnable completion) {
        return delayNanos == 0
                ? completion
                : () -> cluster.getScheduler().schedule(delayNanos, () -> shard.submitInput(_ -> completion.run()));
    }

    private boolean drawFailure() {
        boolean fails = files.hasDamagedCheckpoint && random.nextInt(4) == 0;
        if (fails) {
            cluster.countEvent("storage_failures");
        }
        return fails;
    }

    /** Runs {@code work}, and later the completion that it returns, so that a crash or other work can come between. */
    private void runInBackground(long maxStepNanos, Supplier<Runnable> work) {
        Scheduler scheduler = cluster.getScheduler();
        scheduler.schedule(random.nextLong(maxStepNanos), () -> {
            if (shard.isRunning()) {
                Runnable completion = work.get();
                scheduler.schedule(random.nextLong(maxStepNanos), () -> shard.submitInput(_ -> completion.run()));
            }
        });
    }
}
