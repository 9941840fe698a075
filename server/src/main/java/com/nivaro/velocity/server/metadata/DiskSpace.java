package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The free space that each node will have once its replicas are complete. Space that a move frees counts only after
 * the node has reported it. See {@code journal/move-recovery.md}.
 */
final class DiskSpace {
    private final Observations observations;
    private final Map<Integer, Long> bytesByPartition = new HashMap<>();
    private final Map<Integer, Long> incomingBytesByNode = new HashMap<>();
    private final long maxPartitionBytes;

    DiskSpace(ClusterLayout layout, Observations observations) {
        this.observations = observations;
        layout.streamGroups().forEach(partition -> {
            bytesByPartition.put(partition, estimatePartitionBytes(layout, partition));
            for (NodeAddress node : layout.getTargetReplicas(partition)) {
                addReplica(partition, node.id());
            }
        });
        maxPartitionBytes = Collections.max(bytesByPartition.values());
    }

    void addReplica(int partition, int nodeId) {
        incomingBytesByNode.merge(nodeId, countMissingBytes(partition, nodeId), Long::sum);
    }

    void removeReplica(int partition, int nodeId) {
        incomingBytesByNode.merge(nodeId, -countMissingBytes(partition, nodeId), Long::sum);
    }

    /** Returns whether {@code targetId} can take the replica of {@code sourceId}. */
    boolean hasSpace(int partition, int sourceId, int targetId) {
        return countMissingBytes(partition, targetId) <= getSpareBytes(targetId, observations.isDead(sourceId));
    }

    /** Returns how much more the node can take. A repair leaves a smaller margin, because it restores redundancy. */
    long getSpareBytes(int nodeId, boolean isRepair) {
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
        long purgeBytes = Math.min(disk.maxPurgeBytes(), maxPartitionBytes);
        return disk.freeBytes() - disk.reserveBytes() - purgeBytes - incomingBytesByNode.getOrDefault(nodeId, 0L);
    }

    private long countMissingBytes(int partition, int nodeId) {
        return Math.max(
                0,
                bytesByPartition.getOrDefault(partition, 0L)
                        - observations.getDiskReport(nodeId).getPartitionBytes(partition));
    }

    /** Any live replica can be the source of the copy. */
    private long estimatePartitionBytes(ClusterLayout layout, int partition) {
        return layout.getHolders(partition).stream()
                .filter(node -> !observations.isDead(node.id()))
                .mapToLong(node -> observations.getDiskReport(node.id()).getPartitionBytes(partition))
                .max()
                .orElse(0);
    }
}
