package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.Lineage;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What the consumer loop needs from the cluster. */
interface Destination {
    CompletableFuture<AppendResult> appendEvent(Event event);

    /** See {@link VelocityClient#refreshSchemaAsync}. */
    CompletableFuture<SchemaDescriptor> refreshSchema();

    /** Returns the value of the {@link SchemaAcceptance}, or fails with {@code NOT_FOUND} if the cluster needs one. */
    CompletableFuture<Long> readAcceptedLossCount();

    /** Returns the version of {@link VelocityClient#getSchema}, which an accepted data loss can lower. */
    long getSchemaVersion();

    /** See {@link VelocityClient#markHistoryAsync}. */
    CompletableFuture<Lineage> markHistory();

    /** See {@link VelocityClient#registerSourceAsync}. */
    CompletableFuture<String> registerTopic(String topic, String value, boolean isForced);

    /** See {@link VelocityClient#replaceSourceAsync}. */
    CompletableFuture<String> replaceTopic(String topic, String value);

    /** One stream of a cluster, as the consumer group {@code groupId} appends to it. */
    record ClusterStream(VelocityClient client, String name, String groupId) implements Destination {
        /** Short, because the request to a silent node stays in flight for this long after each poll. */
        private static final Duration SCHEMA_TIMEOUT = Duration.ofSeconds(1);

        @Override
        public CompletableFuture<AppendResult> appendEvent(Event event) {
            return client.appendAsync(name, event);
        }

        @Override
        public CompletableFuture<SchemaDescriptor> refreshSchema() {
            return client.refreshSchemaAsync(SCHEMA_TIMEOUT);
        }

        @Override
        public CompletableFuture<Long> readAcceptedLossCount() {
            return client.registerSourceAsync(name, SchemaAcceptance.SOURCE_NAME, SchemaAcceptance.INITIAL_VALUE, false)
                    .thenApply(Long::valueOf);
        }

        @Override
        public long getSchemaVersion() {
            return client.getSchema().version();
        }

        @Override
        public CompletableFuture<Lineage> markHistory() {
            return client.markHistoryAsync();
        }

        @Override
        public CompletableFuture<String> registerTopic(String topic, String value, boolean isForced) {
            return client.registerSourceAsync(name, formatSourceName(topic), value, isForced);
        }

        @Override
        public CompletableFuture<String> replaceTopic(String topic, String value) {
            return client.replaceSourceAsync(name, formatSourceName(topic), value);
        }

        private String formatSourceName(String topic) {
            return topic + " " + groupId;
        }
    }
}
