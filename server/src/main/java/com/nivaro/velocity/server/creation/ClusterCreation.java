package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.creation.BootstrapStep.Kind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;

/**
 * Runs {@code velocity cluster init} on the node that has received it. Only if every configured node is empty are they
 * all prepared as founders, and only then does the one with the lowest id store the first map, which the others fetch.
 * That write alone creates the cluster, so an interrupted or concurrent attempt needs no cleanup.
 *
 * @param stepSender runs a step on a node, and returns its incarnation
 */
record ClusterCreation(List<NodeAddress> nodes, ToLongBiFunction<NodeAddress, BootstrapStep> stepSender) {
    /** Returns false if the cluster exists. Throws {@link VelocityException} unless every node answers. */
    boolean createCluster(FounderClocks clocks) {
        Map<NodeAddress, CompletableFuture<Long>> incarnations =
                NodeCalls.callNodes(nodes, node -> stepSender.applyAsLong(node, new BootstrapStep(Kind.INSPECT, 0)));
        if (!areAllEmpty(incarnations)) {
            return false;
        }
        clocks.requireAgreement(nodes, node -> stepSender.applyAsLong(node, new BootstrapStep(Kind.READ_CLOCK, 0)));
        NodeAddress firstNode = Collections.min(nodes, Comparator.comparingInt(NodeAddress::id));
        return sendStep(Kind.PREPARE, nodes, incarnations) && sendStep(Kind.COMMIT, List.of(firstNode), incarnations);
    }

    private boolean sendStep(
            Kind kind, List<NodeAddress> recipients, Map<NodeAddress, CompletableFuture<Long>> incarnations) {
        return areAllEmpty(NodeCalls.callNodes(
                recipients,
                node -> stepSender.applyAsLong(
                        node,
                        new BootstrapStep(
                                kind,
                                Objects.requireNonNull(incarnations.get(node)).resultNow()))));
    }

    /** One node that knows the cluster decides the question, even if others are down. */
    private static boolean areAllEmpty(Map<NodeAddress, CompletableFuture<Long>> answers) {
        if (answers.values().stream().anyMatch(ClusterCreation::showsCluster)) {
            return false;
        }
        answers.values().forEach(Futures::getResult);
        return true;
    }

    /** {@code NOT_FOUND} is the answer of a running cluster to a node that has not been added. */
    static boolean showsCluster(CompletableFuture<?> answer) {
        return answer.isCompletedExceptionally()
                && answer.exceptionNow() instanceof VelocityException refusal
                && (refusal.getCode() == ErrorCode.IDENTITY_CONFLICT || refusal.getCode() == ErrorCode.NOT_FOUND);
    }
}
