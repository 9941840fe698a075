package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import com.nivaro.velocity.protocol.SourceRegistration;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.server.metadata.ClusterView;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the requests for the metadata group that arrive on one shard. Confined to that shard's thread. */
final class MetadataRequests {
    private static final int MAX_PENDING_COMMANDS = 64;

    /** A client has one at a time. */
    private static final int MAX_PENDING_PINGS = 4_096;

    private final ClusterView view;
    private final MetadataThread metadata;
    private final Executor shardExecutor;
    private int pendingCount;
    private int pendingPingCount;

    MetadataRequests(ClusterView view, MetadataThread metadata, Executor shardExecutor) {
        this.view = view;
        this.metadata = metadata;
        this.shardExecutor = shardExecutor;
    }

    /** Answers now or later, or throws {@link VelocityException} or {@link MalformedDataException}. */
    void receiveRequest(ClientSession session, FrameType type, long requestId, long deadlineNanos, ByteReader body) {
        if (type == FrameType.PING) {
            confirmSchema(session, requestId, deadlineNanos);
            return;
        }
        if (pendingCount >= MAX_PENDING_COMMANDS) {
            throw new VelocityException(
                    ErrorCode.OVERLOADED, "%s metadata requests are waiting".formatted(MAX_PENDING_COMMANDS));
        }
        switch (type) {
            case READ_METADATA -> Responses.writeAnswer(session.beginResponse(), requestId, view::writeState);
            case METADATA_COMMAND ->
                submitCommand(
                        session,
                        requestId,
                        deadlineNanos,
                        body.readBoolean(),
                        MetadataCommand.read(body),
                        MetadataState::write);
            case MARK_HISTORY ->
                registerSource(session, requestId, deadlineNanos, MetadataCommand.RegisterSource.readBody(body));
            case ACCEPT_DATA_LOSS -> {
                Set<Integer> givenUpNodeIds = LossCommand.readGivenUpNodeIds(body);
                runReplicaCommand(session, requestId, raft -> raft.acceptDataLoss(givenUpNodeIds));
            }
            case CONFIRM_DISKS -> runReplicaCommand(session, requestId, RaftReplica::confirmDisk);
            default -> throw new MalformedDataException("the metadata group does not serve " + type);
        }
    }

    private void runReplicaCommand(ClientSession session, long requestId, Consumer<RaftReplica> command) {
        pendingCount++;
        metadata.runWithRaft(command);
        metadata.runWithService(
                service -> sendResponse(session, response -> Responses.writeAnswer(response, requestId, writer -> {})));
    }

    /** The shard runs its tasks in order, so it announces a newer schema before this answer. */
    private void confirmSchema(ClientSession session, long requestId, long deadlineNanos) {
        if (pendingPingCount >= MAX_PENDING_PINGS) {
            throw new VelocityException(
                    ErrorCode.OVERLOADED, "%s confirmations of the schema are waiting".formatted(MAX_PENDING_PINGS));
        }
        pendingPingCount++;
        metadata.confirmState(
                deadlineNanos,
                failure -> shardExecutor.execute(() -> {
                    pendingPingCount--;
                    if (failure instanceof VelocityException refusal) {
                        Responses.writeError(
                                session.beginResponse(),
                                requestId,
                                refusal.getCode(),
                                String.valueOf(refusal.getMessage()));
                    } else {
                        Responses.writeAnswer(session.beginResponse(), requestId, writer -> {});
                    }
                }));
    }

    /** This node's copy answers a repetition without a commit, so the answer can precede a recent replacement. */
    private void registerSource(
            ClientSession session, long requestId, long deadlineNanos, MetadataCommand.RegisterSource command) {
        SourceRegistration requested = command.registration();
        if (SchemaAcceptance.isAcceptance(requested)) {
            // Only an admin's command stores one.
            view.recordAcceptanceRequest();
            SourceRegistration acceptance = SchemaAcceptance.getAcceptance(view.getState());
            Responses.writeAnswer(session.beginResponse(), requestId, acceptance::write);
            return;
        }
        SourceRegistration stored = requested.findMatch(view.getState().registrations());
        if (stored != null && !command.isReplacement()) {
            Responses.writeAnswer(session.beginResponse(), requestId, stored::write);
        } else {
            submitCommand(
                    session,
                    requestId,
                    deadlineNanos,
                    false,
                    command,
                    (state, answer) -> Objects.requireNonNull(requested.findMatch(state.registrations()))
                            .write(answer));
        }
    }

    private void submitCommand(
            ClientSession session,
            long requestId,
            long deadlineNanos,
            boolean isDryRun,
            MetadataCommand command,
            BiConsumer<MetadataState, ByteWriter> encoder) {
        pendingCount++;
        metadata.runWithService(service -> service.submitCommand(command, isDryRun, deadlineNanos)
                .whenComplete((state, refusal) -> sendResult(session, requestId, state, refusal, encoder)));
    }

    private void sendResult(
            ClientSession session,
            long requestId,
            @Nullable MetadataState state,
            @Nullable Throwable failure,
            BiConsumer<MetadataState, ByteWriter> encoder) {
        sendResponse(session, response -> {
            if (state != null) {
                Responses.writeAnswer(response, requestId, answer -> encoder.accept(state, answer));
            } else if (failure instanceof VelocityException refusal) {
                Responses.writeError(response, requestId, refusal.getCode(), String.valueOf(refusal.getMessage()));
            } else {
                Responses.writeError(response, requestId, ErrorCode.INVALID_INPUT, "the command failed: " + failure);
            }
        });
    }

    /** Called off the shard's thread, so that the encoding does not delay the shard. */
    private void sendResponse(ClientSession session, Consumer<ByteWriter> encoder) {
        ByteWriter response = new ByteWriter();
        encoder.accept(response);
        shardExecutor.execute(() -> {
            pendingCount--;
            session.beginResponse().writeBytes(response.getArray(), 0, response.getSize());
        });
    }
}
