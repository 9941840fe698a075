package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.MetadataCalls;
import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FencingBarrier;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.call.Submitter;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.client.internal.codec.WrittenOffsets;
import com.nivaro.velocity.client.internal.routing.PartitionRoute;
import com.nivaro.velocity.client.internal.routing.PositionCheck;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hashes and routes {@link UnroutedRequest}s inside a node, through a client that has every hash key. Applications do not
 * use it. Thread-safe.
 */
public final class RequestRouter {
    private final VelocityClient client;
    private final Submitter submitter;

    /**
     * The answer to an unrouted request.
     *
     * @param body the partition, the id of the node that has answered, and that node's answer
     * @param schemaVersion the wire version that the receiver needs to decode {@code body}
     */
    public record RoutedAnswer(ByteWriter body, long schemaVersion) {}

    public RequestRouter(VelocityClient client) {
        this.client = client;
        submitter = client.getSubmitter();
    }

    /**
     * Starts the request in {@code body}, which is not used after this call.
     *
     * @param schemaVersion the latest wire version that the request's sender has been told
     * @param pinnedNodeId the node that must answer a read, or {@code NodeAddress.NO_NODE}
     * @throws com.nivaro.velocity.protocol.codec.MalformedDataException if {@code body} is malformed
     */
    public CompletableFuture<RoutedAnswer> routeRequest(
            FrameType type, ByteReader body, long schemaVersion, int pinnedNodeId, long deadlineNanos) {
        ClusterMetadata cluster = getMetadata(schemaVersion);
        UnroutedRequest request = hashRequest(cluster, type, body);
        Request.Decoder<RoutedAnswer> decoder = (answer, partition, nodeId) -> {
            ByteWriter routed = new ByteWriter(answer.getRemaining() + 32).writeVarLong(partition);
            routed.writeVarLong(nodeId).writeBytes(answer.getArray(), answer.getOffset(), answer.getRemaining());
            if (type == FrameType.READ_EVENT && holdsEvent(answer, partition)) {
                request.writePrimaryKeyField(routed);
            }
            return new RoutedAnswer(routed, cluster.getSchema().getWireVersion());
        };
        Call call = new Call(submitter, cluster, deadlineNanos);
        int partition = request.findPartition(cluster.getLayout().getPartitionCount());
        if (type.isForwardable()) {
            Request<RoutedAnswer> write = call.submitWrite(type, partition, request.getBody(), decoder);
            return type == FrameType.BIND ? write.thenApply(answer -> markPossiblyNew(answer, write)) : write;
        }
        int readClass = PartitionRoute.getReadClass(
                ReadBounds.allowsStaleness(request.getBody()),
                ReadBounds.hasMinPosition(request.getBody()),
                request.readsSecondaryKey());
        return call.submitEncodedRead(type, partition, request.getBody(), readClass, pinnedNodeId, decoder);
    }

    /** Answers with the partition to which {@link #routeRequest} would send the request in {@code body}. */
    public RoutedAnswer lookUpPartition(FrameType type, ByteReader body, long schemaVersion) {
        ClusterMetadata cluster = getMetadata(schemaVersion);
        int partition = hashRequest(cluster, type, body)
                .findPartition(cluster.getLayout().getPartitionCount());
        return new RoutedAnswer(new ByteWriter().writeVarLong(partition), schemaVersion);
    }

    /**
     * As {@link VelocityClient#appendAsync}. {@code admission} gets each answer that would be held while included keys are
     * read; if it refuses one, the keys that depend on it are missing.
     */
    public CompletableFuture<AppendResult> appendEvent(
            String stream, Event event, AppendOptions options, Predicate<Object> admission) {
        return client.appendAsync(stream, event, options, admission);
    }

    /**
     * Fails with {@link ErrorCode#INVALID_TOKEN} unless the cluster has kept every offset of {@code token}.
     *
     * @param reportListener unless it is null, an offset that was lost without an operator's acceptance stops its
     *     partition's decisions, and this first gets that partition
     */
    public CompletableFuture<Boolean> requireKeptOffsets(
            Token token, @Nullable IntConsumer reportListener, long deadlineNanos) {
        ClusterMetadata cluster = submitter.getMetadata();
        if (cluster == null) {
            throw createMissingSchemaError();
        }
        token.requireCluster(cluster.getLayout());
        WrittenOffsets offsets = cluster.getWrittenOffsets();
        if (!offsets.canCheckPositions()) {
            // This client can have connected before the level was activated.
            return MetadataCalls.readMetadata(new Call(submitter, cluster, deadlineNanos))
                    .thenCompose(state -> {
                        offsets.recordFeatureLevel(state.featureLevels().activeLevel());
                        if (!offsets.canCheckPositions()) {
                            throw new VelocityException(
                                    ErrorCode.INVALID_INPUT,
                                    "min_position on a write needs `velocity upgrade finalize`");
                        }
                        return requireKeptOffsets(token, reportListener, deadlineNanos);
                    });
        }
        List<CompletableFuture<PositionCheck>> checks = new ArrayList<>();
        token.forEachOffset((partition, offset) -> checks.add(PositionCheck.checkOffset(
                request -> {
                    if (reportListener != null && request.kind == Request.Kind.WRITE) {
                        reportListener.accept(partition);
                    }
                    submitter.submit(request);
                },
                partition,
                offset,
                reportListener != null,
                deadlineNanos)));
        return FutureResults.whenAllDone(checks, () -> {
            for (CompletableFuture<PositionCheck> result : checks) {
                PositionCheck check = FutureResults.getResult(result);
                if (check.status() != PositionStatus.KEPT) {
                    throw check.createError();
                }
            }
            return true;
        });
    }

    /** Returns the partition that a read of the key needs. Throws {@link VelocityException} if that is unknown. */
    public int findPartition(String streamName, String keyName, String keyValue) {
        ClusterMetadata cluster = submitter.getMetadata();
        if (cluster == null) {
            throw createMissingSchemaError();
        }
        StreamCodec stream = cluster.getStream(streamName);
        return cluster.writeKeyValue(new ByteWriter(), stream, stream.getKeyIndex(keyName), keyValue);
    }

    /** Returns the partition of a primary key, or -1 if the request is invalid or needs a newer schema. */
    public int findPrimaryPartition(String streamName, String key) {
        ClusterMetadata cluster = submitter.getMetadata();
        try {
            return cluster == null
                    ? -1
                    : cluster.writeKeyValue(new ByteWriter(), cluster.getStream(streamName), 0, key);
        } catch (VelocityException invalid) {
            return -1;
        }
    }

    /**
     * Fails with {@link ErrorCode#IDENTITY_CONFLICT} if accepted data loss has taken the binding of the idempotency key in
     * the routed decision {@code body}, and kept its outcome for another stream or primary key. It binds nothing.
     *
     * @return the position of a kept outcome for the same stream and primary key, which replaces the lost binding
     */
    public CompletableFuture<Optional<Position>> checkKeptOutcomes(
            byte[] body, FencingBarrier barrier, long schemaVersion, long deadlineNanos) {
        return KeptOutcomeCheck.checkDecision(
                new Call(submitter, getMetadata(schemaVersion), deadlineNanos), body, barrier);
    }

    /**
     * Binds the idempotency key in the routed decision {@code body}, unless a partition that has lost no data binds it to
     * {@code keyPartition}. Fails with {@link ErrorCode#IDENTITY_CONFLICT} if another request has taken the key
     * since accepted data loss.
     */
    public CompletableFuture<?> renewBinding(byte[] body, int keyPartition, long schemaVersion, long deadlineNanos) {
        return BindingRenewal.renewBinding(
                new Call(submitter, getMetadata(schemaVersion), deadlineNanos), body, keyPartition);
    }

    /** Returns the metadata, once a majority of its group has confirmed a replica as current. */
    public CompletableFuture<MetadataState> readConfirmedMetadata(long deadlineNanos) {
        if (submitter.getMetadata() == null) {
            return CompletableFuture.failedFuture(createMissingSchemaError());
        }
        return submitter
                .confirmSchema(deadlineNanos)
                .thenCompose(cluster -> MetadataCalls.readMetadata(new Call(submitter, cluster, deadlineNanos)));
    }

    private static UnroutedRequest hashRequest(ClusterMetadata cluster, FrameType type, ByteReader body) {
        return new UnroutedRequest(
                type,
                body,
                cluster.getSchema(),
                (stream, value) -> cluster.getHasher(stream.name()).hashClearValue(value));
    }

    private static VelocityException createMissingSchemaError() {
        return new VelocityException(ErrorCode.NO_QUORUM, "the node has not loaded the schema yet");
    }

    private ClusterMetadata getMetadata(long schemaVersion) {
        ClusterMetadata cluster = submitter.getMetadata();
        if (cluster == null || cluster.getSchema().getWireVersion() < schemaVersion) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM, "the node has not loaded schema version=%s yet".formatted(schemaVersion));
        }
        return cluster;
    }

    /** The binding is also new if a lost attempt has created it. */
    private static RoutedAnswer markPossiblyNew(RoutedAnswer answer, Request<?> binding) {
        if (binding.hasUnansweredAttempt()) {
            BindingAnswer.markNew(answer.body());
        }
        return answer;
    }

    private static boolean holdsEvent(ByteReader answer, int partition) {
        ReadHeader.read(answer, partition);
        return answer.readBoolean();
    }
}
