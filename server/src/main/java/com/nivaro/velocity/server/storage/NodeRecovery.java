package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.threads.FatalErrors;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.wal.MarkerFile;
import com.nivaro.velocity.storage.wal.WalOptions;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Opens a node's checkpoints and log, in parallel. */
public final class NodeRecovery {

    private static final int DICTIONARY_BUDGET_DIVISOR = 8;

    /** The partitions' stores, and their states as of the checkpoints. */
    public record Checkpoints(Map<Integer, StoredPartition> partitions, Map<Integer, RestoredCheckpoint> states) {}

    private NodeRecovery() {}

    /** Divides the memory for dictionaries among the replicas that this node has, or will have once it is balanced. */
    public static CheckpointOptions createStorageOptions(NodeConfig config, ClusterLayout layout) {
        int replicaCount = Math.max(
                layout.getPartitions(config.nodeId(), 0, 1).size(),
                Math.ceilDiv(
                        layout.getPartitionCount() * ClusterLayout.ZONE_COUNT,
                        layout.getNodes().size()));
        return CheckpointOptions.createPaced(
                layout.getPartitionCount(),
                Math.ceilDiv(config.memoryBudgetBytes(), DICTIONARY_BUDGET_DIVISOR * replicaCount));
    }

    /** Opens the stores of {@code partitions}, and deletes those of replicas that have moved away. */
    public static Checkpoints restoreCheckpoints(
            NodeConfig config, Schema schema, CheckpointStorage storage, List<Integer> partitions) throws IOException {
        storage.deleteOtherPartitions(partitions);
        Checkpoints checkpoints = new Checkpoints(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
        List<Future<?>> tasks = new ArrayList<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(), NodeThreads.createFactory("recovery"))) {
            for (int partition : partitions) {
                tasks.add(pool.submit(() -> restorePartition(config, schema, storage, partition, checkpoints)));
            }
        }
        for (Future<?> task : tasks) {
            if (task.state() != Future.State.SUCCESS) {
                throw new IOException("cannot restore a checkpoint: " + task.exceptionNow(), task.exceptionNow());
            }
        }
        return checkpoints;
    }

    public static WriteAheadLog openLog(
            NodeConfig config, Path directory, Checkpoints checkpoints, MetadataSnapshot metadata) throws IOException {
        Map<Integer, LogPosition> positions = new HashMap<>();
        checkpoints
                .partitions()
                .forEach((partition, stored) -> positions.put(partition, stored.getCheckpointPosition()));
        if (metadata.state().layout().hasReplica(ClusterLayout.METADATA_PARTITION, config.nodeId())) {
            positions.put(
                    ClusterLayout.METADATA_PARTITION,
                    new LogPosition(metadata.point().index(), metadata.point().epoch()));
        }
        return openLog(config, directory, positions);
    }

    /** Opens the log of the groups in {@code positions}, which holds the position of each one's checkpoint. */
    public static WriteAheadLog openLog(NodeConfig config, Path directory, Map<Integer, LogPosition> positions)
            throws IOException {
        WalOptions options = new WalOptions(
                directory,
                MarkerFile.getPath(config.layout().getClusterId(), config.nodeId()),
                WalOptions.DEFAULT_SEGMENT_BYTES,
                config.walSizeLimitBytes());
        return WriteAheadLog.open(options, positions, FatalErrors::haltProcess);
    }

    /** Opens or creates one store, and adds it to {@code checkpoints}. */
    public static StoredPartition restorePartition(
            NodeConfig config, Schema schema, CheckpointStorage storage, int partition, Checkpoints checkpoints)
            throws IOException {
        int partitionCount = config.layout().getPartitionCount();
        StoredPartition stored =
                new StoredPartition(partition, partitionCount, schema, storage.openPartition(partition));
        RestoredCheckpoint state;
        try {
            state = stored.restoreCheckpoint();
        } catch (DamagedStoreException damage) {
            // The replica catches up from a peer.
            stored = new StoredPartition(partition, partitionCount, schema, storage.resetPartition(partition, damage));
            state = stored.restoreCheckpoint();
        }
        checkpoints.partitions().put(partition, stored);
        checkpoints.states().put(partition, state);
        return stored;
    }
}
