package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.protocol.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the replica that each partition is copied from. */
final class BackupSources {
    private BackupSources() {}

    /**
     * Returns a node id for each partition. The previous source is best, because replicas share no files. Otherwise it
     * is a follower, on the node with the fewest partitions so far.
     */
    static List<Integer> chooseNodes(ClusterStatus status, int partitionCount, List<Integer> previousNodeIds)
            throws IOException {
        List<Integer> nodeIds = new ArrayList<>();
        Map<Integer, Integer> partitionCountByNodeId = new HashMap<>();
        for (ClusterStatus.Partition partition : status.partitions().subList(0, partitionCount)) {
            int previousNodeId = partition.partition() < previousNodeIds.size()
                    ? previousNodeIds.get(partition.partition())
                    : NodeAddress.NO_NODE;
            int nodeId = partition.replicas().stream()
                    .filter(ClusterStatus.Replica::isCurrent)
                    .map(ClusterStatus.Replica::nodeId)
                    .min(Comparator.<Integer, Boolean>comparing(id -> id != previousNodeId)
                            .thenComparing(id -> id == partition.ownerNodeId())
                            .thenComparing(id -> partitionCountByNodeId.getOrDefault(id, 0)))
                    .orElseThrow(() -> new IOException("partition=%d has no current replica; see `velocity status`"
                            .formatted(partition.partition())));
            nodeIds.add(nodeId);
            partitionCountByNodeId.merge(nodeId, 1, Integer::sum);
        }
        return nodeIds;
    }
}
