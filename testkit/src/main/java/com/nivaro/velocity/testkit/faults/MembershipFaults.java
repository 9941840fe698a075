package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.testkit.cluster.ClusterScaler;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Replaces the target by a new node, with another fault in mid-move. The number of nodes ends as it began. */
final class MembershipFaults {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private MembershipFaults() {}

    static Injection replaceDeadNode(FaultTarget target) {
        target.supervisor().killNode(target.getNodeId());
        return replaceNode(target, null);
    }

    /** {@code fault}, if any, hits the old node, the new one or the leader of the metadata group. */
    static Injection replaceNode(FaultTarget target, @Nullable Function<FaultTarget, Injection> fault) {
        NodeSupervisor supervisor = target.supervisor();
        try (VelocityClient client = target.getCluster().connectClient(REQUEST_TIMEOUT)) {
            ClusterScaler scaler = new ClusterScaler(client, target.getCluster(), _ -> {});
            List<Integer> oldNodeIds = List.of(target.getNodeId());
            MetadataState planned = scaler.addLocalNodes(List.of(target.node().zone()), oldNodeIds);
            int newNodeId = target.getCluster().getNodes().getLast().id();
            supervisor.startNode(newNodeId);
            Injection injection =
                    fault == null ? Injection.createHit("dead") : injectInMidMove(target, client, newNodeId, fault);
            Duration timeout = target.probe().getRecoveryTimeout();
            if (!supervisor.superviseUntil(timeout, () -> isComplete(client.getMetadata(), planned))) {
                throw new IllegalStateException("moves remain after %d s (%s): %s"
                        .formatted(timeout.toSeconds(), injection.description(), client.getStatus()));
            }
            supervisor.releaseNode(target.getNodeId());
            scaler.removeNodes(oldNodeIds);
            return new Injection(
                    "%s; replaced by node %d".formatted(injection.description(), newNodeId), injection.isMissed());
        }
    }

    private static Injection injectInMidMove(
            FaultTarget target, VelocityClient client, int newNodeId, Function<FaultTarget, Injection> fault) {
        ClusterStatus status = client.getStatus();
        if (status.moves().isEmpty() && status.plannedMoveCount() == 0) {
            return Injection.createMiss("the moves were complete");
        }
        int leaderId = status.metadataGroup().ownerNodeId();
        int failingNodeId =
                target.chooseElement(List.of(target.getNodeId(), newNodeId, leaderId > 0 ? leaderId : newNodeId));
        FaultTarget failingNode = new FaultTarget(
                target.supervisor(), target.probe(), target.getCluster().getNode(failingNodeId), target.random());
        return Injection.createHit(
                "node %d %s".formatted(failingNodeId, fault.apply(failingNode).description()));
    }

    private static boolean isComplete(MetadataState state, MetadataState planned) {
        return state.version() >= planned.version() && state.countRemainingMoves() == 0;
    }
}
