package com.nivaro.velocity.server.config;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.input.StrictText;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.wal.WalOptions;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/**
 * The settings of one node, as {@code docs/reference/configuration.md} describes them.
 *
 * @param layout the map of a new cluster with the configured nodes; the one in effect is in the node's metadata
 */
public record NodeConfig(
        ClusterLayout layout,
        int nodeId,
        Path dataDirectory,
        Schema schema,
        String schemaText,
        InetSocketAddress listenAddress,
        InetSocketAddress httpAddress,
        @Nullable TlsFiles tlsFiles,
        SecurityConfig security,
        int shardCount,
        boolean pinsThreads,
        long memoryBudgetBytes,
        long filterBudgetBytes,
        long walSizeLimitBytes,
        long scrubIntervalMillis,
        long purgeIntervalMillis,
        long shutdownDelayMillis,
        long clockToleranceMillis,
        long failureTimeoutMillis,
        NodeEnvironment environment) {
    private static final int MAX_SHARD_COUNT = 256;
    private static final int MAX_DEFAULT_SHARD_COUNT = 16;

    /** By default, HAProxy drops a server after three failed probes that are 2 s apart. */
    private static final long DEFAULT_SHUTDOWN_DELAY_MILLIS = 7_000;

    private static final long DEFAULT_CLOCK_TOLERANCE_MILLIS = 5_000;

    /** Cluster time can trail correct clocks by the age of a sample. */
    private static final long MIN_CLOCK_TOLERANCE_MILLIS = 2_000;

    private static final long MIN_FAILURE_TIMEOUT_MILLIS = 5;

    /** The election timeout of each partition takes effect by then anyway. */
    private static final long MAX_FAILURE_TIMEOUT_MILLIS = 1_000;

    private static final List<String> NODE_KEYS = List.of("id", "zone", "address");
    private static final List<String> KEYS = List.of(
            "cluster_id",
            "node_id",
            "data_directory",
            "schema",
            "partition_count",
            "nodes",
            "join", // Ignored: files written for 0.1.0 have it.
            "listen_address",
            "http_address",
            "tls",
            "allow_plaintext",
            "credentials_file",
            "allow_unauthenticated",
            "http_hosts",
            "secret_file",
            "audit_log",
            "shard_count",
            "pin_threads",
            "memory_budget",
            "filter_budget",
            "wal_size_limit",
            "scrub_interval",
            "purge_interval",
            "shutdown_delay",
            "failure_timeout",
            "clock_tolerance");

    /** Reads {@code file} and the schema file that it names. Every exception names the file and the cause. */
    public static NodeConfig load(Path file) {
        return load(file, NodeEnvironment.SYSTEM);
    }

    public static NodeConfig load(Path file, NodeEnvironment environment) {
        ConfigSection root = new ConfigSection(file.toString(), parseYaml(readText(file), file.toString()), KEYS);
        ClusterLayout layout = parseLayout(root);
        int nodeId = root.getInt("node_id", 1, Integer.MAX_VALUE);
        NodeAddress node = layout.getNodes().stream()
                .filter(candidate -> candidate.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> root.createError("node_id=%s is not listed in nodes".formatted(nodeId)));
        InetSocketAddress listenAddress = resolveAddress(root, "listen_address", node.host(), node.port());
        InetSocketAddress httpAddress = resolveAddress(root, "http_address", "127.0.0.1", listenAddress.getPort() + 1);
        SecurityConfig.requireProtection(root, "listen_address", listenAddress);
        SecurityConfig.requireProtection(root, "http_address", httpAddress);
        Path schemaFile = root.getPath("schema", file);
        String schemaText = readText(schemaFile);
        Schema schema = ConfiguredSchema.parseSchema(schemaText, schemaFile.toString());
        long memoryBudgetBytes =
                root.hasKey("memory_budget") ? root.getSizeBytes("memory_budget") : computeDefaultMemoryBudget();
        return new NodeConfig(
                layout,
                nodeId,
                root.getPath("data_directory", file),
                schema,
                schemaText,
                listenAddress,
                httpAddress,
                root.hasKey("tls") ? TlsFiles.parseSection(root, file) : null,
                SecurityConfig.parseSettings(root, file, schema.getDescriptor()),
                root.hasKey("shard_count")
                        ? root.getInt("shard_count", 1, MAX_SHARD_COUNT)
                        : computeDefaultShardCount(layout, nodeId),
                // Keeps the scheduler from queueing a shard or the log writer behind another thread for milliseconds.
                // Off by default: nodes that share CPUs would all choose the same ones. Turn on when the node has its
                // CPUs to itself. Measurements: journal/design/thread-placement.md.
                root.hasKey("pin_threads") && root.getBoolean("pin_threads"),
                memoryBudgetBytes,
                root.hasKey("filter_budget") ? root.getSizeBytes("filter_budget") : memoryBudgetBytes / 2,
                root.hasKey("wal_size_limit")
                        ? root.getSizeBytes("wal_size_limit")
                        : WalOptions.DEFAULT_SIZE_LIMIT_BYTES,
                root.hasKey("scrub_interval")
                        ? root.getDurationMillis("scrub_interval")
                        : Duration.ofDays(1).toMillis(),
                root.hasKey("purge_interval")
                        ? root.getDurationMillis("purge_interval")
                        : CheckpointOptions.DEFAULT_PURGE_INTERVAL_MILLIS,
                root.hasKey("shutdown_delay")
                        ? root.getDurationMillis("shutdown_delay")
                        : DEFAULT_SHUTDOWN_DELAY_MILLIS,
                parseClockTolerance(root),
                parseFailureTimeout(root),
                environment);
    }

    /** Returns the metadata of a new cluster, which has the highest feature level of this build. */
    public MetadataState createInitialMetadata() {
        return MetadataState.createInitial(layout, schemaText)
                .withSchemas(List.of(schema.getSource()))
                .withFeatureLevels(FeatureLevels.createFinalized(
                        environment.supportedLevels().maxLevel()));
    }

    /** Returns the partitions that a new cluster puts on this node. */
    public List<Integer> getPartitions() {
        return layout.getPartitions(nodeId, 0, 1);
    }

    /**
     * A lower value shortens the gap after a pause or a cut by as much. The default is higher because every stall above
     * it costs an election; lower it on dedicated CPUs. Measurements: {@code journal/design/failure-detection.md}.
     */
    private static long parseFailureTimeout(ConfigSection root) {
        long millis = root.hasKey("failure_timeout")
                ? root.getDurationMillis("failure_timeout")
                : TimeUnit.NANOSECONDS.toMillis(EngineOptions.DEFAULTS.failureTimeoutNanos());
        if (millis < MIN_FAILURE_TIMEOUT_MILLIS || millis > MAX_FAILURE_TIMEOUT_MILLIS) {
            throw root.createError("failure_timeout=%sms must be from %sms to %sms"
                    .formatted(millis, MIN_FAILURE_TIMEOUT_MILLIS, MAX_FAILURE_TIMEOUT_MILLIS));
        }
        return millis;
    }

    private static long parseClockTolerance(ConfigSection root) {
        long millis = root.hasKey("clock_tolerance")
                ? root.getDurationMillis("clock_tolerance")
                : DEFAULT_CLOCK_TOLERANCE_MILLIS;
        if (millis < MIN_CLOCK_TOLERANCE_MILLIS) {
            throw root.createError(
                    "clock_tolerance=%sms must be at least %sms".formatted(millis, MIN_CLOCK_TOLERANCE_MILLIS));
        }
        return millis;
    }

    private static @Nullable Object parseYaml(String text, String sourceName) {
        try {
            return new Load(LoadSettings.builder().setLabel(sourceName).build()).loadFromString(text);
        } catch (YamlEngineException exception) {
            throw new ConfigException(
                    "%s: invalid YAML: %s%s"
                            .formatted(
                                    sourceName,
                                    String.valueOf(exception.getMessage()).stripTrailing(),
                                    StrictText.describeNoBreakSpace(text)),
                    exception);
        }
    }

    private static ClusterLayout parseLayout(ConfigSection root) {
        List<NodeAddress> nodes = new ArrayList<>();
        for (ConfigSection node : root.getSections("nodes", NODE_KEYS)) {
            InetSocketAddress address = node.getAddress("address");
            String host = address.getHostString();
            if (nodes.stream().anyMatch(other -> other.host().equals(host) && other.port() == address.getPort())) {
                throw node.createError("address=%s is used by two nodes".formatted(node.getString("address")));
            }
            nodes.add(new NodeAddress(
                    node.getInt("id", 1, Integer.MAX_VALUE), node.getString("zone"), host, address.getPort()));
        }
        try {
            return new ClusterLayout(
                    root.getUuid("cluster_id"), root.getInt("partition_count", 1, Limits.MAX_PARTITION_COUNT), nodes);
        } catch (IllegalArgumentException exception) {
            throw root.createError(String.valueOf(exception.getMessage()));
        }
    }

    private static InetSocketAddress resolveAddress(
            ConfigSection root, String key, String defaultHost, int defaultPort) {
        InetSocketAddress address;
        try {
            address = root.hasKey(key)
                    ? root.getAddress(key)
                    : InetSocketAddress.createUnresolved(defaultHost, defaultPort);
        } catch (IllegalArgumentException exception) {
            throw root.createError(
                    "%s needs a value, because its default port %s is invalid".formatted(key, defaultPort));
        }
        InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
        if (resolved.isUnresolved()) {
            throw root.createError("cannot resolve host %s of %s".formatted(address.getHostString(), key));
        }
        return resolved;
    }

    /** Leaves no shard without a replica in the first map. */
    private static int computeDefaultShardCount(ClusterLayout layout, int nodeId) {
        long usableCount = layout.getPartitions(nodeId, 0, 1).stream()
                .map(partition -> layout.getShardSlot(partition, nodeId))
                .distinct()
                .count();
        int cpuShare = ClusterLayout.computeShardCpuCount(Runtime.getRuntime().availableProcessors());
        return Math.clamp(Math.min(cpuShare, usableCount), 1, MAX_DEFAULT_SHARD_COUNT);
    }

    /** The bean reports the cgroup's limit where there is one. */
    private static long computeDefaultMemoryBudget() {
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.max(totalBytes - Runtime.getRuntime().maxMemory(), totalBytes / 8) / 8 * 5;
    }

    private static String readText(Path file) {
        try {
            return TextFiles.readText(file);
        } catch (IOException exception) {
            throw new ConfigException(
                    "cannot read %s (%s)".formatted(file, exception.getClass().getSimpleName()), exception);
        }
    }
}
