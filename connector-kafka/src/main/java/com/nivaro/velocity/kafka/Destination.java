package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.concurrent.CompletableFuture;

/** What the consumer loop needs from the cluster. */
interface Destination {
    CompletableFuture<AppendResult> appendEvent(Event event);

    /** Returns a schema that is at least as new as the one that the cluster had at the time of this call. */
    CompletableFuture<SchemaDescriptor> refreshSchema();

    /** One stream of a cluster. */
    record Stream(VelocityClient client, String name) implements Destination {
        @Override
        public CompletableFuture<AppendResult> appendEvent(Event event) {
            return client.appendAsync(name, event);
        }

        @Override
        public CompletableFuture<SchemaDescriptor> refreshSchema() {
            return CompletableFuture.completedFuture(client.getSchema());
        }
    }
}
