package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import com.nivaro.velocity.server.network.NetworkContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** An {@link UnroutedRequest}, which the node hashes and sends to its partition. */
final class UnroutedCall extends RouterCall<RequestRouter.RoutedAnswer> {
    private static final long SCHEMA_POLL_INTERVAL_MILLIS = 2;

    private final NetworkContext context;
    private final LongSupplier announcedSchemaVersion;

    UnroutedCall(
            NetworkContext context,
            LongSupplier announcedSchemaVersion,
            Budget budget,
            ClientConnection connection,
            RequestHeader header) {
        super(budget, connection, header);
        this.context = context;
        this.announcedSchemaVersion = announcedSchemaVersion;
    }

    @Override
    CompletableFuture<RequestRouter.RoutedAnswer> submitCall(ByteReader body) {
        RequestRouter router = context.router().getNow(null);
        if (router == null) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM, "the node is starting, or has no credentials_file and so routes nothing");
        }
        if (partition == UnroutedRequest.PARTITION_LOOKUP) {
            return CompletableFuture.completedFuture(
                    router.lookUpPartition(type, body, announcedSchemaVersion.getAsLong()));
        }
        int pinnedNodeId =
                partition == UnroutedRequest.LOCAL_REPLICA ? context.config().nodeId() : NodeAddress.NO_NODE;
        return router.routeRequest(type, body, announcedSchemaVersion.getAsLong(), pinnedNodeId, deadlineNanos);
    }

    /** A shard announces a version of the schema before any answer that uses it, and another node can be ahead. */
    @Override
    void onResult(RequestRouter.RoutedAnswer answer) {
        if (answer.schemaVersion() <= announcedSchemaVersion.getAsLong()) {
            releaseBudget();
            ByteWriter body = answer.body();
            Responses.writeAnswer(
                    connection.beginResponse(),
                    requestId,
                    writer -> writer.writeBytes(body.getArray(), 0, body.getSize()));
        } else if (MonotonicClock.nanoTime() - deadlineNanos >= 0) {
            refuse(ErrorCode.OUTCOME_UNKNOWN, "the node has an older schema");
        } else {
            connection
                    .channel
                    .eventLoop()
                    .schedule(() -> onResult(answer), SCHEMA_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** The router's client is closed when this node stops, and the caller can then use another node. */
    @Override
    ErrorCode translateFailure(Throwable failure) {
        if (failure instanceof VelocityException refusal) {
            return refusal.getCode() == ErrorCode.CLIENT_CLOSED ? ErrorCode.NO_QUORUM : refusal.getCode();
        }
        return ErrorCode.OUTCOME_UNKNOWN;
    }
}
