package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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
        boolean[] matches = new boolean[keys.size()];
        for (int index = 0; index < matches.length; index++) {
            matches[index] =
                    files.checkpoint.records().containsKey(ByteBuffer.wrap(keys.get(index))) || random.nextInt(4) == 0;
        }
        return matches;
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
            List<byte @Nullable []> values = new ArrayList<>();
            keys.forEach(key -> values.add(files.checkpoint.records().get(ByteBuffer.wrap(key))));
            return () -> callback.accept(values);
        });
    }

    @Override
    public void scanRecords(RecordScan scan, Consumer<Boolean> callback) {
        cluster.countEvent("record_scans");
        runInBackground(5 * MILLISECOND, () -> {
            files.checkpoint.scanRecords(scan);
            boolean isComplete = !drawFailure();
            return () -> callback.accept(isComplete);
        });
    }

    @Override
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut, Consumer<Boolean> callback) {
        runInBackground(20 * MILLISECOND + disk.getExtraSyncNanos(), () -> {
            if (drawFailure()) {
                return () -> callback.accept(false);
            }
            files.checkpoint = files.checkpoint.addCut(point, cut);
            cluster.countEvent("checkpoints");
            return () -> callback.accept(true);
        });
    }

    @Override
    public void fetchCheckpoint(int sourceNodeId, long minimumIndex, Consumer<@Nullable RestoredCheckpoint> callback) {
        runInBackground(40 * MILLISECOND, () -> {
            SimulatedNode source = cluster.getNode(sourceNodeId);
            StoredCheckpoint checkpoint = source.getDisk().getFiles(partition).checkpoint;
            if (!source.isRunning()
                    || source.getDisk().getFiles(partition).hasDamagedCheckpoint
                    || !cluster.getNetwork().isConnected(node.getId(), sourceNodeId)
                    || checkpoint.point().index() < minimumIndex) {
                return () -> callback.accept(null);
            }
            files.checkpoint = checkpoint;
            if (files.hasDamagedCheckpoint) {
                files.hasDamagedCheckpoint = false;
                cluster.countEvent("repaired_checkpoints");
            }
            cluster.countEvent("checkpoint_transfers");
            if (SimulatedCluster.getZoneIndex(sourceNodeId) == SimulatedCluster.getZoneIndex(node.getId())) {
                cluster.countEvent("same_zone_transfers");
            }
            return () -> callback.accept(restoreState());
        });
    }

    private RestoredCheckpoint restoreState() {
        RestoredCheckpoint restored =
                files.checkpoint.restoreState(partition, cluster.getLayout().getPartitionCount(), random.nextLong());
        cluster.getDivergences()
                .registerDigest(node.getId(), partition, restored.state().getDigest());
        return restored;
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
