package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.network.NetworkContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the {@code BIND} of a client of an earlier release until the quoted spelling of its idempotency key, which is in
 * another partition, is known not to be bound to another primary key. Confined to one shard's thread.
 */
final class QuotedKeyChecks {
    private static final long MAX_PENDING_BYTES = 16 << 20;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    private final NetworkContext context;
    private final LongSupplier announcedSchemaVersion;
    private long pendingBytes;

    @SuppressWarnings("ArrayRecordComponent")
    private record Binding(long requestId, int partition, long deadlineNanos, byte[] body) {}

    QuotedKeyChecks(NetworkContext context, LongSupplier announcedSchemaVersion) {
        this.context = context;
        this.announcedSchemaVersion = announcedSchemaVersion;
    }

    void receiveBinding(ClientConnection connection, ByteReader frame) {
        FrameType.read(frame);
        long requestId = frame.readVarLong();
        int partition = frame.readVarInt();
        Duration timeout = Duration.ofMillis(Math.clamp(frame.readVarLong(), 0, Limits.MAX_TIMEOUT_MILLIS));
        try {
            long deadlineNanos = MonotonicClock.nanoTime()
                    + connection.shortenTimeout(timeout).toNanos();
            Binding binding = new Binding(requestId, partition, deadlineNanos, frame.readBytes(frame.getRemaining()));
            startCheck(binding)
                    .whenCompleteAsync(
                            (_, failure) -> finishCheck(connection, binding, failure), connection.channel.eventLoop());
            pendingBytes += binding.body.length + REQUEST_OVERHEAD_BYTES;
        } catch (VelocityException refusal) {
            sendRefusal(connection, requestId, refusal.getCode(), refusal.getMessage());
        } catch (MalformedDataException exception) {
            sendRefusal(connection, requestId, ErrorCode.INVALID_INPUT, "malformed request: " + exception.getMessage());
        }
    }

    private CompletableFuture<?> startCheck(Binding binding) {
        RequestRouter router = context.router().getNow(null);
        if (router == null) {
            throw new VelocityException(ErrorCode.NO_QUORUM, "the node is starting");
        }
        if (pendingBytes > MAX_PENDING_BYTES) {
            throw new VelocityException(
                    ErrorCode.OVERLOADED,
                    "too many decisions wait for a lookup by the node; a current Java client avoids that");
        }
        return router.checkQuotedBinding(binding.body, announcedSchemaVersion.getAsLong(), binding.deadlineNanos);
    }

    private void finishCheck(ClientConnection connection, Binding binding, @Nullable Throwable failure) {
        pendingBytes -= binding.body.length + REQUEST_OVERHEAD_BYTES;
        long remainingMillis = TimeUnit.NANOSECONDS.toMillis(binding.deadlineNanos - MonotonicClock.nanoTime());
        if (failure != null) {
            Throwable cause = Futures.unwrapFailure(failure);
            // The check binds nothing, so the outcome of the request is known even if that of the check is not.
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
        } else if (!connection.isClosed()) {
            ByteWriter frame = new ByteWriter();
            FrameType.BIND.beginFrame(frame);
            frame.writeVarLong(binding.requestId)
                    .writeVarLong(binding.partition)
                    .writeVarLong(remainingMillis)
                    .writeBytes(binding.body);
            connection.dispatchRequest(
                    new ByteReader(frame.getArray(), Integer.BYTES, frame.getSize() - Integer.BYTES));
        }
    }

    private static void sendRefusal(
            ClientConnection connection, long requestId, ErrorCode code, @Nullable String message) {
        Responses.writeError(connection.beginResponse(), requestId, code, String.valueOf(message));
    }
}
