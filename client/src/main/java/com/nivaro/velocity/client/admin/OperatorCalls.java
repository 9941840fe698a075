package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Status, checkpoints and the acceptance of data loss. */
public final class OperatorCalls {
    private OperatorCalls() {}

    /** Sends a request of {@code type} to every replica on the nodes {@code nodeIds}, and waits for all of them. */
    public static CompletableFuture<Void> sendToReplicas(Call call, FrameType type, List<Integer> nodeIds) {
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (int nodeId : nodeIds) {
            if (call.cluster().getLayout().getNodes().stream().noneMatch(node -> node.id() == nodeId)) {
                throw new VelocityException(
                        ErrorCode.INVALID_INPUT, "node id=%s is not in the cluster".formatted(nodeId));
            }
            List<Integer> partitions =
                    new ArrayList<>(call.cluster().getLayout().getPartitions(nodeId, 0, 1));
            if (type == FrameType.ACCEPT_DATA_LOSS && call.hasReplica(nodeId, ClusterLayout.METADATA_PARTITION)) {
                partitions.add(ClusterLayout.METADATA_PARTITION);
            }
            if (type == FrameType.CHECKPOINT) {
                // A replica that is moving here may not exist yet.
                ClusterLayout layout = call.cluster().getLayout();
                partitions.removeIf(partition -> !layout.getReplicas(partition).contains(layout.findNode(nodeId)));
            }
            for (int partition : partitions) {
                answers.add(call.submitOperatorRequest(
                        type, nodeId, partition, Request.NONE, (answer, answerPartition, answerNodeId) -> true));
            }
        }
        // A checkpoint changes nothing that a caller can observe.
        return type == FrameType.CHECKPOINT
                ? CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                : requireAllParts(answers);
    }

    /** Waits for a command that consists of several requests. It fails with "no effect" only if none of them had one. */
    static CompletableFuture<Void> requireAllParts(List<? extends CompletableFuture<?>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .exceptionally(firstFailure -> {
                    List<VelocityException> refusals = new ArrayList<>();
                    for (CompletableFuture<?> part : parts) {
                        try {
                            FutureResults.getResult(part);
                        } catch (VelocityException refusal) {
                            refusals.add(refusal);
                        }
                    }
                    if (refusals.size() == parts.size()) {
                        throw refusals.stream()
                                .filter(VelocityException::isOutcomeUnknown)
                                .findFirst()
                                .orElse(refusals.get(0));
                    }
                    throw new VelocityException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "the command has taken effect in at least %s of %s partitions; repeat it: %s"
                                    .formatted(
                                            parts.size() - refusals.size(),
                                            parts.size(),
                                            refusals.get(0).getMessage()));
                });
    }

    /** Asks shard 0 first, because the node's shard count is certain only once it has answered. */
    public static CompletableFuture<List<ShardStatus>> getShardStatuses(Call call, int nodeId) {
        IntFunction<CompletableFuture<ShardStatus>> requestStatus = shardIndex -> call.submitOperatorRequest(
                FrameType.STATUS, nodeId, 0, shardIndex, (answer, partition, answerNodeId) -> ShardStatus.read(answer));
        CompletableFuture<ShardStatus> firstAnswer = requestStatus.apply(0);
        return firstAnswer.thenCompose(firstStatus -> {
            List<CompletableFuture<ShardStatus>> answers = IntStream.range(
                            0, call.submitter().getShardCount(nodeId))
                    .mapToObj(shardIndex -> shardIndex == 0 ? firstAnswer : requestStatus.apply(shardIndex))
                    .toList();
            return FutureResults.whenAllDone(
                    answers,
                    () -> answers.stream().map(FutureResults::getResult).toList());
        });
    }
}
