package com.nivaro.velocity.client;

import com.nivaro.velocity.client.ClusterStatus.Node;
import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.CallExecutor;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Keeps {@link VelocityClient#acceptDataLoss} from giving up a survivor that only the client or a third node can reach. See
 * {@code journal/bugs/data-loss/reachable-survivor-given-up.md}.
 */
final class SurvivorCheck {
    /** A node that has just started answers status before its links are up. */
    private static final long LINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private SurvivorCheck() {}

    /**
     * Checks the status of all nodes, and again if one of them has announced a map with further nodes meanwhile, or if a
     * link may still be starting.
     */
    static CompletableFuture<Void> checkSurvivors(CallExecutor calls, int nodeId) {
        return checkSurvivors(
                calls, nodeId, MonotonicClock.nanoTime() + LINK_TIMEOUT_NANOS, ConcurrentHashMap.newKeySet());
    }

    private static CompletableFuture<Void> checkSurvivors(
            CallExecutor calls, int nodeId, long linkDeadlineNanos, Set<Integer> runningIds) {
        Call call = calls.createStep();
        ClusterLayout askedLayout = call.cluster().getLayout();
        return StatusMerger.requestStatus(call).thenCompose(status -> {
            ClusterLayout layout = calls.createStep().cluster().getLayout();
            if (!askedLayout.getNodes().containsAll(layout.getNodes())) {
                return checkSurvivors(calls, nodeId, linkDeadlineNanos, runningIds);
            }
            try {
                requireConnectedSurvivors(layout, status.nodes(), nodeId, runningIds);
            } catch (VelocityException refusal) {
                if (refusal.getCode() != ErrorCode.NO_QUORUM || MonotonicClock.nanoTime() - linkDeadlineNanos >= 0) {
                    throw refusal;
                }
                return CompletableFuture.runAsync(() -> {}, RETRY_EXECUTOR)
                        .thenCompose(ignored -> checkSurvivors(calls, nodeId, linkDeadlineNanos, runningIds));
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Throws {@link ErrorCode#NO_QUORUM} if {@code nodeId} may lack input from a running holder of one of its groups. */
    static void requireConnectedSurvivors(ClusterLayout layout, List<Node> nodes, int nodeId) {
        requireConnectedSurvivors(layout, nodes, nodeId, new HashSet<>());
    }

    /** Adds to {@code runningIds}, so that a survivor still counts if it misses a later status request. */
    private static void requireConnectedSurvivors(
            ClusterLayout layout, List<Node> nodes, int nodeId, Set<Integer> runningIds) {
        nodes.stream()
                .filter(peer -> peer.reachable() || nodes.stream().anyMatch(node -> reportsRunning(node, peer.id())))
                .forEach(peer -> runningIds.add(peer.id()));
        Node target = nodes.stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new VelocityException(
                        ErrorCode.INVALID_INPUT, "node id=%s is not in the cluster".formatted(nodeId)));
        if (!target.reachable()) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM, "node %s is unreachable at %s".formatted(nodeId, target.address()));
        }
        List<Integer> survivorIds = nodes.stream()
                .map(Node::id)
                .filter(runningIds::contains)
                .filter(peerId -> lacksInput(target, peerId))
                .filter(peerId -> layout.streamGroups()
                        .anyMatch(group -> layout.hasReplica(group, nodeId) && layout.hasReplica(group, peerId)))
                .toList();
        if (!survivorIds.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM,
                    ("nodes %s are running and may have acknowledged writes, but node %s gets no input from them;"
                                    + " repair the link, or correct the addresses in their `nodes` lists and restart them,"
                                    + " or stop them to give up their writes")
                            .formatted(survivorIds, nodeId));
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
