package com.nivaro.velocity.testkit.cluster;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.testkit.os.CpuSet;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@link ClusterSettings} with every default resolved. Node {@code i} uses the ports {@code basePort + 2 * (i - 1)}
 * and, for HTTP, the next.
 *
 * @param cpusPerNode 0 if the nodes are not pinned
 * @param zoneRoundTripMicros null if the cluster is on loopback and not in a zone lab
 */
public record ClusterPlan(
        UUID clusterId,
        int nodeCount,
        int basePort,
        int cpusPerNode,
        int shardCount,
        int partitionCount,
        @Nullable Long zoneRoundTripMicros,
        boolean usesTls,
        boolean usesAuthentication) {
    private static final int MAX_NODE_COUNT = 300;
    private static final int MAX_SHARD_COUNT = 64;

    public ClusterPlan {
        checkRange("nodes", nodeCount, ClusterLayout.ZONE_COUNT, MAX_NODE_COUNT);

        if (usesAuthentication && !usesTls) {
            throw new IllegalArgumentException("--auth needs --tls, without which any process can act as a node");
        }
        checkRange("base-port", basePort, 1, 65536 - 2 * nodeCount);
        checkRange("cpus-per-node", cpusPerNode, 0, Short.MAX_VALUE);
        checkRange("shards", shardCount, 1, MAX_SHARD_COUNT);
        checkRange("partitions", partitionCount, 1, Limits.MAX_PARTITION_COUNT);
    }

    static ClusterPlan createPlan(ClusterSettings settings) {
        int nodeCount = requireNonNullElse(settings.nodeCount(), ClusterLayout.ZONE_COUNT);
        checkRange("nodes", nodeCount, ClusterLayout.ZONE_COUNT, MAX_NODE_COUNT);
        if (nodeCount % ClusterLayout.ZONE_COUNT != 0) {
            throw new IllegalArgumentException(
                    "nodes=%s must be a multiple of 3, the number of zones".formatted(nodeCount));
        }
        int cpusPerNode = requireNonNullElse(settings.cpusPerNode(), 0);
        // Nodes that are not pinned share the machine.
        int defaultShardCount = cpusPerNode > 0
                ? ClusterLayout.computeShardCpuCount(cpusPerNode)
                : Math.min(4, Runtime.getRuntime().availableProcessors() / 5);
        int shardCount = requireNonNullElse(settings.shardCount(), Math.clamp(defaultShardCount, 1, MAX_SHARD_COUNT));
        return new ClusterPlan(
                UUID.randomUUID(),
                nodeCount,
                requireNonNullElseGet(
                        settings.basePort(), () -> findFreePorts(2 * Math.min(nodeCount, MAX_NODE_COUNT))),
                cpusPerNode,
                shardCount,
                requireNonNullElse(
                        settings.partitionCount(),
                        Math.clamp((long) shardCount * nodeCount, 6, Limits.MAX_PARTITION_COUNT)),
                convertToMicros(settings.zoneRoundTrip()),
                requireNonNullElse(settings.usesTls(), false),
                requireNonNullElse(settings.usesAuthentication(), false));
    }

    /** Returns this plan with the values that {@code settings} specifies. Its nodes are those that exist now. */
    ClusterPlan applySettings(ClusterSettings settings) {
        if (settings.nodeCount() != null && settings.nodeCount() < nodeCount) {
            throw new IllegalArgumentException(
                    "nodes=%s is below the existing cluster's %s; use `velocity node drain` and `velocity node remove`"
                            .formatted(settings.nodeCount(), nodeCount));
        }
        checkRange("nodes", requireNonNullElse(settings.nodeCount(), nodeCount), nodeCount, MAX_NODE_COUNT);
        checkUnchanged("partitions", settings.partitionCount(), partitionCount);
        return new ClusterPlan(
                clusterId,
                nodeCount,
                requireNonNullElse(settings.basePort(), basePort),
                requireNonNullElse(settings.cpusPerNode(), cpusPerNode),
                requireNonNullElse(settings.shardCount(), shardCount),
                partitionCount,
                settings.zoneRoundTrip() == null ? zoneRoundTripMicros : convertToMicros(settings.zoneRoundTrip()),
                requireNonNullElse(settings.usesTls(), usesTls),
                requireNonNullElse(settings.usesAuthentication(), usesAuthentication));
    }

    ClusterPlan withNodeCount(int count) {
        return new ClusterPlan(
                clusterId,
                count,
                basePort,
                cpusPerNode,
                shardCount,
                partitionCount,
                zoneRoundTripMicros,
                usesTls,
                usesAuthentication);
    }

    int getPort(int nodeId) {
        return basePort + 2 * (nodeId - 1);
    }

    /** Skips the ids whose ports another process uses. */
    int findNodeIdWithFreePorts(int minNodeId) {
        return IntStream.iterate(minNodeId, nodeId -> nodeId + 1)
                .filter(nodeId -> isPortFree(getPort(nodeId)) && isPortFree(getPort(nodeId) + 1))
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether each node has CPUs of its own for {@code pin_threads}, with two for its other threads. */
    public boolean pinsThreads() {
        return cpusPerNode >= shardCount + 2;
    }

    /** {@code position} counts the nodes from 1. */
    CpuSet getNodeCpus(int position, CpuSet allowedCpus) {
        int requiredNodeCount = Math.max(nodeCount, position);
        if (requiredNodeCount * cpusPerNode > allowedCpus.getCount()) {
            throw new IllegalArgumentException("nodes=%s with cpus-per-node=%s need more than the %s available CPUs"
                    .formatted(requiredNodeCount, cpusPerNode, allowedCpus.getCount()));
        }
        return allowedCpus.getSubset((position - 1) * cpusPerNode, position * cpusPerNode);
    }

    /** Returns the CPUs that no node is pinned to, or {@link CpuSet#UNPINNED} if there are none or no node is pinned. */
    CpuSet getRemainingCpus(CpuSet allowedCpus) {
        return cpusPerNode == 0
                ? CpuSet.UNPINNED
                : allowedCpus.getSubset(
                        Math.min(nodeCount * cpusPerNode, allowedCpus.getCount()), allowedCpus.getCount());
    }

    private static @Nullable Long convertToMicros(@Nullable Duration duration) {
        return duration == null ? null : duration.toNanos() / 1000;
    }

    // Below 16,384, where the ephemeral range can start, so that no connection takes the port of a stopped node.
    private static int findFreePorts(int portCount) {
        return ThreadLocalRandom.current()
                .ints(1000, 3_000, 16_000)
                .filter(base -> IntStream.range(base, base + portCount).allMatch(ClusterPlan::isPortFree))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalStateException("found no %s consecutive free ports".formatted(portCount)));
    }

    private static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException portIsInUse) {
            return false;
        }
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException("%s=%s is outside %s to %s".formatted(name, value, minimum, maximum));
        }
    }

    private static void checkUnchanged(String name, @Nullable Integer requested, int existing) {
        if (requested != null && requested != existing) {
            throw new IllegalArgumentException(
                    "%s=%s differs from the existing cluster's %s".formatted(name, requested, existing));
        }
    }
}
