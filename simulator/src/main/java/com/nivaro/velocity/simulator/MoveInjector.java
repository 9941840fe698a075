package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedMetadata;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Changes the cluster map at random, as operators and the rebalancer do, without waiting for earlier moves. */
final class MoveInjector {
    private enum Change {
        MOVE_REPLICA,
        MOVE_ALL_REPLICAS,
        CHANGE_TARGET,
        GROW,
        SHRINK,
        REPLACE_DEAD_NODE,
        CHANGE_PREFERRED_OWNER
    }

    private final SimulatedCluster cluster;
    private final SimulatedMetadata metadata;
    private final SplittableRandom random;
    private final Consumer<String> trace;
    private final List<SimulatedNode> leavingNodes = new ArrayList<>();

    MoveInjector(SimulatedCluster cluster, SplittableRandom random, Consumer<String> trace) {
        this.cluster = cluster;
        this.random = random;
        this.trace = trace;
        metadata = cluster.getMetadata();
    }

    void injectChange() {
        Change change = pickElement(List.of(Change.values()));
        int partition = random.nextInt(cluster.getLayout().getPartitionCount());
        int zoneIndex = random.nextInt(ClusterLayout.ZONE_COUNT);
        SimulatedNode node = pickElement(listCandidates(zoneIndex));
        trace.accept("%s partition=%s node=%s".formatted(change, partition, node.getId()));
        switch (change) {
            case MOVE_REPLICA -> moveReplica(partition, zoneIndex);
            case MOVE_ALL_REPLICAS ->
                IntStream.range(0, ClusterLayout.ZONE_COUNT).forEach(zone -> moveReplica(partition, zone));
            case CHANGE_TARGET -> {
                moveReplica(partition, zoneIndex);
                long delayNanos = random.nextLong(MILLISECOND << random.nextInt(4, 9));
                cluster.getScheduler().schedule(delayNanos, () -> moveReplica(partition, zoneIndex));
            }
            case GROW ->
                streamPartitions().filter(_ -> random.nextInt(3) > 0).forEach(each -> setTarget(each, node.getId()));
            case SHRINK -> drainNode(node, false);
            case REPLACE_DEAD_NODE -> drainNode(node, cluster.canDestroyNode(node));
            case CHANGE_PREFERRED_OWNER -> metadata.setPreferredZone(partition, zoneIndex);
        }
    }

    /** Returns whether every drained node has left the map. */
    boolean isIdle() {
        return leavingNodes.isEmpty();
    }

    /** Moves a replica to another node of its zone than the present target, which may cancel a move. */
    private void moveReplica(int partition, int zoneIndex) {
        int targetId =
                cluster.getLayout().getTargetReplicas(partition).get(zoneIndex).id();
        List<SimulatedNode> others = listCandidates(zoneIndex).stream()
                .filter(node -> node.getId() != targetId)
                .toList();
        if (!others.isEmpty()) {
            setTarget(partition, pickElement(others).getId());
        }
    }

    private void setTarget(int partition, int nodeId) {
        if (cluster.getLayout().isMoving(partition)) {
            cluster.countEvent("changed_targets");
        }
        metadata.moveReplica(partition, nodeId);
        trace.accept("partition=%s moves to node=%s in version=%s"
                .formatted(partition, nodeId, cluster.getLayout().getVersion()));
    }

    private void drainNode(SimulatedNode node, boolean isDestroyed) {
        int zoneIndex = SimulatedCluster.getZoneIndex(node.getId());
        if (listCandidates(zoneIndex).size() < 2 || cluster.getLayout().findNode(node.getId()) == null) {
            return;
        }
        if (isDestroyed) {
            trace.accept("node=%s is destroyed".formatted(node.getId()));
            cluster.countEvent("destroyed_nodes");
            node.setDestroyed(true);
        }
        leavingNodes.add(node);
        streamPartitions()
                .filter(partition -> cluster.getLayout()
                                .getTargetReplicas(partition)
                                .get(zoneIndex)
                                .id()
                        == node.getId())
                .forEach(partition -> moveReplica(partition, zoneIndex));
        removeWhenDrained(node);
    }

    private void removeWhenDrained(SimulatedNode node) {
        if (cluster.isHolder(node)) {
            cluster.getScheduler().schedule(10 * MILLISECOND, () -> removeWhenDrained(node));
            return;
        }
        trace.accept("node=%s is removed".formatted(node.getId()));
        cluster.countEvent("removed_nodes");
        metadata.removeNode(node.getId());
        leavingNodes.remove(node);
        if (node.isDestroyed() && random.nextBoolean()) {
            // The machine was not dead after all, and returns with its old map and replicas.
            metadata.setReachable(node.getId(), false);
            node.setDestroyed(false);
            node.start();
        }
    }

    private List<SimulatedNode> listCandidates(int zoneIndex) {
        return cluster.getNodes().stream()
                .filter(node -> SimulatedCluster.getZoneIndex(node.getId()) == zoneIndex)
                .filter(node -> !node.isDestroyed() && !leavingNodes.contains(node))
                .toList();
    }

    private IntStream streamPartitions() {
        return IntStream.range(0, cluster.getLayout().getPartitionCount());
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
