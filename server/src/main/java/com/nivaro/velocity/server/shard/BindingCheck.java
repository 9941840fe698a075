package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.client.internal.call.FencingBarrier;
import com.nivaro.velocity.engine.LossProgress;
import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.server.network.NetworkContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Holds a step of a decision after accepted data loss, until other partitions have shown that its idempotency key is not
 * in use for another primary key. For a {@code BIND}, it looks for an outcome whose binding was lost, and results in that
 * outcome's position. For a {@code DECIDE}, it renews a binding that may have been lost since the {@code BIND}.
 */
final class BindingCheck extends RouterCall<Optional<Position>> {
    private final NetworkContext context;
    private final FencingBarrier barrier;
    private final long schemaVersion;
    private final Shard shard;
    private final LossProgress startProgress;
    private byte[] decision = {};

    BindingCheck(
            NetworkContext context,
            FencingBarrier barrier,
            long schemaVersion,
            Budget budget,
            ClientConnection connection,
            RequestHeader header) {
        super(budget, connection, header);
        this.context = context;
        this.barrier = barrier;
        this.schemaVersion = schemaVersion;
        shard = connection.getShard();
        startProgress = shard.getLossProgress(partition);
    }

    /** Returns whether the routed request with {@code header} must wait for a check. */
    static boolean isNeeded(NetworkContext context, ClientConnection connection, RequestHeader header) {
        FrameType type = header.getType();
        if (type != FrameType.BIND && type != FrameType.DECIDE) {
            return false;
        }
        Shard shard = connection.getShard();
        boolean isLossKnown = shard.getLossProgress(header.getPartition()).fenceCount() > 0
                || context.view().getState().serviceHistory().highestTimeline() > 0;
        if (shard.isServingAfterLoss(header.getPartition())) {
            return true;
        }
        if (type == FrameType.BIND) {
            // The binding of a quoted spelling is in another partition.
            return isLossKnown && context.view().getSchema().mayHaveQuotedKeys();
        }
        long nowNanos = MonotonicClock.nanoTime();
        long delayNanos = Math.max(connection.getMaxDelayNanos(nowNanos), shard.getMaxInputDelayNanos(nowNanos));
        return isLossKnown || shard.getLossTracker().mayHaveLostBindings(delayNanos);
    }

    @Override
    CompletableFuture<Optional<Position>> submitCall(ByteReader body) {
        RequestRouter router = context.requestRouter();
        if (router == null) {
            throw new VelocityException(ErrorCode.NO_QUORUM, "the node is starting");
        }
        decision = body.readBytes(body.getRemaining());
        return type == FrameType.BIND
                ? router.checkKeptOutcomes(decision, barrier, schemaVersion, deadlineNanos)
                : router.renewBinding(decision, partition, schemaVersion, deadlineNanos)
                        .thenApply(_ -> Optional.empty());
    }

    @Override
    void onResult(Optional<Position> keptPosition) {
        long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - MonotonicClock.nanoTime());
        if (remainingMillis <= 0) {
            refuse(ErrorCode.NO_QUORUM, "the timeout passed during the lookup of the idempotency key");
        } else if (shard.getLossTracker().hasRecordedLossSince(startNanos)
                || shard.getLossProgress(partition).timeline() != startProgress.appliedTimeline()) {
            refuse(ErrorCode.NO_QUORUM, "data loss was accepted during the lookup of the idempotency key");
        } else {
            releaseBudget();
            if (!connection.isClosed()) {
                executeRequest(
                        keptPosition.isPresent() ? new KeptOutcomeSession(connection, keptPosition.get()) : connection,
                        remainingMillis);
            }
        }
    }

    /** The check does not execute the request, so the request's outcome is known even if that of the check is not. */
    @Override
    ErrorCode translateFailure(Throwable failure) {
        return failure instanceof VelocityException refusal
                        && !refusal.isRetryable()
                        && refusal.getCode() != ErrorCode.CLIENT_CLOSED
                ? refusal.getCode()
                : ErrorCode.NO_QUORUM;
    }

    private void executeRequest(ClientSession session, long timeoutMillis) {
        boolean isFenced = type == FrameType.DECIDE && startProgress.fenceCount() > 0;
        byte[] body = isFenced
                ? new ByteWriter()
                        .writeVarLong(startProgress.fenceCount())
                        .writeBytes(decision)
                        .toByteArray()
                : decision;
        RequestHeader header = new RequestHeader()
                .set(isFenced ? FrameType.CHECKED_DECIDE : type, requestId, partition, timeoutMillis);
        shard.receiveRequest(session, header, new ByteReader(body));
    }
}
