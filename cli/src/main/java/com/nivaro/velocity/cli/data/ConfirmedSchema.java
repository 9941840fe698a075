package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.RetryPolicy;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the schema for a command that would otherwise refuse or drop what a node that is cut off does not know. */
record ConfirmedSchema(VelocityClient client, Duration timeout) {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    SchemaDescriptor readSchema() {
        return Futures.getResult(client.refreshSchemaAsync(timeout));
    }

    /** Repeats {@link #readSchema} for as long as the metadata group is unavailable. */
    SchemaDescriptor waitForSchema(RetryPolicy retries) {
        while (true) {
            try {
                return readSchema();
            } catch (VelocityException failure) {
                retries.recordFailure(failure);
            }
        }
    }

    /** Returns the whole schema, in the version of {@code confirmed} or a later one. A node's copy can be behind for a moment. */
    Schema waitForDefinitions(SchemaDescriptor confirmed, RetryPolicy retries) {
        while (true) {
            try {
                Schema schema = Schema.parseHistory(client.getMetadata().schemas());
                if (schema.getVersion() >= confirmed.version()) {
                    return schema;
                }
            } catch (VelocityException failure) {
                retries.recordFailure(failure);
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
    }

    /** Returns null if the caller's roles do not allow it to read the whole schema. */
    @Nullable
    StreamDefinition findDefinition(SchemaDescriptor confirmed, String streamName, RetryPolicy retries) {
        try {
            int streamId = confirmed.streams().indexOf(EventFormat.getStream(confirmed, streamName));
            return waitForDefinitions(confirmed, retries).getDeclaredStreams().get(streamId);
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof VelocityException refusal && refusal.getCode() == ErrorCode.FORBIDDEN) {
                return null;
            }
            throw failure;
        }
    }

    /** A later version only adds names, so the stream needs no confirmation if it {@code hasEveryName} of a request. */
    SchemaDescriptor.Stream getStream(String name, Predicate<SchemaDescriptor.Stream> hasEveryName) {
        return client.getSchema().streams().stream()
                .filter(stream -> stream.name().equals(name) && hasEveryName.test(stream))
                .findFirst()
                .orElseGet(() -> EventFormat.getStream(readSchema(), name));
    }
}
