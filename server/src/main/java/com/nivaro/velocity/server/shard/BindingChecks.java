package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.client.internal.call.FencingBarrier;
import com.nivaro.velocity.engine.LossProgress;
import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.network.NetworkContext;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a step of a decision until other partitions have shown that its idempotency key is not in use for another
 * primary key. Confined to one shard's thread.
 */
final class BindingChecks {
    private static final long MAX_PENDING_BYTES = 16 << 20;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    private final NetworkContext context;
    private final LongSupplier announcedSchemaVersion;
    private final FencingBarrier fencingBarrier = new FencingBarrier();
    private long pendingBytes;

    /** What the partition of the idempotency key cannot know. */
    enum Check {

        /** An outcome whose binding was given up by accepted data loss. It is the last check of a {@code BIND}. */
        KEPT_OUTCOME,
        /** Whether accepted data loss has taken the binding of a {@code DECIDE} since its {@code BIND}. */
        LOST_BINDING
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Binding(
            Check check,
            long requestId,
            int partition,
            LossProgress startProgress,
            long startNanos,
            long deadlineNanos,
            byte[] body) {}

    BindingChecks(NetworkContext context, LongSupplier announcedSchemaVersion) {
        this.context = context;
        this.announcedSchemaVersion = announcedSchemaVersion;
    }

    /** Returns whether the routed step in {@code frame}, which is not advanced, needs a check because of a loss. */
    boolean mayFollowLoss(ByteReader frame, Shard shard) {
        ByteReader envelope = new ByteReader(frame.getArray(), frame.getOffset(), frame.getRemaining());
        FrameType type = FrameType.read(envelope);
        envelope.readVarLong();
        int partition = envelope.readVarInt();
        boolean isLossKnown = shard.getLossProgress(partition).fenceCount() > 0
                || context.view().getState().serviceHistory().highestTimeline() > 0;
        // The binding of a quoted spelling is in another partition.
        return shard.isServingAfterLoss(partition)
                || (isLossKnown
                        && (type == FrameType.DECIDE
                                || context.view().getSchema().mayHaveQuotedKeys()));
    }

    void receiveBinding(Check check, ClientConnection connection, ByteReader frame) {
        FrameType.read(frame);
        long requestId = frame.readVarLong();
        int partition = frame.readVarInt();
        Duration timeout = Duration.ofMillis(Math.clamp(frame.readVarLong(), 0, Limits.MAX_TIMEOUT_MILLIS));
        try {
            long startNanos = MonotonicClock.nanoTime();
            long deadlineNanos = startNanos + connection.shortenTimeout(timeout).toNanos();
            Binding binding = new Binding(
                    check,
                    requestId,
                    partition,
                    connection.getLossProgress(partition),
                    startNanos,
                    deadlineNanos,
                    frame.readBytes(frame.getRemaining()));
            startCheck(binding)
                    .whenCompleteAsync(
                            (keptPosition, failure) -> finishCheck(
                                    connection, binding, failure == null ? keptPosition.orElse(null) : null, failure),
                            connection.channel.eventLoop());
            pendingBytes += binding.body.length + REQUEST_OVERHEAD_BYTES;
        } catch (VelocityException refusal) {
            sendRefusal(connection, requestId, refusal.getCode(), refusal.getMessage());
        } catch (MalformedDataException exception) {
            sendRefusal(connection, requestId, ErrorCode.INVALID_INPUT, "malformed request: " + exception.getMessage());
        }
    }

    /** Returns the position of an outcome that replaces the binding. */
    private CompletableFuture<Optional<Position>> startCheck(Binding binding) {
        RequestRouter router = context.requestRouter();
        if (router == null) {
            throw new VelocityException(ErrorCode.NO_QUORUM, "the node is starting");
        }
        if (pendingBytes > MAX_PENDING_BYTES) {
            throw new VelocityException(ErrorCode.OVERLOADED, "too many decisions wait for a lookup by the node");
        }
        long schemaVersion = announcedSchemaVersion.getAsLong();
        return switch (binding.check) {
            case KEPT_OUTCOME ->
                router.checkKeptOutcomes(binding.body, fencingBarrier, schemaVersion, binding.deadlineNanos);
            case LOST_BINDING ->
                router.renewBinding(binding.body, binding.partition, schemaVersion, binding.deadlineNanos)
                        .thenApply(_ -> Optional.empty());
        };
    }

    private void finishCheck(
            ClientConnection connection,
            Binding binding,
            @Nullable Position keptPosition,
            @Nullable Throwable failure) {
        pendingBytes -= binding.body.length + REQUEST_OVERHEAD_BYTES;
        long remainingMillis = TimeUnit.NANOSECONDS.toMillis(binding.deadlineNanos - MonotonicClock.nanoTime());
        if (failure != null) {
            Throwable cause = Futures.unwrapFailure(failure);
            // The check does not execute the request, so its outcome is known even if that of the check is not.
            ErrorCode code = cause instanceof VelocityException refusal
                            && !refusal.isRetryable()
                            && refusal.getCode() != ErrorCode.CLIENT_CLOSED
                    ? refusal.getCode()
                    : ErrorCode.NO_QUORUM;
            sendRefusal(connection, binding.requestId, code, cause.getMessage());
        } else if (remainingMillis <= 0) {
            sendRefusal(
                    connection,
                    binding.requestId,
                    ErrorCode.NO_QUORUM,
                    "the timeout passed during the lookup of the idempotency key");
        } else if (connection.getLossTracker().hasRecordedLossSince(binding.startNanos)
                || connection.getLossProgress(binding.partition).timeline()
                        != binding.startProgress.appliedTimeline()) {
            sendRefusal(
                    connection,
                    binding.requestId,
                    ErrorCode.NO_QUORUM,
                    "data loss was accepted during the lookup of the idempotency key");
        } else if (!connection.isClosed()) {
            ByteReader request = encodeCheckedRequest(binding, remainingMillis);
            if (keptPosition == null) {
                connection.dispatchRequest(request, true);
            } else {
                connection.restoreBinding(request, keptPosition);
            }
        }
    }

    private static ByteReader encodeCheckedRequest(Binding binding, long remainingMillis) {
        long fenceCount = binding.startProgress.fenceCount();
        FrameType decisionType = fenceCount == 0 ? FrameType.DECIDE : FrameType.CHECKED_DECIDE;
        FrameType type = binding.check == Check.LOST_BINDING ? decisionType : FrameType.BIND;
        ByteWriter frame = new ByteWriter();
        type.beginFrame(frame);
        frame.writeVarLong(binding.requestId).writeVarLong(binding.partition).writeVarLong(remainingMillis);
        if (type == FrameType.CHECKED_DECIDE) {
            frame.writeVarLong(fenceCount);
        }
        frame.writeBytes(binding.body);
        return new ByteReader(frame.getArray(), Integer.BYTES, frame.getSize() - Integer.BYTES);
    }

    private static void sendRefusal(
            ClientConnection connection, long requestId, ErrorCode code, @Nullable String message) {
        Responses.writeError(connection.beginResponse(), requestId, code, String.valueOf(message));
    }
}
