package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Status, checkpoints, the confirmation of disks and the acceptance of data loss. */
public final class OperatorCalls {
    private OperatorCalls() {}

    /** Asks every replica for a checkpoint, except one that is moving to its node and may not exist yet. */
    public static CompletableFuture<Void> writeCheckpoints(Call call) {
        ClusterLayout layout = call.cluster().getLayout();
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (int partition = 0; partition < layout.getPartitionCount(); partition++) {
            for (NodeAddress node : layout.getReplicas(partition)) {
                answers.add(sendToReplica(call, FrameType.CHECKPOINT, node.id(), partition, new ByteWriter(0)));
            }
        }
        // A checkpoint changes nothing that a caller can observe.
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    }

    public static CompletableFuture<Void> acceptDataLoss(Call call, LossCommand command) {
        return sendToAllGroups(
                call,
                FrameType.ACCEPT_DATA_LOSS,
                command.nodeId(),
                body -> LossCommand.writeGivenUpNodeIds(body, command.givenUpNodeIds()));
    }

    public static CompletableFuture<Void> confirmDisks(Call call, int nodeId) {
        return sendToAllGroups(call, FrameType.CONFIRM_DISKS, nodeId, body -> {});
    }

    /** Sends a command to every replica of {@code nodeId}, including that of the metadata group. */
    private static CompletableFuture<Void> sendToAllGroups(
            Call call, FrameType type, int nodeId, Consumer<ByteWriter> bodyEncoder) {
        ClusterLayout layout = call.cluster().getLayout();
        if (layout.findNode(nodeId) == null) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, "node id=%s is not in the cluster".formatted(nodeId));
        }
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        layout.streamGroups().filter(group -> layout.hasReplica(group, nodeId)).forEach(group -> {
            ByteWriter body = new ByteWriter();
            bodyEncoder.accept(body);
            answers.add(sendToReplica(call, type, nodeId, group, body));
        });
        return requireAllParts(answers);
    }

    private static CompletableFuture<Boolean> sendToReplica(
            Call call, FrameType type, int nodeId, int partition, ByteWriter body) {
        return call.submitOperatorRequest(
                type, nodeId, partition, Request.NONE, body, (answer, answerPartition, answerNodeId) -> true);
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
