package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.ShardStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The cluster as one client sees it.
 *
 * @param metadataGroup holds the cluster map; its number is {@code ClusterLayout.METADATA_PARTITION}
 * @param moves those in progress
 * @param plannedMoveCount those that have not started
 * @param problems what an operator should know or do; empty if the cluster is healthy
 */
public record ClusterStatus(
        UUID clusterId,
        long schemaVersion,
        long layoutVersion,
        List<Node> nodes,
        List<Partition> partitions,
        Partition metadataGroup,
        List<Move> moves,
        long plannedMoveCount,
        List<String> problems) {
    /**
     * One node.
     *
     * @param reachable whether every shard answered
     * @param counters summed over its shards; empty if it is unreachable
     */
    public record Node(
            int id, String zone, String address, NodeState state, boolean reachable, Map<String, Long> counters) {}

    /**
     * One partition.
     *
     * @param ownerNodeId {@link NodeAddress#NO_NODE} if no reachable replica is the owner in {@code epoch}
     * @param epoch the highest that a reachable replica reports
     * @param replicas the reachable replicas
     */
    public record Partition(int partition, int ownerNodeId, long epoch, List<Replica> replicas) {
        private static final long MAX_STALENESS_MILLIS = 1000;

        /** Returns whether the replica on {@code nodeId} has no problem of its own, and was proven current within the last second. */
        public boolean canRelyOnReplica(int nodeId) {
            return replicas.stream()
                    .anyMatch(replica -> replica.nodeId() == nodeId
                            && (replica.problem().isEmpty()
                                    || replica.problem().startsWith(ShardStatus.MOVE_PROGRESS_PREFIX))
                            && replica.stalenessMillis() >= 0
                            && replica.stalenessMillis() <= MAX_STALENESS_MILLIS);
        }
    }

    /** One replica. {@link ShardStatus.Replica} describes the components. */
    public record Replica(int nodeId, String role, long epoch, long offset, long stalenessMillis, String problem) {
        private static final long MAX_STALENESS_MILLIS = 2000;

        /** Returns whether the replica was proven current within the last 2 s. */
        public boolean isCurrent() {
            return stalenessMillis >= 0 && stalenessMillis <= MAX_STALENESS_MILLIS;
        }
    }

    /** A replica on its way to another node of its zone. */
    public record Move(int partition, int fromNodeId, int toNodeId) {}

    /** Returns whether nothing needs attention. Any one zone can then stop without an outage. */
    public boolean isHealthy() {
        return problems.isEmpty();
    }

    /** Returns the version of the schema that waits for its aggregates before it serves, or 0 if there is none. */
    public long getPendingSchemaVersion() {
        return nodes.stream()
                .mapToLong(node -> node.counters().getOrDefault("pending_schema_version", 0L))
                .filter(version -> version >= schemaVersion)
                .max()
                .orElse(0);
    }
}
