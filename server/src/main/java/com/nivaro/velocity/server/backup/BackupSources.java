package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;

/** Chooses the replica that each partition is copied from. */
final class BackupSources {
    /** A source that fails once, as in a restart, is used again, because the target has its files. */
    private static final int FAILURES_PER_RANK = 2;

    private final Map<Source, Integer> failureCountBySource = new HashMap<>();

    private record Source(int partition, int nodeId) {}

    /** Makes later choices avoid a replica: at once if {@code failure} is damage or a timeout. Thread-safe. */
    synchronized void recordFailure(int partition, int nodeId, Throwable failure) {
        boolean isPersistent = failure instanceof DamagedStoreException
                || failure instanceof SocketTimeoutException
                || failure instanceof TimeoutException;
        failureCountBySource.merge(new Source(partition, nodeId), isPersistent ? FAILURES_PER_RANK : 1, Integer::sum);
    }

    /**
     * Returns a node id for each partition, among those that have failed least. The previous source is best, because
     * replicas share no files. Otherwise it is a follower, on the node with the fewest partitions so far.
     */
    synchronized List<Integer> chooseNodes(List<ClusterStatus.Partition> partitions, List<Integer> previousNodeIds)
            throws IOException {
        List<Integer> nodeIds = new ArrayList<>();
        Map<Integer, Integer> partitionCountByNodeId = new HashMap<>();
        for (ClusterStatus.Partition partition : partitions) {
            int previousNodeId = partition.partition() < previousNodeIds.size()
                    ? previousNodeIds.get(partition.partition())
                    : NodeAddress.NO_NODE;
            int nodeId = partition.replicas().stream()
                    .filter(ClusterStatus.Replica::isCurrent)
                    .map(ClusterStatus.Replica::nodeId)
                    .min(Comparator.<Integer>comparingInt(
                                    id -> failureCountBySource.getOrDefault(new Source(partition.partition(), id), 0)
                                            / FAILURES_PER_RANK)
                            .thenComparing(id -> id != previousNodeId)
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
