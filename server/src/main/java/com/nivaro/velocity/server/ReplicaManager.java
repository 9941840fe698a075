package com.nivaro.velocity.server;

import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.server.backup.BackupServer;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.shard.ShardThread;
import com.nivaro.velocity.server.storage.CheckpointTransfers;
import com.nivaro.velocity.server.storage.GivenUpReplicas;
import com.nivaro.velocity.server.storage.NodeRecovery;
import com.nivaro.velocity.server.storage.NodeRecovery.Checkpoints;
import com.nivaro.velocity.server.storage.ReplicaStorage;
import com.nivaro.velocity.server.storage.StorageThreads;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the node's replicas match the cluster map: it creates those that the map puts here, and deletes the others with
 * their log and files. It acts on the newest map only, on one thread of its own.
 */
final class ReplicaManager implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaManager.class);

    /** What the replicas of a node share. */
    record Storage(
            CheckpointStorage stores,
            Checkpoints checkpoints,
            WriteAheadLog log,
            StorageThreads threads,
            CheckpointTransfers transfers,
            BackupServer backups,
            GivenUpReplicas givenUp,
            DeletedReplicaPurge deletedReplicaPurge) {}

    private final NodeConfig config;
    private final NodeSecurity security;
    private final Schema schema;
    private final Storage storage;
    private final List<ShardThread> shards;
    private final ExecutorService thread;
    private final Map<Integer, ShardThread> shardsByPartition = new HashMap<>();
    private final Set<Integer> deletingPartitions = new HashSet<>();
    /** The part of {@link #deletingPartitions} of which only the files remain. */
    private final Set<Integer> stoppedPartitions = new HashSet<>();

    private final AtomicBoolean isUpdateQueued = new AtomicBoolean();
    private volatile ClusterLayout layout;
    private final LogPurgeSchedule logPurges = new LogPurgeSchedule(MonotonicClock.nanoTime());

    ReplicaManager(NetworkContext context, Storage storage, List<ShardThread> shards) {

        this.storage = storage;
        this.shards = shards;
        config = context.config();
        security = context.security();
        schema = context.view().getSchema();
        layout = context.getLayout();
        // Each partition has at most one queued deletion.
        thread = NodeThreads.createPool(
                NodeThreads.createLowPriorityFactory("replicas"), 1, layout.getPartitionCount() + 1);
    }

    /** Builds the shards from what recovery has found, before they start. */
    void buildShards() {
        for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
            ShardThread shard = shards.get(shardIndex);
            List<Integer> partitions = layout.getPartitions(config.nodeId(), shardIndex, shards.size());
            partitions.forEach(partition -> shardsByPartition.put(partition, shard));
            shard.buildShard(
                    partitions.stream()
                            .map(partition -> openReplica(shard, partition, storage.log.takeRecoveredLog(partition)))
                            .toList(),
                    shards);
        }
    }

    /** Passes a durable map to every shard, and then creates and deletes replicas in the background. */
    void applyLayout(ClusterLayout newLayout) {
        shards.forEach(shard -> shard.updateLayout(newLayout));
        layout = newLayout;
        boolean isMember = newLayout.findNode(config.nodeId()) != null;
        security.recordMembership(config.nodeId(), isMember);
        if (!isMember) {
            LOGGER.warn("node {} has been removed from the cluster, and can be stopped", config.nodeId());
        }
        requestUpdate();
    }

    /** Called periodically too, which retries a creation or a deletion that has failed. */
    void requestUpdate() {
        if (isUpdateQueued.compareAndSet(false, true)) {
            submitTask(() -> {
                isUpdateQueued.set(false);
                updateReplicas();
            });
        }
    }

    @Override
    public void close() {
        thread.close();
    }

    private void updateReplicas() {
        stoppedPartitions.removeIf(this::tryDeleteFiles);
        try {
            storage.deletedReplicaPurge.advancePurge(MonotonicClock.nanoTime());
        } catch (IOException failure) {
            LOGGER.warn("cannot record the purge of the log; retrying: {}", failure.toString());
        }
        if (logPurges.tryStartPurge(
                MonotonicClock.nanoTime(), storage.log.getWrittenBytes(), storage.log.getSizeLimitBytes())) {
            storage.log.beginPurge();
        }
        ClusterLayout current = layout;
        for (int partition = 0; partition < current.getPartitionCount() && !thread.isShutdown(); partition++) {
            ShardThread actual = shardsByPartition.get(partition);
            ShardThread expected = current.hasReplica(partition, config.nodeId())
                    ? shards.get(current.getShardIndex(partition, config.nodeId(), shards.size()))
                    : null;
            if (actual == null && expected != null) {
                createReplica(expected, partition);
            } else if (actual != null && !actual.equals(expected) && deletingPartitions.add(partition)) {
                deleteReplica(actual, partition);
            }
        }
    }

    private void createReplica(ShardThread shard, int partition) {
        try {
            NodeRecovery.restorePartition(config, schema, storage.stores, partition, storage.checkpoints);
        } catch (IOException failure) {
            // The disk may be full. Nothing depends on the new replica yet, and the others keep serving.
            LOGGER.warn("cannot create a replica of partition {}: {}", partition, failure.toString());
            return;
        }
        LOGGER.info("node {} has created a replica of partition {}", config.nodeId(), partition);
        shardsByPartition.put(partition, shard);
        RecoveredLog log = storage.log.createPartition(partition);
        shard.addReplica(() -> openReplica(shard, partition, log));
    }

    private void deleteReplica(ShardThread shard, int partition) {
        shard.removeReplica(
                partition,
                () -> submitTask(() -> {
                    storage.checkpoints.partitions().remove(partition);
                    stoppedPartitions.add(partition);
                    updateReplicas();
                }));
    }

    /** The partition cannot return to this node until its files are gone, since they would outlive their log. */
    private boolean tryDeleteFiles(int partition) {
        try {
            storage.stores.deletePartition(partition);
            // It follows the deletion, which can free the space for its file.
            storage.deletedReplicaPurge.recordDeletion(MonotonicClock.nanoTime());
        } catch (IOException failure) {
            LOGGER.warn("cannot delete the files of partition {}; retrying: {}", partition, failure.toString());
            return false;
        }
        LOGGER.info("node {} has deleted its replica of partition {}", config.nodeId(), partition);
        shardsByPartition.remove(partition);
        deletingPartitions.remove(partition);
        return true;
    }

    private RecoveredPartition openReplica(ShardThread shard, int partition, RecoveredLog log) {
        RestoredCheckpoint state =
                Objects.requireNonNull(storage.checkpoints.states().remove(partition));
        ReplicaStorage files = new ReplicaStorage(
                Objects.requireNonNull(storage.checkpoints.partitions().get(partition)),
                shard.getLog().openPartition(partition),
                storage.log::beginPurge,
                storage.threads,
                storage.transfers,
                storage.backups,
                storage.givenUp,
                shard::executeTask);
        return new RecoveredPartition(partition, state, log, files);
    }

    private void submitTask(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("the node is stopping; its next start continues", exception);
        }
    }
}
