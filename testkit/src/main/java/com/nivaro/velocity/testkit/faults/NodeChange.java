package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.testkit.cluster.ClusterScaler;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import java.time.Duration;
import java.util.List;

/** Adds a node, drains and removes one, or does both. */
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
        supervisor = target.supervisor();
        probe = target.probe();
        client = target.getCluster().connectClient(REQUEST_TIMEOUT);
        scaler = new ClusterScaler(client, target.getCluster(), _ -> {});
        drainedNodeIds = drainsNode ? List.of(target.getNodeId()) : List.of();
        planned = addsNode
                ? scaler.startLocalNodes(List.of(target.node().zone()), drainedNodeIds)
                : scaler.submitRebalance(List.of(), drainedNodeIds);
        addedNodeIds =
                addsNode ? List.of(target.getCluster().getNodes().getLast().id()) : List.of();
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
        Duration timeout = probe.getRecoveryTimeout();
        if (!supervisor.superviseUntil(timeout, () -> !isRunning())) {
            ClusterStatus status = client.getStatus();
            throw new IllegalStateException("moves remain after %s s: %s".formatted(timeout.toSeconds(), status));
        }
        if (!drainedNodeIds.isEmpty()) {
            drainedNodeIds.forEach(supervisor::releaseNode);
            checkMembers(scaler.removeNodes(drainedNodeIds));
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
