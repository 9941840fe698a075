package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes have reported: liveness, load, free space and completed moves. It is not replicated. */
final class Observations {
    private static final long LIVENESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long DEATH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final double LOAD_AVERAGING_SECONDS = 10;

    /** Windows shrink, so an overrun says nothing about the same partitions after this time. */
    private static final long OVERRUN_VALIDITY_NANOS = TimeUnit.MINUTES.toNanos(10);

    private record ReplicaLoad(long appliedBytes, double bytesPerSecond) {}

    private record NodeSample(long receivedNanos, NodeReport report, Map<Integer, ReplicaLoad> loads) {}

    private final Map<Integer, NodeSample> samples = new HashMap<>();
    private final Map<Integer, Long> completedTargetVersions = new HashMap<>();

    /** By node: the report with which it last began to exceed its memory budget. */
    private final Map<Integer, NodeSample> overruns = new HashMap<>();

    private final Map<Integer, NodeAddress> ownAddresses = new HashMap<>();
    private final List<NodeAddress> configuredNodes;
    private final long startNanos;
    private long nowNanos;
    private long wallClockMillis;

    Observations(long nowNanos) {
        this(nowNanos, List.of());
    }

    Observations(long nowNanos, List<NodeAddress> configuredNodes) {
        this.configuredNodes = configuredNodes;
        startNanos = nowNanos;
        this.nowNanos = nowNanos;
    }

    /** Returns a copy for another thread. */
    Observations createCopy() {
        Observations copy = new Observations(startNanos, configuredNodes);
        copy.nowNanos = nowNanos;
        copy.wallClockMillis = wallClockMillis;
        copy.samples.putAll(samples);
        copy.overruns.putAll(overruns);
        copy.ownAddresses.putAll(ownAddresses);
        copy.completedTargetVersions.putAll(completedTargetVersions);
        return copy;
    }

    void advanceTime(long newNowNanos) {
        nowNanos = newNowNanos;
    }

    void setWallClockMillis(long newWallClockMillis) {
        wallClockMillis = newWallClockMillis;
    }

    long getWallClockMillis() {
        return wallClockMillis;
    }

    void addReport(int nodeId, NodeReport report) {
        NodeSample previous = samples.get(nodeId);
        Map<Integer, ReplicaLoad> loads = new HashMap<>();
        for (ReplicaReport replica : report.replicas()) {
            completedTargetVersions.merge(replica.partition(), replica.completedTargetVersion(), Math::max);
            loads.put(
                    replica.partition(),
                    new ReplicaLoad(replica.appliedBytes(), previous == null ? 0 : computeRate(previous, replica)));
        }
        NodeSample sample = new NodeSample(nowNanos, report, loads);
        if (report.memory().isOverBudget() && !getMemoryReport(nodeId).isOverBudget()) {
            overruns.put(nodeId, sample);
        }
        samples.put(nodeId, sample);
    }

    /** Returns whether the node has recently exceeded its present budget with some of {@code partitions} alone. */
    boolean hasExceededBudget(int nodeId, Set<Integer> partitions) {
        NodeSample overrun = overruns.get(nodeId);
        return overrun != null
                && nowNanos - overrun.receivedNanos() < OVERRUN_VALIDITY_NANOS
                && getMemoryReport(nodeId).budgetBytes()
                        <= overrun.report().memory().budgetBytes()
                && partitions.containsAll(overrun.loads().keySet());
    }

    /** Records the address that a node's own configuration gives it; null if it has not reported one. */
    void setOwnAddress(int nodeId, @Nullable NodeAddress address) {
        ownAddresses.compute(nodeId, (_, _) -> address);
    }

    /** Returns the address that a live node has reported as its own, or null. */
    @Nullable
    NodeAddress findOwnAddress(int nodeId) {
        return isLive(nodeId) ? ownAddresses.get(nodeId) : null;
    }

    boolean isLive(int nodeId) {
        NodeSample sample = samples.get(nodeId);
        return sample != null && nowNanos - sample.receivedNanos() < LIVENESS_TIMEOUT_NANOS;
    }

    /** Returns the latest report of a live node, and null for any other. */
    @Nullable
    NodeReport findLiveReport(int nodeId) {
        return isLive(nodeId) ? Objects.requireNonNull(samples.get(nodeId)).report() : null;
    }

    /** Returns whether the node has been silent for longer than a restart usually takes. */
    boolean isDead(int nodeId) {
        NodeSample sample = samples.get(nodeId);
        return nowNanos - (sample == null ? startNanos : sample.receivedNanos()) >= DEATH_TIMEOUT_NANOS;
    }

    boolean hasReported(int nodeId) {
        return samples.containsKey(nodeId);
    }

    DiskReport getDiskReport(int nodeId) {
        NodeSample sample = samples.get(nodeId);
        return sample == null ? DiskReport.UNLIMITED : sample.report().disk();
    }

    MemoryReport getMemoryReport(int nodeId) {
        NodeSample sample = samples.get(nodeId);
        return sample == null ? MemoryReport.UNLIMITED : sample.report().memory();
    }

    /** Returns the addresses in this node's configuration file. */
    List<NodeAddress> getConfiguredNodes() {
        return configuredNodes;
    }

    int getShardCount(int nodeId, int defaultCount) {
        NodeSample sample = samples.get(nodeId);
        return sample == null ? defaultCount : sample.report().shardCount();
    }

    Stream<NodeReport> streamLiveReports() {
        return samples.entrySet().stream()
                .filter(sample -> isLive(sample.getKey()))
                .map(sample -> sample.getValue().report());
    }

    /** Returns the reports of the live replicas that ask for a switch to the pending schema, or for a rebuild. */
    List<ReplicaReport> listSchemaReports() {
        return streamLiveReports()
                .flatMap(report -> report.replicas().stream())
                .filter(replica -> replica.schema().canSwitch()
                        || !replica.schema().damagedColumns().isEmpty())
                .toList();
    }

    boolean isSchemaStepDue(ClusterLayout layout) {
        List<ReplicaReport> reports = listSchemaReports();
        return reports.size() >= layout.getPartitionCount()
                || reports.stream()
                        .anyMatch(replica -> !replica.schema().damagedColumns().isEmpty());
    }

    boolean isMoveComplete(ClusterLayout layout, int partition) {
        return completedTargetVersions.getOrDefault(partition, 0L) == layout.getTargetVersion(partition);
    }

    /** Returns the median over the live replicas, which leaves out one that is catching up or has just started. */
    double getBytesPerSecond(ClusterLayout layout, int partition) {
        double[] rates = layout.getReplicas(partition).stream()
                .filter(node -> isLive(node.id()))
                .map(node ->
                        Objects.requireNonNull(samples.get(node.id())).loads().get(partition))
                .filter(Objects::nonNull)
                .mapToDouble(ReplicaLoad::bytesPerSecond)
                .sorted()
                .toArray();
        return rates.length == 0 ? 0 : rates[rates.length / 2];
    }

    private double computeRate(NodeSample previous, ReplicaReport replica) {
        ReplicaLoad load = previous.loads().get(replica.partition());
        if (load == null || replica.appliedBytes() < load.appliedBytes()) {
            return 0;
        }
        double elapsedSeconds = Math.max(1, nowNanos - previous.receivedNanos()) / 1e9;
        double rate = (replica.appliedBytes() - load.appliedBytes()) / elapsedSeconds;
        double retainedShare = Math.exp(-elapsedSeconds / LOAD_AVERAGING_SECONDS);
        return retainedShare * load.bytesPerSecond() + (1 - retainedShare) * rate;
    }
}
