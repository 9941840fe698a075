package com.nivaro.velocity.kafka;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * The Kafka side of a connector.
 *
 * @param clientProperties given to the consumer, the dead-letter producer and the admin client
 * @param groupId as it is written; the consumer trims it and resolves its variables
 * @param metricsAddress where to serve Prometheus metrics, or null for nowhere
 * @param stopsAtEnd whether to stop when the assigned partitions have no further record
 * @param trustsOffsets whether to resume at offsets that do not show that the cluster holds every earlier record
 * @param allowsCompactedTopics whether to read a topic from which compaction can remove unread records
 */
public record ConnectorOptions(
        Map<String, String> clientProperties,
        List<String> topics,
        String groupId,
        String deadLetterTopic,
        @Nullable InetSocketAddress metricsAddress,
        boolean stopsAtEnd,
        boolean trustsOffsets,
        boolean allowsCompactedTopics) {
    /** The settings on which the delivery guarantee depends. */
    private static final Map<String, String> FIXED_PROPERTIES = Map.of(
            ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
            ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
            ProducerConfig.ACKS_CONFIG, "all");

    /** Kafka limits only the compressed bytes of a poll, so its memory is this many of the largest records. */
    static final int MAX_POLL_RECORD_COUNT = 16;

    /** A consumer learns of an added partition only this often. Kafka's 5 minutes make its records too late for a decision. */
    private static final int METADATA_MAX_AGE_MILLIS = 5_000;

    public ConnectorOptions {
        if (!clientProperties.containsKey(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)) {
            throw new IllegalArgumentException("set --bootstrap-servers, or bootstrap.servers in --kafka-properties");
        }
        if (topics.contains(deadLetterTopic)) {
            throw new IllegalArgumentException("--dead-letter-topic %s is also a --topic".formatted(deadLetterTopic));
        }
        String resetPolicy = clientProperties.getOrDefault(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        if (!List.of("none", "earliest").contains(resetPolicy.strip().toLowerCase(Locale.ROOT))) {
            throw new IllegalArgumentException(
                    "the Kafka property auto.offset.reset=%s would skip records; remove it, and to start a new group later than at the earliest offset, set its offsets with kafka-consumer-groups.sh --reset-offsets"
                            .formatted(resetPolicy));
        }
        for (Map.Entry<String, String> fixed : FIXED_PROPERTIES.entrySet()) {
            String value = clientProperties.getOrDefault(fixed.getKey(), fixed.getValue());
            // Kafka also spells acks=all as acks=-1.
            if (!value.strip().replace("-1", "all").equalsIgnoreCase(fixed.getValue())) {
                throw new IllegalArgumentException(
                        "the Kafka property %s must be %s, not %s".formatted(fixed.getKey(), fixed.getValue(), value));
            }
        }
    }

    /** Returns the names that Kafka's clients ignore, unless a plug-in reads them. A line without a value can be part of a password. */
    List<String> listUnknownProperties() {
        return clientProperties.entrySet().stream()
                .filter(property -> !property.getKey().startsWith(AbstractConfig.CONFIG_PROVIDERS_CONFIG))
                .filter(property -> Stream.of(
                                ConsumerConfig.configNames(),
                                ProducerConfig.configNames(),
                                AdminClientConfig.configNames())
                        .noneMatch(names -> names.contains(property.getKey())))
                .map(property -> property.getValue().matches("=*") ? "(a line without a value)" : property.getKey())
                .sorted()
                .toList();
    }

    /** Returns the names whose value is enclosed in quotes, which a properties file takes for part of it. */
    List<String> listQuotedProperties() {
        return clientProperties.entrySet().stream()
                .filter(property -> property.getValue().strip().matches("\".*\"|'.*'"))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    Map<String, Object> createConsumerConfig() {
        Map<String, Object> config = createClientConfig();
        // With "earliest", the consumer would skip deleted records silently; ConsumerPositions makes every seek.
        config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORD_COUNT);
        config.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, METADATA_MAX_AGE_MILLIS);
        config.putIfAbsent(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
        config.computeIfPresent(
                ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG,
                (_, classNames) -> classNames
                        .toString()
                        .replace(CooperativeStickyAssignor.class.getName(), ExistingPartitionAssignor.class.getName()));
        config.put(ConsumerConfig.GROUP_ID_CONFIG, groupId);
        config.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
        config.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
        return config;
    }

    Map<String, Object> createProducerConfig() {
        Map<String, Object> config = createClientConfig();
        config.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        config.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        return config;
    }

    Map<String, Object> createClientConfig() {
        Map<String, Object> config = new HashMap<>(clientProperties);
        config.putAll(FIXED_PROPERTIES);
        return config;
    }

    /** Omits the client properties, which can hold passwords. */
    @Override
    public String toString() {
        return "ConnectorOptions[topics=%s, groupId=%s]".formatted(topics, groupId);
    }
}
