package com.nivaro.velocity.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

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

    /** Returns the group's commits in all topics, including those that only its other consumers subscribe to. */
    CompletableFuture<Map<TopicPartition, OffsetAndMetadata>> readGroupCommits();

    /** Waits for {@code answer}, and throws Kafka's own exception. */
    static <T> T getResult(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof KafkaException cause ? cause : failure;
        }
    }

    /** The brokers of one Kafka cluster, as the consumer group {@code groupId} uses them. */
    record Brokers(Admin admin, String groupId) implements TopicAdmin {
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
        public CompletableFuture<Map<TopicPartition, OffsetAndMetadata>> readGroupCommits() {
            return toFuture(admin.listConsumerGroupOffsets(
                            groupId, new ListConsumerGroupOffsetsOptions().timeoutMs(TIMEOUT_MILLIS))
                    .partitionsToOffsetAndMetadata());
        }

        private static <T> CompletableFuture<T> toFuture(KafkaFuture<T> future) {
            return future.toCompletionStage().toCompletableFuture();
        }
    }
}
