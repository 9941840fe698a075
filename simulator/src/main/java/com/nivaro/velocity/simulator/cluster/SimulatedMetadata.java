package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A model of the metadata group. It holds the newest map, records the moves that replicas report as complete, and sends
 * the map to each node after a random delay, so that nodes disagree and skip versions.
 */
public final class SimulatedMetadata {
    private static final long ROUND_INTERVAL_NANOS = 15 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final ClusterLayout initialLayout;
    private final Set<Integer> unreachableNodeIds = new HashSet<>();
    private ClusterLayout layout;
    private boolean isDriven;

    SimulatedMetadata(SimulatedCluster cluster, ClusterLayout initialLayout, SplittableRandom random) {
        this.cluster = cluster;
        this.initialLayout = initialLayout;
        this.random = random;
        layout = initialLayout;
    }

    /** Makes {@code nodeId} a target, and adds it to the map if it is new. */
    public void moveReplica(int partition, int nodeId) {
        if (layout.findNode(nodeId) == null) {
            setLayout(layout.withNode(SimulatedCluster.createAddress(nodeId), NodeState.ACTIVE));
        }
        // A node may skip the version without its replica, so a partition keeps one shard slot on all nodes.
        int initialNodeId = initialLayout.getPreferredOwner(partition).id();
        setLayout(layout.withTargetReplica(partition, nodeId, initialLayout.getShardSlot(partition, initialNodeId)));
    }

    public void setPreferredZone(int partition, int zoneIndex) {
        setLayout(layout.withPreferredZone(partition, zoneIndex));
    }

    /** Removes a node that holds no partition. */
    public void removeNode(int nodeId) {
        int group = ClusterLayout.METADATA_PARTITION;
        if (layout.hasReplica(group, nodeId)) {
            NodeAddress successor = layout.getReplicas(0).get(layout.getZoneIndex(nodeId));
            setLayout(layout.withTargetReplica(group, successor.id(), 0).withCompletedMove(group));
        }
        setLayout(layout.withoutNode(nodeId));
    }

    /** Distributes the map of another scheduler. From then on, this model completes no move itself. */
    public void replaceLayout(ClusterLayout newLayout) {
        isDriven = true;
        if (newLayout.getVersion() > layout.getVersion()) {
            List<Integer> movingPartitions = listMovingPartitions();
            setLayout(newLayout);
            movingPartitions.stream()
                    .filter(partition -> !layout.isMoving(partition))
                    .forEach(this::recordCompletion);
        }
    }

    /** An unreachable node neither gets maps nor reports moves. */
    public void setReachable(int nodeId, boolean isReachable) {
        if (isReachable) {
            unreachableNodeIds.remove(nodeId);
        } else {
            unreachableNodeIds.add(nodeId);
        }
    }

    public List<Integer> listMovingPartitions() {
        return IntStream.range(0, layout.getPartitionCount())
                .filter(layout::isMoving)
                .boxed()
                .toList();
    }

    /** Returns whether no partition moves and every node of the map has that map. */
    public boolean isSettled() {
        return listMovingPartitions().isEmpty()
                && cluster.listMembers().stream()
                        .allMatch(node -> node.getDisk().getLayout().getVersion() == layout.getVersion());
    }

    ClusterLayout getLayout() {
        return layout;
    }

    ClusterLayout getInitialLayout() {
        return initialLayout;
    }

    private void setLayout(ClusterLayout newLayout) {
        if (layout.getVersion() == initialLayout.getVersion()) {
            cluster.getScheduler().schedule(0, this::runRound);
        }
        layout = newLayout;
    }

    private void runRound() {
        for (SimulatedNode node : cluster.getNodes()) {
            if (!unreachableNodeIds.contains(node.getId()) && !node.isPaused() && random.nextBoolean()) {
                node.getReplicaReports().forEach(this::receiveReport);
                node.receiveLayout(layout);
            }
        }
        cluster.getScheduler().schedule(random.nextLong(ROUND_INTERVAL_NANOS), this::runRound);
    }

    private void receiveReport(ReplicaReport report) {
        int partition = report.partition();
        if (!isDriven
                && layout.isMoving(partition)
                && report.completedTargetVersion() == layout.getTargetVersion(partition)) {
            layout = layout.withCompletedMove(partition);
            recordCompletion(partition);
        }
    }

    private void recordCompletion(int partition) {
        cluster.countEvent("completed_moves");
        cluster.getObserver().onMoveCompleted(partition);
    }
}
