package com.nivaro.velocity.client;

import com.nivaro.velocity.client.ClusterStatus.Node;
import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.CallExecutor;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps {@link VelocityClient#acceptDataLoss} from giving up a node that runs. The node that gets the command cannot see
 * one that only the client or a third node reaches. See {@code journal/bugs/data-loss/unnamed-survivor-given-up.md}.
 */
final class SurvivorCheck {
    private SurvivorCheck() {}

    /** Checks the status of all nodes, and again if one of them has announced a map with further nodes meanwhile. */
    static CompletableFuture<Void> checkSurvivors(CallExecutor calls, LossCommand command) {
        Call call = calls.createStep();
        ClusterLayout askedLayout = call.cluster().getLayout();
        return StatusMerger.requestStatus(call).thenCompose(status -> {
            ClusterLayout layout = calls.createStep().cluster().getLayout();
            requireStoppedNodes(status.nodes(), command);
            if (!askedLayout.getNodes().containsAll(layout.getNodes())) {
                return checkSurvivors(calls, command);
            }
            requireUsableTarget(layout, status.nodes(), command);
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Throws {@link ErrorCode#NO_QUORUM} if the client or any node reaches a node that {@code command} gives up. */
    static void requireStoppedNodes(List<Node> nodes, LossCommand command) {
        if (command.givenUpNodeIds().contains(command.nodeId())) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT, "node %s cannot give up itself".formatted(command.nodeId()));
        }
        List<Integer> runningIds = command.givenUpNodeIds().stream()
                .filter(peerId -> nodes.stream()
                        .anyMatch(node -> (node.id() == peerId && node.reachable()) || reportsRunning(node, peerId)))
                .sorted()
                .toList();
        if (!runningIds.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM,
                    ("nodes %s are running or starting, or were in the last 5 s, and may have acknowledged writes; let them start,"
                                    + " repair their links to node %s or the addresses in their `nodes` lists, or stop them to give up their writes")
                            .formatted(runningIds, command.nodeId()));
        }
    }

    /** Throws unless the node of {@code command} is reachable, and gives up no node that {@code command} does not name. */
    static void requireUsableTarget(ClusterLayout layout, List<Node> nodes, LossCommand command) {
        int nodeId = command.nodeId();
        Node target = nodes.stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new VelocityException(
                        ErrorCode.INVALID_INPUT, "node id=%s is not in the cluster".formatted(nodeId)));
        if (!target.reachable()) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM, "node %s is unreachable at %s".formatted(nodeId, target.address()));
        }
        if (target.counters().getOrDefault(FeatureRange.MAX_LEVEL_COUNTER, 0L) >= FeatureRange.THIRD_LEVEL) {
            return;
        }
        // A node of release 0.3.0 ignores the body of the request, and gives up every silent node.
        List<Integer> unnamedIds = nodes.stream()
                .map(Node::id)
                .filter(peerId -> !command.givenUpNodeIds().contains(peerId) && lacksInput(target, peerId))
                .filter(peerId -> layout.streamGroups()
                        .anyMatch(group -> layout.hasReplica(group, nodeId) && layout.hasReplica(group, peerId)))
                .toList();
        if (!unnamedIds.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM,
                    ("node %s runs release 0.3.0 and gets no input from nodes %s, which it would give up;"
                                    + " start them, repair their links, or name them with --give-up")
                            .formatted(nodeId, unnamedIds));
        }
    }

    private static boolean lacksInput(Node node, int peerId) {
        return node.counters().containsKey(NodeConditions.UNREACHABLE_NODE_PREFIX + peerId)
                || !reportsRunning(node, peerId);
    }

    private static boolean reportsRunning(Node node, int peerId) {
        return node.counters().containsKey(NodeConditions.RUNNING_NODE_PREFIX + peerId);
    }
}
