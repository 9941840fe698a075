package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.client.ClusterStatus;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Replaces the target by a new node, with another fault in mid-move. The number of nodes ends as it began. */
final class MembershipFaults {
    private MembershipFaults() {}

    static Injection replaceDeadNode(FaultTarget target) {
        target.supervisor().killNode(target.getNodeId());
        return replaceNode(target, null);
    }

    /** {@code fault}, if any, hits the old node, the new one or the leader of the metadata group. */
    static Injection replaceNode(FaultTarget target, @Nullable Function<FaultTarget, Injection> fault) {
        try (NodeChange change = new NodeChange(target, /* addsNode= */ true, /* drainsNode= */ true)) {
            int newNodeId = change.getAddedNodeIds().getFirst();
            change.waitUntilStarted(target.supervisor());
            Injection injection =
                    fault == null ? Injection.createHit("dead") : injectInMidMove(target, newNodeId, fault);
            try {
                change.finishOperation();
            } catch (IllegalStateException failure) {
                throw new IllegalStateException(injection.description() + ": " + failure.getMessage(), failure);
            }
            return new Injection(
                    "%s; replaced by node %s".formatted(injection.description(), newNodeId), injection.isMissed());
        }
    }

    private static Injection injectInMidMove(
            FaultTarget target, int newNodeId, Function<FaultTarget, Injection> fault) {
        ClusterStatus status = target.probe().getStatus();
        if (status.moves().isEmpty() && status.plannedMoveCount() == 0) {
            return Injection.createMiss("the moves were complete");
        }
        int leaderId = status.metadataGroup().ownerNodeId();
        int failingNodeId =
                target.chooseElement(List.of(target.getNodeId(), newNodeId, leaderId > 0 ? leaderId : newNodeId));
        FaultTarget failingNode = target.withNode(target.getCluster().getNode(failingNodeId));
        return Injection.createHit(
                "node %s %s".formatted(failingNodeId, fault.apply(failingNode).description()));
    }
}
