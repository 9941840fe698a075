package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.threads.ProcessPauses;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Serves the authorized {@link UnroutedRequest}s of one shard's clients. Confined to that shard's thread. */
final class UnroutedRequests {
    private static final long MAX_PENDING_BYTES = 16 << 20;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;
    private static final long SCHEMA_POLL_INTERVAL_MILLIS = 2;

    private final NetworkContext context;
    private final LongSupplier announcedSchemaVersion;
    private long pendingBytes;

    private record PendingRequest(ClientConnection connection, long id, long deadlineNanos, int byteCount) {}

    UnroutedRequests(NetworkContext context, LongSupplier announcedSchemaVersion) {
        ProcessPauses.startThread();
        this.context = context;
        this.announcedSchemaVersion = announcedSchemaVersion;
    }

    void receiveRequest(ClientConnection connection, ByteReader frame) {
        FrameType type = FrameType.read(frame);
        long requestId = frame.readVarLong();
        int pinnedNodeId = frame.readVarInt() == UnroutedRequest.LOCAL_REPLICA
                ? context.config().nodeId()
                : NodeAddress.NO_NODE;
        long timeoutMillis = Math.clamp(frame.readVarLong(), 0, Limits.MAX_TIMEOUT_MILLIS);
        PendingRequest request = new PendingRequest(
                connection,
                requestId,
                MonotonicClock.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis),
                frame.getRemaining() + REQUEST_OVERHEAD_BYTES);
        pendingBytes += request.byteCount;
        try {
            Duration timeout = Duration.ofMillis(timeoutMillis);
            Duration delay = type.isForwardable() ? timeout.minus(connection.shortenTimeout(timeout)) : Duration.ZERO;
            routeRequest(type, frame, pinnedNodeId, request.deadlineNanos - delay.toNanos())
                    .whenCompleteAsync(
                            (answer, failure) -> {
                                if (failure == null) {
                                    sendAnswer(request, answer);
                                } else {
                                    sendRefusal(request, (VelocityException) Futures.unwrapFailure(failure));
                                }
                            },
                            connection.channel.eventLoop());
        } catch (VelocityException refusal) {
            sendRefusal(request, refusal);
        } catch (MalformedDataException exception) {
            sendRefusal(
                    request,
                    new VelocityException(ErrorCode.INVALID_INPUT, "malformed request: " + exception.getMessage()));
        }
    }

    private CompletableFuture<RequestRouter.RoutedAnswer> routeRequest(
            FrameType type, ByteReader body, int pinnedNodeId, long deadlineNanos) {
        RequestRouter router = context.router().getNow(null);
        if (router == null) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM, "the node is starting, or has no credentials_file and so routes nothing");
        }
        if (pendingBytes > MAX_PENDING_BYTES) {
            throw new VelocityException(
                    ErrorCode.OVERLOADED,
                    "too many requests wait for the node to route them; a credential with hash_key avoids that");
        }
        return router.routeRequest(type, body, announcedSchemaVersion.getAsLong(), pinnedNodeId, deadlineNanos);
    }

    /** A shard announces a version of the schema before any answer that uses it, and another node can be ahead. */
    private void sendAnswer(PendingRequest request, RequestRouter.RoutedAnswer answer) {
        if (answer.schemaVersion() <= announcedSchemaVersion.getAsLong()) {
            pendingBytes -= request.byteCount;
            Responses.writeAnswer(
                    request.connection.beginResponse(),
                    request.id,
                    writer -> writer.writeBytes(
                            answer.body().getArray(), 0, answer.body().getSize()));
        } else if (MonotonicClock.nanoTime() - request.deadlineNanos >= 0) {
            sendRefusal(request, new VelocityException(ErrorCode.OUTCOME_UNKNOWN, "the node has an older schema"));
        } else {
            request.connection
                    .channel
                    .eventLoop()
                    .schedule(() -> sendAnswer(request, answer), SCHEMA_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sendRefusal(PendingRequest request, VelocityException refusal) {
        pendingBytes -= request.byteCount;
        // The router's client is closed when this node stops, and the caller can then use another node.
        ErrorCode code = refusal.getCode() == ErrorCode.CLIENT_CLOSED ? ErrorCode.NO_QUORUM : refusal.getCode();
        Responses.writeError(
                request.connection.beginResponse(), request.id, code, String.valueOf(refusal.getMessage()));
    }
}
