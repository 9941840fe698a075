package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Futures;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;

/** What the consumer loop needs from the brokers, and a consumer cannot tell. Every call has a timeout. */
interface TopicAdmin {
    int TIMEOUT_MILLIS = 10_000;

    /** Returns the ids by topic name. A topic that is deleted and created again has another id. */
    CompletableFuture<Map<String, String>> readTopicIds(Collection<TopicPartition> partitions);

    /**
     * Returns end offsets that include open transactions, unlike those of a {@code read_committed} consumer, each with
     * the current leader epoch.
     */
    CompletableFuture<Map<TopicPartition, OffsetAndMetadata>> readHighWatermarks(Collection<TopicPartition> partitions);

    /** Returns the topics from which compaction may remove unread records, unless the operator has allowed that. */
    CompletableFuture<List<String>> listCompactedTopics(Collection<TopicPartition> partitions);

    /**
     * Returns {@link #readTopicIds}, or fails with {@link IllegalStateException} for a compacted topic. A removed record
     * leaves the same gap in the offsets as a transaction marker, so only its cause can be seen.
     */
    default CompletableFuture<Map<String, String>> checkTopics(Collection<TopicPartition> partitions) {
        return readTopicIds(partitions).thenCombine(listCompactedTopics(partitions), (topicIds, compactedTopics) -> {
            if (!compactedTopics.isEmpty()) {
                throw new IllegalStateException(
                        ("the Kafka topics %s have cleanup.policy=compact, which removes a record that is still unread once a later one has its key;"
                                        + " set cleanup.policy=delete, or --allow-compacted if no two events have the same key")
                                .formatted(compactedTopics));
            }
            return topicIds;
        });
    }

    /** Waits for {@code answer}, and throws its own exception. */
    static <T> T getResult(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    /** The brokers of one Kafka cluster. With {@code allowsCompactedTopics}, no topic's configuration is read. */
    record Brokers(Admin admin, boolean allowsCompactedTopics) implements TopicAdmin {
        @Override
        public CompletableFuture<Map<String, String>> readTopicIds(Collection<TopicPartition> partitions) {
            Set<String> topics = partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet());
            return toFuture(admin.describeTopics(topics, new DescribeTopicsOptions().timeoutMs(TIMEOUT_MILLIS))
                            .allTopicNames())
                    .thenApply(descriptions -> descriptions.values().stream()
                            .collect(
                                    Collectors.toMap(topic -> topic.name(), topic -> String.valueOf(topic.topicId()))));
        }

        @Override
        public CompletableFuture<Map<TopicPartition, OffsetAndMetadata>> readHighWatermarks(
                Collection<TopicPartition> partitions) {
            Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
            partitions.forEach(partition -> specs.put(partition, OffsetSpec.latest()));
            ListOffsetsOptions options =
                    new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED).timeoutMs(TIMEOUT_MILLIS);
            return toFuture(admin.listOffsets(specs, options).all())
                    .thenApply(offsets -> offsets.entrySet().stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey,
                                    entry -> new OffsetAndMetadata(
                                            entry.getValue().offset(),
                                            entry.getValue().leaderEpoch(),
                                            ""))));
        }

        @Override
        public CompletableFuture<List<String>> listCompactedTopics(Collection<TopicPartition> partitions) {
            if (allowsCompactedTopics) {
                return CompletableFuture.completedFuture(List.of());
            }
            Set<ConfigResource> topics = partitions.stream()
                    .map(partition -> new ConfigResource(ConfigResource.Type.TOPIC, partition.topic()))
                    .collect(Collectors.toSet());
            return toFuture(admin.describeConfigs(topics, new DescribeConfigsOptions().timeoutMs(TIMEOUT_MILLIS))
                            .all())
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(explainRefusal(failure)))
                    .thenApply(configs -> configs.entrySet().stream()
                            .filter(topic -> isCompacted(topic.getValue()))
                            .map(topic -> topic.getKey().name())
                            .sorted()
                            .toList());
        }

        private static boolean isCompacted(Config config) {
            ConfigEntry policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG);
            return policy != null && String.valueOf(policy.value()).contains(TopicConfig.CLEANUP_POLICY_COMPACT);
        }

        private static Throwable explainRefusal(Throwable failure) {
            Throwable cause = Futures.unwrapFailure(failure);
            return cause instanceof RetriableException
                    ? cause
                    : new IllegalStateException(
                            ("cannot read the cleanup.policy of the Kafka topics: %s; grant DescribeConfigs on them,"
                                            + " or set --allow-compacted if compaction removes no unread record")
                                    .formatted(cause.getMessage()),
                            cause);
        }

        private static <T> CompletableFuture<T> toFuture(KafkaFuture<T> future) {
            return future.toCompletionStage().toCompletableFuture();
        }
    }
}
