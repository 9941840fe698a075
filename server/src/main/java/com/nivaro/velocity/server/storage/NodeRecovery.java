package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.network.DescriptorBudget;
import com.nivaro.velocity.server.threads.FatalErrors;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.file.CachedFile;
import com.nivaro.velocity.storage.wal.MarkerFile;
import com.nivaro.velocity.storage.wal.WalOptions;
import com.nivaro.velocity.storage.wal.WalScan;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a node's checkpoints and log, in parallel. */
public final class NodeRecovery {

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeRecovery.class);
    private static final int DICTIONARY_BUDGET_DIVISOR = 5;

    /** Dictionaries are released once less than this fraction of {@code memory_budget} is free, so after the filters. */
    private static final int DICTIONARY_HEADROOM_DIVISOR = 16;

    /** Partitions that share the CPUs finish together, and one decodes while another waits for the disk. */
    private static final int THREADS_PER_CPU = 4;

    private interface PartitionTask<T> {
        void runTask(T partition) throws IOException;
    }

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
        long releaseBytes = config.memoryBudgetBytes() - config.memoryBudgetBytes() / DICTIONARY_HEADROOM_DIVISOR;
        return CheckpointOptions.createPaced(
                        layout.getPartitionCount(),
                        Math.ceilDiv(config.memoryBudgetBytes(), DICTIONARY_BUDGET_DIVISOR * replicaCount),
                        () -> NativeMemory.getAllocatedBytes() > releaseBytes)
                .withPurgeInterval(config.purgeIntervalMillis());
    }

    /** Opens the stores of {@code partitions} without their states, and deletes those of replicas that have moved away. */
    public static Checkpoints openStores(
            NodeConfig config, Schema schema, CheckpointStorage storage, List<Integer> partitions) throws IOException {
        CachedFile.setMaxOpenCount(
                DescriptorBudget.readBudget().lookupDescriptorCount() / CachedFile.DESCRIPTORS_PER_FILE);
        storage.deleteOtherPartitions(partitions);
        Checkpoints checkpoints = new Checkpoints(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
        runInParallel(
                partitions,
                partition -> checkpoints.partitions().put(partition, openStore(config, schema, storage, partition)));
        return checkpoints;
    }

    /** Adds the state of each store to {@code checkpoints}, reads the log meanwhile, and then opens it. */
    public static WriteAheadLog restoreStatesAndLog(
            NodeConfig config,
            Path logDirectory,
            CheckpointStorage storage,
            Checkpoints checkpoints,
            MetadataSnapshot metadata)
            throws IOException {
        Map<Integer, LogPosition> scannedPositions = listPositions(config, checkpoints, metadata);
        Future<WalScan> scan;
        try (ExecutorService thread = Executors.newSingleThreadExecutor(NodeThreads.createFactory("log-recovery"))) {
            scan = thread.submit(() -> WalScan.scanDirectory(createLogOptions(config, logDirectory), scannedPositions));
            restoreStates(checkpoints);
        }
        if (scan.state() == Future.State.SUCCESS) {
            reopenQuarantinedStores(storage, checkpoints, scan.resultNow());
        }
        Map<Integer, LogPosition> positions = listPositions(config, checkpoints, metadata);
        // A reopened store has another position. A repeated scan also reports a failure.
        WalScan currentScan = positions.equals(scannedPositions) && scan.state() == Future.State.SUCCESS
                ? scan.resultNow()
                : WalScan.scanDirectory(createLogOptions(config, logDirectory), positions);
        for (StoredPartition stored : checkpoints.partitions().values()) {
            int partition = stored.partition();
            if (stored.store().getCheckpoint() == null
                    && !currentScan.hasEntries(partition)
                    && storage.hasQuarantinedStore(partition)) {
                currentScan.retainDetachedLog(partition);
            }
        }
        return WriteAheadLog.open(currentScan, FatalErrors::haltProcess);
    }

    public static WriteAheadLog openLog(
            NodeConfig config, Path directory, Path markerPath, Checkpoints checkpoints, MetadataSnapshot metadata)
            throws IOException {
        return WriteAheadLog.open(
                createLogOptions(config, directory, markerPath),
                listPositions(config, checkpoints, metadata),
                FatalErrors::haltProcess);
    }

    /** Opens the log of the groups in {@code positions}, which holds the position of each one's checkpoint. */
    public static WriteAheadLog openLog(NodeConfig config, Path directory, Map<Integer, LogPosition> positions)
            throws IOException {
        return WriteAheadLog.open(createLogOptions(config, directory), positions, FatalErrors::haltProcess);
    }

    /** Opens or creates one store, and adds it to {@code checkpoints}. */
    public static void restorePartition(
            NodeConfig config, Schema schema, CheckpointStorage storage, int partition, Checkpoints checkpoints)
            throws IOException {
        restoreState(openStore(config, schema, storage, partition), checkpoints);
    }

    private static StoredPartition openStore(NodeConfig config, Schema schema, CheckpointStorage storage, int partition)
            throws IOException {
        return new StoredPartition(
                partition, config.layout().getPartitionCount(), schema, storage.openPartition(partition));
    }

    private static void restoreStates(Checkpoints checkpoints) throws IOException {
        long startNanos = MonotonicClock.nanoTime();
        long startBytes = NativeMemory.getAllocatedBytes();
        var cpuNanos = new AtomicLong();
        runInParallel(List.copyOf(checkpoints.partitions().values()), stored -> {
            ThreadMXBean threads = ManagementFactory.getThreadMXBean();
            long startCpuNanos = threads.getCurrentThreadCpuTime();
            restoreState(stored, checkpoints);
            cpuNanos.addAndGet(threads.getCurrentThreadCpuTime() - startCpuNanos);
        });
        LOGGER.info(
                "restored {} MiB of windows in {} ms, with {} ms of CPU time",
                (NativeMemory.getAllocatedBytes() - startBytes) >> 20,
                TimeUnit.NANOSECONDS.toMillis(MonotonicClock.nanoTime() - startNanos),
                TimeUnit.NANOSECONDS.toMillis(cpuNanos.get()));
    }

    private static void restoreState(StoredPartition stored, Checkpoints checkpoints) throws IOException {
        RestoredCheckpoint state = stored.recoverCheckpoint();
        checkpoints.partitions().put(stored.partition(), stored);
        RestoredCheckpoint replaced = checkpoints.states().put(stored.partition(), state);
        if (replaced != null) {
            replaced.state().close();
        }
    }

    /** A replica that has received nothing since its reset tries its former files again, which may be the last copy. */
    private static void reopenQuarantinedStores(CheckpointStorage storage, Checkpoints checkpoints, WalScan scan)
            throws IOException {
        runInParallel(List.copyOf(checkpoints.partitions().values()), stored -> {
            int partition = stored.partition();
            PartitionStore store =
                    scan.hasEntries(partition) ? stored.store() : storage.reopenQuarantinedStore(partition);
            if (!store.equals(stored.store())) {
                restoreState(
                        new StoredPartition(partition, stored.partitionCount(), stored.schema(), store), checkpoints);
            }
        });
    }

    private static Map<Integer, LogPosition> listPositions(
            NodeConfig config, Checkpoints checkpoints, MetadataSnapshot metadata) {
        Map<Integer, LogPosition> positions = new HashMap<>();
        checkpoints
                .partitions()
                .forEach((partition, stored) -> positions.put(partition, stored.getCheckpointPosition()));
        if (metadata.state().layout().hasReplica(ClusterLayout.METADATA_PARTITION, config.nodeId())) {
            positions.put(
                    ClusterLayout.METADATA_PARTITION,
                    new LogPosition(metadata.point().index(), metadata.point().epoch()));
        }
        return positions;
    }

    private static WalOptions createLogOptions(NodeConfig config, Path directory) {
        return createLogOptions(
                config, directory, MarkerFile.getPath(config.layout().getClusterId(), config.nodeId()));
    }

    private static WalOptions createLogOptions(NodeConfig config, Path directory, Path markerPath) {
        return new WalOptions(
                directory,
                markerPath,
                config.environment().logSegmentBytes(),
                config.walSizeLimitBytes(),
                LogMemory.getRecoveryBytes(config.environment().heapBytes()),
                LogMemory.getOffsetBytes(
                        config.environment().heapBytes(), config.layout().getPartitionCount()));
    }

    private static <T> void runInParallel(List<T> partitions, PartitionTask<T> task) throws IOException {
        List<Future<Boolean>> results = new ArrayList<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(
                THREADS_PER_CPU * Runtime.getRuntime().availableProcessors(), NodeThreads.createFactory("recovery"))) {
            for (T partition : partitions) {
                results.add(pool.submit(() -> {
                    task.runTask(partition);
                    return true;
                }));
            }
        }
        for (Future<Boolean> result : results) {
            if (result.state() != Future.State.SUCCESS) {
                throw new IOException("cannot restore a checkpoint: " + result.exceptionNow(), result.exceptionNow());
            }
        }
    }
}
