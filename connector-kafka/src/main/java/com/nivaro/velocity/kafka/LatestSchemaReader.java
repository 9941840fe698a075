package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the schema with which records may be converted. After a restore or a loss of the metadata, the cluster's schema
 * can lack a field that records have. Nothing but an operator can tell, so none is returned before {@code restore accept}.
 */
final class LatestSchemaReader {
    private static final long NOT_ACCEPTED = -1;

    private final Destination destination;

    /** Written on the client's I/O thread. */
    private volatile long acceptedLossCount = NOT_ACCEPTED;

    LatestSchemaReader(Destination destination) {
        this.destination = destination;
    }

    /** Fails with {@code RESTORE_NOT_ACCEPTED} while the schema is not accepted. */
    CompletableFuture<SchemaDescriptor> readSchema() {
        // A schema that was read before the acceptance can precede the version that the operator applied.
        long earlierLossCount = acceptedLossCount;
        return destination
                .refreshSchema()
                .thenCompose(schema -> schema.lossCount() <= earlierLossCount
                        ? CompletableFuture.completedFuture(schema)
                        : requireAcceptance(schema.lossCount()).thenCompose(_ -> readSchema()));
    }

    private CompletableFuture<Void> requireAcceptance(long requiredLossCount) {
        return destination
                .readAcceptedLossCount()
                .exceptionallyCompose(failure -> Futures.unwrapFailure(failure) instanceof VelocityException refusal
                                && refusal.getCode() == ErrorCode.NOT_FOUND
                        ? CompletableFuture.completedFuture(NOT_ACCEPTED)
                        : CompletableFuture.failedFuture(failure))
                .thenAccept(lossCount -> {
                    if (lossCount < requiredLossCount) {
                        throw new VelocityException(
                                ErrorCode.RESTORE_NOT_ACCEPTED,
                                "the cluster was restored from a backup or has lost its metadata, so its schema may lack fields that records have;"
                                        + " waiting for `velocity restore accept` with --schema FILE or --schema-is-latest");
                    }
                    acceptedLossCount = lossCount;
                });
    }
}
