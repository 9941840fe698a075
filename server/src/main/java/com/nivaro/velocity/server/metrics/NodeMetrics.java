package com.nivaro.velocity.server.metrics;

import com.nivaro.velocity.client.admin.MoveProblems;
import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.client.admin.SchemaProblems;
import com.nivaro.velocity.engine.ShardGauges;
import com.nivaro.velocity.engine.host.Operation;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.BackupSchedules;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.shard.NodeResources;
import com.nivaro.velocity.server.shard.ShardThread;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Reads a node's state when it is scraped, and keeps the history behind its recent rates and its forecasts. */
public final class NodeMetrics {
    /** A scrape leaves out the replicas of a shard that has not answered by then. */
    private static final long SHARD_TIMEOUT_MILLIS = 1_000;

    /** The status omits a later forecast, because an hour's trend says little about it. */
    private static final long MAX_FORECAST_SECONDS = TimeUnit.DAYS.toSeconds(7);

    private final NetworkContext context;
    private final NodeResources resources;
    private final List<ShardThread> shards;
    private final List<RecentTraffic> recentTraffic;
    private final ExhaustionForecast diskForecast = new ExhaustionForecast();
    private final ExhaustionForecast memoryForecast = new ExhaustionForecast();
    private volatile double diskExhaustionSeconds = Double.POSITIVE_INFINITY;
    private volatile double memoryExhaustionSeconds = Double.POSITIVE_INFINITY;

    public NodeMetrics(
            NetworkContext context, NodeResources resources, List<ShardThread> shards, ShardMetrics shardMetrics) {
        this.context = context;
        this.resources = resources;
        this.shards = shards;
        recentTraffic = List.of(
                createRecentTraffic("append", shardMetrics, Operation.APPEND),
                createRecentTraffic("decision", shardMetrics, Operation.DECIDE),
                createRecentTraffic(
                        "read", shardMetrics, Operation.READ_AGGREGATES, Operation.READ_EVENT, Operation.READ_STATE));
    }

    /** Registers the metrics of a node that has no cluster map yet. */
    public static void registerEmptyNode(MetricsRegistry registry) {
        MultiCollector collector = () -> {
            SnapshotBuilder builder = new SnapshotBuilder();
            addWaitingGauge(builder, true);
            return builder.buildSnapshots();
        };
        registry.getPrometheusRegistry().register(collector);
    }

    public void registerCollectors(MetricsRegistry registry) {
        MultiCollector collector = this::collectMetrics;
        registry.getPrometheusRegistry().register(collector);
        // Not the thread metrics, whose deadlock detection stops every thread.
        JvmMemoryMetrics.builder().register(registry.getPrometheusRegistry());
        JvmGarbageCollectorMetrics.builder().register(registry.getPrometheusRegistry());
        ProcessMetrics.builder().register(registry.getPrometheusRegistry());
    }

    /** To be called once per second. */
    public void updateHistory() {
        long nowNanos = MonotonicClock.nanoTime();
        recentTraffic.forEach(traffic -> traffic.addSample(nowNanos));
        Map<String, Long> counters = new HashMap<>();
        resources.addCounters(counters);
        ToLongFunction<String> counter = name -> counters.getOrDefault(name, 0L);
        long freeDiskBytes = counter.applyAsLong("free_disk_bytes");
        diskForecast.addSample(nowNanos, freeDiskBytes);
        diskExhaustionSeconds =
                diskForecast.estimateSecondsUntilUsed(freeDiskBytes - counter.applyAsLong("disk_reserve_bytes"));
        // Filters and dictionaries are released before a write is refused.
        long freeMemoryBytes = counter.applyAsLong("memory_budget_bytes")
                - counter.applyAsLong("native_memory_bytes")
                + counter.applyAsLong("filter_bytes")
                + counter.applyAsLong("dictionary_memory_bytes");
        memoryForecast.addSample(nowNanos, freeMemoryBytes);
        memoryExhaustionSeconds = memoryForecast.estimateSecondsUntilUsed(freeMemoryBytes);
    }

    public void addCounters(Map<String, Long> counters) {
        new SecurityMetrics(context).addCounters(counters);
        FeatureRange supportedLevels = context.config().environment().supportedLevels();
        counters.put(FeatureRange.MIN_LEVEL_COUNTER, (long) supportedLevels.minLevel());
        counters.put(FeatureRange.MAX_LEVEL_COUNTER, (long) supportedLevels.maxLevel());
        counters.put(FeatureLevels.ACTIVE_LEVEL_COUNTER, (long) getActiveLevel());
        counters.put(SchemaProblems.DEFECT_COUNT, countSchemaDefects());
        recentTraffic.forEach(traffic -> counters.putAll(traffic.getCounters()));
        addForecast(counters, NodeConditions.DISK_EXHAUSTION_SECONDS, diskExhaustionSeconds);
        addForecast(counters, NodeConditions.MEMORY_EXHAUSTION_SECONDS, memoryExhaustionSeconds);
        addBackupCounters(counters);
        if (context.view().hasWaitingConnector()) {
            counters.put(SchemaAcceptance.WAITING_COUNTER, 1L);
        }
        context.callerClocks().addCounters(counters, MonotonicClock.nanoTime());
    }

    private static void addForecast(Map<String, Long> counters, String name, double seconds) {
        if (seconds <= MAX_FORECAST_SECONDS) {
            counters.put(name, (long) seconds);
        }
    }

    private MetricSnapshots collectMetrics() {
        SnapshotBuilder builder = new SnapshotBuilder();
        addWaitingGauge(builder, false);
        addClusterMetrics(builder);
        addResourceMetrics(builder);
        addBackupMetrics(builder);
        new SecurityMetrics(context).addMetrics(builder);
        List<CompletableFuture<Optional<ShardGauges>>> answers = shards.stream()
                .map(shard -> shard.getGaugesAsync()
                        .thenApply(Optional::of)
                        .completeOnTimeout(Optional.empty(), SHARD_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .toList();
        ReplicaMetrics.addMetrics(
                builder,
                answers.stream().flatMap(answer -> answer.join().stream()).toList());
        return builder.buildSnapshots();
    }

    private static void addWaitingGauge(SnapshotBuilder builder, boolean isWaiting) {
        builder.addGauge(
                "velocity_waiting_for_cluster_map",
                "1 while this node has no data, and waits for a peer or for the cluster's initialization.",
                isWaiting ? 1 : 0);
    }

    private void addClusterMetrics(SnapshotBuilder builder) {
        ClusterLayout layout = context.getLayout();
        NodeAddress self = context.view().getKnownNode(context.config().nodeId());
        Labels identity = Labels.of(
                "cluster_id", layout.getClusterId().toString(),
                "node", String.valueOf(self.id()),
                "zone", self.zone(),
                "protocol_version", String.valueOf(Hello.PROTOCOL_VERSION));
        builder.addIntegerGauges(
                "velocity_node_identity", "Always 1; the labels name this node.", Map.of(identity, self), _ -> 1);
        builder.addGauge(
                "velocity_ready",
                "1 while every replica on this node knows its owner and is current.",
                shards.stream().allMatch(ShardThread::isServing) ? 1 : 0);
        builder.addGauge("velocity_layout_version", "Version of the cluster map on this node.", layout.getVersion());
        builder.addGauge(
                "velocity_schema_defects",
                "Rules of the schema that release 0.1.0 accepted, and that do not mean what they say.",
                countSchemaDefects());
        Schema schema = context.view().getSchema();
        builder.addGauge("velocity_schema_version", "Latest version of the schema on this node.", schema.getVersion());
        builder.addGauge(
                "velocity_schema_pending",
                "1 while that version waits for its aggregates, and an earlier one serves.",
                schema.isPending() ? 1 : 0);
        builder.addGauge("velocity_feature_level", "Feature level that is active on this node.", getActiveLevel());
        builder.addGauge(
                "velocity_max_feature_level",
                "Highest feature level that this node's release supports.",
                context.config().environment().supportedLevels().maxLevel());
        builder.addGauge("velocity_partitions", "Partitions of the cluster.", layout.getPartitionCount());
        builder.addGauge(
                "velocity_moves_running",
                "Partitions of the cluster that are moving.",
                layout.streamGroups().filter(layout::isMoving).count());
        builder.addGauge(
                "velocity_moves_planned",
                "Moves of the cluster that have not started.",
                context.view().getState().plan().size());
        builder.addGauge(
                "velocity_moves_blocked",
                "Planned moves that wait for a dead node, disk space or memory; 0 except on the metadata leader.",
                readCounters().applyAsLong(MoveProblems.BLOCKED_COUNT));
    }

    private int getActiveLevel() {
        return context.view().getState().featureLevels().activeLevel();
    }

    private long countSchemaDefects() {
        return context.view().getSchema().getDefects().size();
    }

    private void addBackupCounters(Map<String, Long> counters) {
        MetadataState state = context.view().getState();
        LastBackup backup = state.lastBackup();
        if (backup != null) {
            state.getSection(BackupSchedules.SECTION)
                    .addCounters(
                            backup, context.config().environment().wallClock().millis(), counters);
        }
    }

    private void addBackupMetrics(SnapshotBuilder builder) {
        Map<String, Long> counters = new HashMap<>();
        addBackupCounters(counters);
        builder.addGauge(
                "velocity_backup_age_seconds",
                "Time since the cut of the last backup of the schedule that is due first; +Inf before the first.",
                counters.containsKey(LastBackup.AGE_SECONDS)
                        ? counters.get(LastBackup.AGE_SECONDS)
                        : Double.POSITIVE_INFINITY);
        builder.addGauge(
                "velocity_backup_max_age_seconds",
                "Age at which the next backup is overdue; 0 if none is expected.",
                counters.getOrDefault(LastBackup.MAX_AGE_SECONDS, 0L));
    }

    private void addResourceMetrics(SnapshotBuilder builder) {
        HistoryMetrics.addMetrics(builder, resources);
        ToLongFunction<String> counter = readCounters();
        long freeBytes = counter.applyAsLong("free_disk_bytes");
        long reserveBytes = counter.applyAsLong("disk_reserve_bytes");
        builder.addGauge(
                "velocity_memory_used_bytes",
                "Native memory that counts against memory_budget.",
                counter.applyAsLong("native_memory_bytes"));
        builder.addGauge(
                "velocity_memory_budget_bytes",
                "The memory_budget setting.",
                counter.applyAsLong("memory_budget_bytes"));
        builder.addIntegerGauges(
                "velocity_disk_used_bytes",
                "Size of the data directory's parts.",
                Map.of(
                        Labels.of("directory", "wal"),
                        "wal_disk_bytes",
                        Labels.of("directory", "state"),
                        "state_disk_bytes"),
                counter);
        builder.addGauge("velocity_disk_free_bytes", "Free space of the data directory's file system.", freeBytes);
        builder.addGauge(
                "velocity_disk_reserve_bytes", "Free space below which the node refuses writes.", reserveBytes);
        builder.addGauge(
                "velocity_disk_exhaustion_seconds",
                "Time until the free space reaches the reserve, at the last hour's rate.",
                diskExhaustionSeconds);
        builder.addGauge(
                "velocity_memory_exhaustion_seconds",
                "Time until the memory that cannot be released reaches memory_budget, at the last hour's rate.",
                memoryExhaustionSeconds);
        builder.addGauge(
                "velocity_damaged_replicas",
                "Replicas in which the scrub has found damage.",
                counter.applyAsLong("damaged_replica_count"));
        builder.addGauge(
                "velocity_start_found_damage",
                "1 for an hour after a start that found a damaged manifest or write-ahead log.",
                counter.applyAsLong("start_found_damage"));
        builder.addCounter(
                "velocity_rebuilt_replicas",
                "Damaged replicas that were copied again.",
                counter.applyAsLong("rebuilt_replica_count"));
        builder.addCounter(
                "velocity_scrubbed_bytes",
                "Stored bytes that the scrub has verified.",
                counter.applyAsLong("scrubbed_bytes"));
        builder.addCounter(
                "velocity_wal_written_bytes",
                "Bytes written to the log, with padding.",
                counter.applyAsLong("wal_written_bytes"));
    }

    private ToLongFunction<String> readCounters() {
        Map<String, Long> counters = new HashMap<>();
        resources.addCounters(counters);
        return name -> Objects.requireNonNull(counters.get(name), name);
    }

    private static RecentTraffic createRecentTraffic(
            String counterPrefix, ShardMetrics metrics, Operation... operations) {
        return new RecentTraffic(
                counterPrefix,
                Arrays.stream(operations).map(metrics::getLatencies).toList());
    }
}
