package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.WrittenOffsets;
import com.nivaro.velocity.client.internal.routing.CallTimer;
import com.nivaro.velocity.client.internal.routing.PartitionRoute;
import com.nivaro.velocity.client.internal.routing.PositionCheck;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One call of the public API: what its requests share, and how they are built.
 *
 * @param timer null unless the call has one request, which reports to the observer itself
 */
public record Call(
        Submitter submitter,
        ClusterMetadata cluster,
        long deadlineNanos,
        @Nullable CallTimer timer) {
    private static final int TYPICAL_BOUNDS_BYTES = 24;

    public Call(Submitter submitter, ClusterMetadata cluster, long deadlineNanos) {
        this(submitter, cluster, deadlineNanos, null);
    }

    public <T> Request<T> submitWrite(FrameType type, int partition, ByteWriter body, Request.Decoder<T> decoder) {
        return cluster.hasClearValue(type, body)
                ? submitUnrouted(type, partition, body, NodeAddress.NO_NODE, decoder)
                : submitEncoded(new Request<>(Request.Kind.WRITE, type, partition, body, deadlineNanos, decoder));
    }

    /** Binds the idempotency key of {@code bindingBody}, and then sends the decision in {@code body} to the partition of its primary key. */
    public <T> CompletableFuture<T> submitDecision(
            int bindingPartition,
            ByteWriter bindingBody,
            int keyPartition,
            ByteWriter body,
            Request.Decoder<T> decoder) {
        Request<Boolean> binding = submitWrite(
                FrameType.BIND,
                bindingPartition,
                bindingBody,
                (answer, partition, nodeId) ->
                        BindingAnswer.read(answer, partition).isNew());
        return binding.thenCompose(isNew -> submitWrite(FrameType.DECIDE, keyPartition, body, decoder)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof VelocityException cause
                                        && !cause.isOutcomeUnknown()
                                        && (isNew || binding.hasUnansweredAttempt())
                                ? Request.getErrorAfterBinding(cause)
                                : failure)));
    }

    /**
     * Sends {@code query} after the freshness bounds that every read starts with. The caller repeats a partial read with
     * {@link #retryWithoutWrittenOffsets}, because that takes another query.
     */
    public <T> CompletableFuture<T> submitRead(
            FrameType type,
            int partition,
            boolean secondaryKey,
            ByteWriter query,
            ReadConstraints options,
            Request.Decoder<T> decoder) {
        if (options.maxStalenessMillis() == 0 || (secondaryKey && options.allowPartial())) {
            return submitReadOnce(type, partition, secondaryKey, query, options, decoder);
        }
        return retryWithoutWrittenOffsets(
                call -> call.submitReadOnce(type, partition, secondaryKey, query, options, decoder),
                call -> call.submitReadOnce(
                        type,
                        partition,
                        secondaryKey,
                        query,
                        new ReadConstraints.Fixed(0, options.minPosition(), options.pinnedNodeId()),
                        decoder));
    }

    /**
     * Accepted data loss can take a write of this client, whose offset {@code read} names. {@code currentRead} then
     * reflects all others without naming them. The read fails if a write was lost without an operator's acceptance.
     */
    public <T> CompletableFuture<T> retryWithoutWrittenOffsets(
            Function<Call, CompletableFuture<T>> read, Function<Call, CompletableFuture<T>> currentRead) {
        if (!hasWrittenOffsets()) {
            return read.apply(this);
        }
        Call untimedCall = new Call(submitter, cluster, deadlineNanos);
        return read.apply(untimedCall)
                .exceptionallyCompose(failure ->
                        failure instanceof VelocityException refusal && refusal.getCode() == ErrorCode.INVALID_TOKEN
                                ? checkWrittenOffsets().thenCompose(checked -> currentRead.apply(untimedCall))
                                : CompletableFuture.failedFuture(failure));
    }

    private <T> CompletableFuture<T> submitReadOnce(
            FrameType type,
            int partition,
            boolean secondaryKey,
            ByteWriter query,
            ReadConstraints options,
            Request.Decoder<T> decoder) {
        ByteWriter body = new ByteWriter(query.getSize() + TYPICAL_BOUNDS_BYTES);
        boolean mayOmitWrites = options.maxStalenessMillis() > 0 || (secondaryKey && options.allowPartial());
        boolean hasMinPosition = writeBounds(body, partition, secondaryKey, options, mayOmitWrites);
        body.writeBytes(query.getArray(), 0, query.getSize());
        if (cluster.hasClearValue(type, body)) {
            // The partition is unknown, so the minimum positions of all are sent.
            body.clear();
            writeBounds(body, partition, true, options, mayOmitWrites);
            body.writeBytes(query.getArray(), 0, query.getSize());
            return submitUnrouted(type, partition, body, options.pinnedNodeId(), decoder);
        }
        int readClass = PartitionRoute.getReadClass(options.maxStalenessMillis() > 0, hasMinPosition, secondaryKey);
        return submitEncodedRead(type, partition, body, readClass, options.pinnedNodeId(), decoder);
    }

    /** Sends a read whose {@code body} starts with its freshness bounds. */
    public <T> CompletableFuture<T> submitEncodedRead(
            FrameType type,
            int partition,
            ByteWriter body,
            int readClass,
            int pinnedNodeId,
            Request.Decoder<T> decoder) {
        Request<T> request = new Request<>(Request.Kind.READ, type, partition, body, deadlineNanos, decoder);
        request.readClass = type.readsHistory() ? PartitionRoute.HISTORY_READ_CLASS : readClass;
        request.pinnedNodeId = pinnedNodeId;
        if (request.pinnedNodeId != NodeAddress.NO_NODE && !hasReplica(request.pinnedNodeId, partition)) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "pinnedNodeId=%s holds no replica of partition %s".formatted(request.pinnedNodeId, partition));
        }
        return submitEncoded(request);
    }

    /** Sends a request with an empty body to the shard of {@code partition}, or to {@code shardIndex} if it is set. */
    public <T> CompletableFuture<T> submitOperatorRequest(
            FrameType type, int nodeId, int partition, int shardIndex, Request.Decoder<T> decoder) {
        return submitOperatorRequest(type, nodeId, partition, shardIndex, new ByteWriter(0), decoder);
    }

    public <T> CompletableFuture<T> submitOperatorRequest(
            FrameType type, int nodeId, int partition, int shardIndex, ByteWriter body, Request.Decoder<T> decoder) {
        Request<T> request = new Request<>(Request.Kind.OPERATOR, type, partition, body, deadlineNanos, decoder);
        request.pinnedNodeId = nodeId;
        request.shardIndex = shardIndex;
        return submitter.submit(request);
    }

    public boolean hasReplica(int nodeId, int partition) {
        return cluster.getLayout().hasReplica(partition, nodeId);
    }

    /** {@code affinity} is the partition of the clear key, which is neither sent nor where the key is stored. */
    private <T> Request<T> submitUnrouted(
            FrameType type, int affinity, ByteWriter body, int pinnedNodeId, Request.Decoder<T> decoder) {
        Request<T> request = new Request<>(
                Request.Kind.UNROUTED,
                type,
                pinnedNodeId == NodeAddress.NO_NODE ? UnroutedRequest.ANY_REPLICA : UnroutedRequest.LOCAL_REPLICA,
                body,
                deadlineNanos,
                (answer, unusedPartition, routerNodeId) -> {
                    int partition = Objects.checkIndex(
                            answer.readVarInt(), cluster.getLayout().getPartitionCount());
                    return decoder.decodeAnswer(answer, partition, answer.readVarInt());
                });
        request.affinity = affinity;
        request.pinnedNodeId = pinnedNodeId;
        return submitEncoded(request);
    }

    private <T> Request<T> submitEncoded(Request<T> request) {
        request.encoder = cluster;
        request.timer = timer;
        return submitter.submit(request);
    }

    /** Fails if one of them is lost. A partition that does not answer in half of the remaining time is left out. */
    private CompletableFuture<?> checkWrittenOffsets() {
        WrittenOffsets offsets = cluster.getWrittenOffsets();
        long checkDeadlineNanos = deadlineNanos - (deadlineNanos - MonotonicClock.nanoTime()) / 2;
        return CompletableFuture.allOf(IntStream.range(0, cluster.getLayout().getPartitionCount())
                .filter(partition -> offsets.canCheckPositions() && offsets.getReadBound(partition) > 0)
                .mapToObj(partition -> PositionCheck.checkOffset(
                                submitter::submit, partition, offsets.getReadBound(partition), true, checkDeadlineNanos)
                        .handle((check, failure) -> {
                            if (check != null) {
                                check.recordStatus(offsets);
                                if (check.status() == PositionStatus.LOST) {
                                    throw check.createError();
                                }
                            }
                            return true;
                        }))
                .toArray(CompletableFuture<?>[]::new));
    }

    private boolean hasWrittenOffsets() {
        for (int partition = 0; partition < cluster.getLayout().getPartitionCount(); partition++) {
            if (cluster.getWrittenOffsets().getReadBound(partition) > 0) {
                return true;
            }
        }
        return false;
    }

    /** Only a secondary key depends on partitions other than its own. Returns whether any position was written. */
    private boolean writeBounds(
            ByteWriter body, int partition, boolean secondaryKey, ReadConstraints options, boolean mayOmitWrites) {
        Token token = options.minPosition();
        if (token != null) {
            token.requireCluster(cluster.getLayout());
        }
        int firstPartition = secondaryKey ? 0 : partition;
        long[] offsets = new long[secondaryKey ? cluster.getLayout().getPartitionCount() : 1];
        WrittenOffsets writtenOffsets = cluster.getWrittenOffsets();
        for (int index = 0; index < offsets.length; index++) {
            // Any other read reflects the client's acknowledged writes anyway.
            offsets[index] = mayOmitWrites ? writtenOffsets.getReadBound(firstPartition + index) : 0;
        }
        return ReadBounds.write(
                body, options.maxStalenessMillis(), firstPartition, offsets, token, writtenOffsets.canCheckPositions());
    }
}
