package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The free disk space and memory that each node will have once its replicas are complete. Space that a move frees counts only after
 * the node has reported it. See {@code journal/design/move-recovery.md}.
 */
final class NodeSpace {
    private final ClusterLayout layout;
    private final Observations observations;
    private final Map<Integer, Long> bytesByPartition = new HashMap<>();
    private final Map<Integer, Long> incomingBytesByNode = new HashMap<>();
    private final Map<Integer, Long> memoryBytesByPartition = new HashMap<>();
    private final Map<Integer, Long> incomingMemoryBytesByNode = new HashMap<>();
    private final Map<Integer, Set<Integer>> partitionsByNode = new HashMap<>();
    private final long maxPartitionBytes;

    NodeSpace(ClusterLayout layout, Observations observations) {
        this.layout = layout;
        this.observations = observations;
        layout.streamGroups().forEach(partition -> {
            bytesByPartition.put(partition, estimatePartitionBytes(partition));
            memoryBytesByPartition.put(partition, estimateMemoryBytes(partition));
            for (NodeAddress node : layout.getTargetReplicas(partition)) {
                addReplica(partition, node.id());
            }
        });
        maxPartitionBytes = Collections.max(bytesByPartition.values());
    }

    void addReplica(int partition, int nodeId) {
        getPartitions(nodeId).add(partition);
        incomingBytesByNode.merge(nodeId, countMissingBytes(partition, nodeId), Long::sum);
        incomingMemoryBytesByNode.merge(nodeId, countMissingMemoryBytes(partition, nodeId), Long::sum);
    }

    void removeReplica(int partition, int nodeId) {
        getPartitions(nodeId).remove(partition);
        incomingBytesByNode.merge(nodeId, -countMissingBytes(partition, nodeId), Long::sum);
        incomingMemoryBytesByNode.merge(nodeId, -countMissingMemoryBytes(partition, nodeId), Long::sum);
    }

    /** Returns whether {@code targetId} can take the replica of {@code sourceId}. The estimate of memory stops no repair. */
    boolean hasSpace(int partition, int sourceId, int targetId) {
        boolean isRepair = observations.isDead(sourceId);
        return countMissingBytes(partition, targetId) <= getSpareBytes(targetId, isRepair)
                && (isRepair || hasMemory(partition, targetId));
    }

    /** A partition far above the mean passes the estimate, so a move that has exceeded the budget is not repeated. */
    private boolean hasMemory(int partition, int targetId) {
        Set<Integer> partitions = new HashSet<>(getPartitions(targetId));
        partitions.add(partition);
        return countMissingMemoryBytes(partition, targetId) <= getSpareMemoryBytes(targetId)
                && !observations.hasExceededBudget(targetId, partitions);
    }

    private Set<Integer> getPartitions(int nodeId) {
        return partitionsByNode.computeIfAbsent(nodeId, _ -> new HashSet<>());
    }

    String describeSpace(int nodeId) {
        return "node %s can take %s MiB on disk and %s MiB in memory"
                .formatted(
                        nodeId,
                        Math.max(0, getSpareBytes(nodeId, false)) >> 20,
                        Math.max(0, getSpareMemoryBytes(nodeId)) >> 20);
    }

    private long getSpareMemoryBytes(int nodeId) {
        MemoryReport memory = observations.getMemoryReport(nodeId);
        return memory.budgetBytes() - memory.usedBytes() - incomingMemoryBytesByNode.getOrDefault(nodeId, 0L);
    }

    /** Returns how much more the node can take. A repair leaves a smaller margin, because it restores redundancy. */
    private long getSpareBytes(int nodeId, boolean isRepair) {
        DiskReport disk = observations.getDiskReport(nodeId);
        long marginBytes = isRepair ? disk.reserveBytes() / 2 : disk.reserveBytes() + disk.logGrowthBytes();
        return getUnreservedBytes(nodeId) - marginBytes;
    }

    /** Returns whether the node will refuse writes once its replicas are complete. */
    boolean isOverfull(int nodeId) {
        return getUnreservedBytes(nodeId) < 0;
    }

    private long getUnreservedBytes(int nodeId) {
        DiskReport disk = observations.getDiskReport(nodeId);
        long repairBytes = Math.min(disk.maxRepairBytes(), maxPartitionBytes);
        return disk.freeBytes() - disk.reserveBytes() - repairBytes - incomingBytesByNode.getOrDefault(nodeId, 0L);
    }

    private long countMissingBytes(int partition, int nodeId) {
        return Math.max(
                0,
                bytesByPartition.getOrDefault(partition, 0L)
                        - observations.getDiskReport(nodeId).getPartitionBytes(partition));
    }

    private long countMissingMemoryBytes(int partition, int nodeId) {
        return layout.getReplicas(partition).contains(layout.getNode(nodeId))
                ? 0
                : memoryBytesByPartition.getOrDefault(partition, 0L);
    }

    /** A node reports only its total. The lowest mean per replica includes the least of a node's fixed overhead. */
    private long estimateMemoryBytes(int partition) {
        return partition == ClusterLayout.METADATA_PARTITION
                ? 0
                : layout.getReplicas(partition).stream()
                        .map(node -> observations.findLiveReport(node.id()))
                        .filter(Objects::nonNull)
                        .mapToLong(report -> report.memory().usedBytes()
                                / Math.max(1, report.disk().bytesByPartition().size()))
                        .min()
                        .orElse(0);
    }

    /** Any live replica can be the source of the copy. */
    private long estimatePartitionBytes(int partition) {
        return layout.getHolders(partition).stream()
                .filter(node -> !observations.isDead(node.id()))
                .mapToLong(node -> observations.getDiskReport(node.id()).getPartitionBytes(partition))
                .max()
                .orElse(0);
    }
}
