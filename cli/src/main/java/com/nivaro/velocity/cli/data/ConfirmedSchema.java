package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.RetryPolicy;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.function.Predicate;

/** Reads the schema for a command that would otherwise refuse or drop what a node that is cut off does not know. */
record ConfirmedSchema(VelocityClient client, Duration timeout) {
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

    /** A later version only adds names, so the stream needs no confirmation if it {@code hasEveryName} of a request. */
    SchemaDescriptor.Stream getStream(String name, Predicate<SchemaDescriptor.Stream> hasEveryName) {
        return client.getSchema().streams().stream()
                .filter(stream -> stream.name().equals(name) && hasEveryName.test(stream))
                .findFirst()
                .orElseGet(() -> EventFormat.getStream(readSchema(), name));
    }
}
