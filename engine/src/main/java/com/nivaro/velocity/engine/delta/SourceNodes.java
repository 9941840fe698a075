package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The nodes that a shard subscribes to. Each source is taken from its replica in this zone, and a {@link SourceSelector}
 * adds replicas of other zones as needed.
 */
final class SourceNodes {
    /**
     * After this time without a proof, a source counts against an owner. It exceeds a failover of the source. Followers
     * count it after half the time, so that a source which no node reaches moves no ownership.
     */
    private static final long UNREACHABLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardContext context;

    // By source.
    private final SourceSelector[] selectors;
    private final int[] zoneNodeIds;
    private final int[] lastSenderIds;
    private final long[] lastAnnouncementNanos;

    private final Map<Integer, BitSet> sourcesByNode = new TreeMap<>();
    private int ownerUnreachableCount;
    private int followerUnreachableCount;

    SourceNodes(ShardContext context) {
        this.context = context;
        int partitionCount = context.getLayout().getPartitionCount();
        selectors = new SourceSelector[partitionCount];
        Arrays.setAll(selectors, _ -> new SourceSelector());
        zoneNodeIds = new int[partitionCount];
        lastSenderIds = new int[partitionCount];
        lastAnnouncementNanos = new long[partitionCount];
        Arrays.fill(lastAnnouncementNanos, Instants.NEVER);
    }

    Map<Integer, BitSet> getSourcesByNode() {
        return sourcesByNode;
    }

    /** Returns the number of sources of which this node reaches no current replica, as of the last selection. */
    int getUnreachableSourceCount(boolean isOwner) {
        return isOwner ? ownerUnreachableCount : followerUnreachableCount;
    }

    /** Returns the node that has recently announced the newest deltas of {@code source}, or {@link NodeAddress#NO_NODE}. */
    int findSender(int source, long nowNanos) {
        return lastAnnouncementNanos[source] > nowNanos - DeltaIntervals.SUBSCRIPTION_TIMEOUT_NANOS
                ? lastSenderIds[source]
                : NodeAddress.NO_NODE;
    }

    /** Returns the node of the replica of {@code source} in zone {@code zoneIndex}, modulo the number of zones. */
    int getReplicaNodeId(int source, int zoneIndex) {
        return context.getLayout()
                .getReplicas(source)
                .get(Math.floorMod(zoneIndex, ClusterLayout.ZONE_COUNT))
                .id();
    }

    void recordSender(int source, int nodeId, long nowNanos) {
        lastSenderIds[source] = nodeId;
        lastAnnouncementNanos[source] = nowNanos;
    }

    void recordProof(int source, int nodeId, long round, long nowNanos) {
        selectors[source].recordAnswer(nodeId, nodeId == zoneNodeIds[source], round, nowNanos);
    }

    /** Selects the source nodes of the round that starts at the instant {@code round}, and of those that follow soon. */
    void selectSourceNodes(long round) {
        ClusterLayout layout = context.getLayout();
        int nodeId = context.config().nodeId();
        int zoneIndex = layout.findNode(nodeId) == null ? 0 : layout.getZoneIndex(nodeId);
        sourcesByNode.clear();
        ownerUnreachableCount = 0;
        followerUnreachableCount = 0;
        for (int source = 0; source < selectors.length; source++) {
            zoneNodeIds[source] = layout.getReplicas(source).get(zoneIndex).id();
            addSourceNode(zoneNodeIds[source], source);
            if (selectors[source].startRound(round, context.messenger().isWritable(zoneNodeIds[source]))) {
                addFallbacks(layout.getHolders(source), source, round);
            }
        }
    }

    private void addFallbacks(List<NodeAddress> holders, int source, long round) {
        SourceSelector selector = selectors[source];
        boolean isConnected = false;
        for (NodeAddress holder : holders) {
            isConnected |= context.messenger().isConnected(holder.id());
            if (selector.isFallbackCandidate(holder.id())) {
                addSourceNode(holder.id(), source);
            }
        }
        if (!isConnected || selector.isUnansweredSince(round - UNREACHABLE_TIMEOUT_NANOS)) {
            ownerUnreachableCount++;
        }
        if (!isConnected || selector.isUnansweredSince(round - UNREACHABLE_TIMEOUT_NANOS / 2)) {
            followerUnreachableCount++;
        }
    }

    private void addSourceNode(int nodeId, int source) {
        sourcesByNode.computeIfAbsent(nodeId, _ -> new BitSet()).set(source);
    }
}
