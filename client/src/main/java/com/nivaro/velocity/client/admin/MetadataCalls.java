package com.nivaro.velocity.client.admin;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.codec.WrittenOffsets;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SourceRegistration;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Requests to the metadata group, which are routed like those to a partition. */
public final class MetadataCalls {
    private static final Request.Decoder<MetadataState> DECODER =
            (answer, partition, nodeId) -> MetadataState.read(answer);

    private MetadataCalls() {}

    public static CompletableFuture<MetadataState> submitCommand(Call call, MetadataCommand command, boolean isDryRun) {
        ByteWriter body = new ByteWriter().writeBoolean(isDryRun);
        command.write(body);
        return call.submitWrite(FrameType.METADATA_COMMAND, METADATA_PARTITION, body, DECODER)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof VelocityException refusal && refusal.getCode() == ErrorCode.NO_QUORUM
                                ? describeMissingLeader(call, refusal)
                                : failure));
    }

    public static CompletableFuture<String> registerSource(
            Call call, String stream, String name, String value, boolean isForced, boolean isReplacement) {
        ByteWriter body = new ByteWriter();
        int streamId = call.cluster().getStream(stream).getId();
        new MetadataCommand.RegisterSource(new SourceRegistration(streamId, name, value), isForced, isReplacement)
                .writeBody(body);
        return call.submitWrite(
                FrameType.MARK_HISTORY,
                METADATA_PARTITION,
                body,
                (answer, partition, nodeId) -> SourceRegistration.read(answer).value());
    }

    /**
     * Fails with {@link ErrorCode#INCOMPATIBLE} unless {@code feature} is active. It precedes a request of that feature, on which a
     * node of the previous release would close the connection. Only a positive answer is remembered.
     */
    public static CompletableFuture<Void> requireFeature(Call call, Feature feature) {
        WrittenOffsets offsets = call.cluster().getWrittenOffsets();
        if (offsets.isKnownActive(feature)) {
            return CompletableFuture.completedFuture(null);
        }
        return readMetadata(call).thenAccept(state -> {
            int level = state.featureLevels().activeLevel();
            offsets.recordFeatureLevel(level);
            if (level < feature.getLevel()) {
                throw new VelocityException(
                        ErrorCode.INCOMPATIBLE,
                        "the request needs feature level=%s, but the cluster has level=%s; upgrade its nodes and run `velocity upgrade finalize`"
                                .formatted(feature.getLevel(), level));
            }
        });
    }

    private static VelocityException describeMissingLeader(Call call, VelocityException cause) {
        return new VelocityException(
                ErrorCode.NO_QUORUM,
                "no leader of the metadata group on nodes %s accepted the command, which has had no effect: %s"
                        .formatted(
                                call.cluster().getLayout().getReplicas(METADATA_PARTITION).stream()
                                        .map(NodeAddress::id)
                                        .toList(),
                                cause.getMessage()));
    }

    /**
     * Returns the newer of the first two copies from the group's replicas, because a node that is cut off from its
     * peers answers with an outdated one. One copy suffices once the other replicas have failed.
     */
    public static CompletableFuture<MetadataState> readMetadata(Call call) {
        CompletableFuture<MetadataState> firstCopy = new CompletableFuture<>();
        CompletableFuture<MetadataState> newerCopy = new CompletableFuture<>();
        CompletableFuture<?>[] answers = call.cluster().getLayout().getReplicas(METADATA_PARTITION).stream()
                .map(node -> call.submitOperatorRequest(
                                FrameType.READ_METADATA, node.id(), METADATA_PARTITION, Request.NONE, DECODER)
                        .thenAccept(copy -> {
                            if (!firstCopy.complete(copy)) {
                                newerCopy.complete(
                                        copy.version() > firstCopy.join().version() ? copy : firstCopy.join());
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.anyOf(newerCopy, CompletableFuture.allOf(answers))
                .handle((ignored, failure) ->
                        newerCopy.isDone() ? newerCopy : firstCopy.isDone() ? firstCopy : readAnyCopy(call))
                .thenCompose(Function.identity());
    }

    /** Retries until the deadline, and follows a newer map. */
    private static CompletableFuture<MetadataState> readAnyCopy(Call call) {
        return call.submitter()
                .submit(new Request<>(
                        Request.Kind.READ,
                        FrameType.READ_METADATA,
                        METADATA_PARTITION,
                        new ByteWriter(0),
                        call.deadlineNanos(),
                        DECODER));
    }
}
