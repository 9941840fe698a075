package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.testkit.cluster.ClusterScaler;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Adds nodes, drains and removes nodes, or does both. */
final class NodeChange implements Operation {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final NodeSupervisor supervisor;
    private final ClusterProbe probe;
    private final VelocityClient client;
    private final ClusterScaler scaler;
    private final List<Integer> addedNodeIds;
    private final List<Integer> drainedNodeIds;
    private final MetadataState planned;

    /** Starts the moves. A new node joins the zone of the target, and the target is the one that is drained. */
    NodeChange(FaultTarget target, boolean addsNode, boolean drainsNode) {
        this(
                target,
                addsNode ? List.of(target.node().zone()) : List.of(),
                drainsNode ? List.of(target.getNodeId()) : List.of());
    }

    /** Starts the moves, with one new node in each of {@code addedZones}. */
    NodeChange(FaultTarget target, List<String> addedZones, List<Integer> drainedNodeIds) {
        supervisor = target.supervisor();
        probe = target.probe();
        client = target.getCluster().connectClient(REQUEST_TIMEOUT);
        scaler = new ClusterScaler(client, target.getCluster(), _ -> {});
        this.drainedNodeIds = drainedNodeIds;
        planned = addedZones.isEmpty()
                ? scaler.submitRebalance(List.of(), drainedNodeIds)
                : scaler.startLocalNodes(addedZones, drainedNodeIds);
        List<LocalNode> nodes = target.getCluster().getNodes();
        addedNodeIds = nodes.subList(nodes.size() - addedZones.size(), nodes.size()).stream()
                .map(LocalNode::id)
                .toList();
        addedNodeIds.forEach(supervisor::startNode);
    }

    List<Integer> getAddedNodeIds() {
        return addedNodeIds;
    }

    @Override
    public boolean isStarting() {
        return !client.getStatus().nodes().stream()
                .filter(ClusterStatus.Node::reachable)
                .map(ClusterStatus.Node::id)
                .toList()
                .containsAll(addedNodeIds);
    }

    @Override
    public boolean isRunning() {
        MetadataState state = client.getMetadata();
        return state.version() < planned.version() || state.countRemainingMoves() > 0;
    }

    @Override
    public String finishOperation() {
        return finishOperation(LocalNode::deleteData);
    }

    /** {@code dataRemover} gets each drained node after it has stopped. */
    String finishOperation(Consumer<LocalNode> dataRemover) {
        Duration timeout = probe.getRecoveryTimeout();
        if (!supervisor.superviseUntil(timeout, () -> !isRunning())) {
            ClusterStatus status = client.getStatus();
            throw new IllegalStateException("moves remain after %s s: %s".formatted(timeout.toSeconds(), status));
        }
        if (!drainedNodeIds.isEmpty()) {
            drainedNodeIds.forEach(supervisor::releaseNode);
            checkMembers(scaler.removeNodes(drainedNodeIds, dataRemover));
        } else {
            checkMembers(client.getMetadata());
        }
        return "added %s, removed %s, %s moves".formatted(addedNodeIds, drainedNodeIds, planned.countRemainingMoves());
    }

    private void checkMembers(MetadataState state) {
        List<Integer> memberIds =
                state.layout().getNodes().stream().map(NodeAddress::id).sorted().toList();
        List<Integer> expectedIds = supervisor.getCluster().getNodes().stream()
                .map(LocalNode::id)
                .sorted()
                .toList();
        if (!memberIds.equals(expectedIds)) {
            throw new IllegalStateException("the map has the nodes %s, expected %s".formatted(memberIds, expectedIds));
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
