package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.IngestCounts;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Opens the Kafka clients and the metrics server of one connector, runs its {@link ConsumerLoop} and closes them. */
public record KafkaConnector(ConnectorOptions options, RecordMapping mapping, ConnectorLog log) {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
    private static final int CONNECT_TIMEOUT_MILLIS = 20_000;

    /** Runs on the calling thread until {@code isStopRequested}, and returns after the last offset commit. */
    public IngestCounts runConnector(VelocityClient client, BooleanSupplier isStopRequested)
            throws IOException, InterruptedException {
        logProperties(options.listUnknownProperties(), "are unknown to Kafka's clients; check their spelling");
        logProperties(options.listQuotedProperties(), "have quotes, which are part of their values");
        try {
            Admin admin = Admin.create(options.createClientConfig());
            try {
                requireTopics(admin);
                return consumeRecords(admin, client, isStopRequested);
            } finally {
                admin.close(Duration.ZERO);
            }
        } catch (KafkaException exception) {
            throw new IllegalStateException("Kafka: " + describeCauses(exception), exception);
        }
    }

    private IngestCounts consumeRecords(Admin admin, VelocityClient client, BooleanSupplier isStopRequested)
            throws IOException {
        try (KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(options.createProducerConfig());
                KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(options.createConsumerConfig())) {
            String groupId = consumer.groupMetadata().groupId();
            TopicAdmin brokers = new TopicAdmin.Brokers(admin, options.allowsCompactedTopics());
            List<String> compactedTopics = TopicAdmin.getResult(
                    brokers.listCompactedTopics(List.of(new TopicPartition(options.deadLetterTopic(), 0))));
            ConsumerLoop loop = new ConsumerLoop(
                    consumer,
                    brokers,
                    new DeadLetterWriter(producer, options.deadLetterTopic(), !compactedTopics.isEmpty()),
                    mapping,
                    new Destination.ClusterStream(client, mapping.getStreamName(), groupId),
                    new GroupProgress(options.trustsOffsets()),
                    DRAIN_TIMEOUT,
                    log);
            InetSocketAddress metricsAddress = options.metricsAddress();
            try (HTTPServer _ = metricsAddress == null
                    ? null
                    : new ConnectorMetrics(admin, groupId, loop::getStatus).startServer(metricsAddress)) {
                consumer.subscribe(options.topics(), loop);
                BooleanSupplier isDone =
                        () -> isStopRequested.getAsBoolean() || (options.stopsAtEnd() && loop.isAtEnd());
                IngestCounts counts;
                // The last commit can find that records were lost, and so move away from the end.
                do {
                    while (!isDone.getAsBoolean()) {
                        loop.pollRecords();
                    }
                    counts = loop.drainAndCommit();
                } while (!isDone.getAsBoolean());
                return counts;
            } finally {
                loop.prepareClose();
            }
        }
    }

    private void logProperties(List<String> names, String problem) {
        if (!names.isEmpty()) {
            log.writeLine("the properties %s of --kafka-properties %s".formatted(names, problem));
        }
    }

    // A consumer of a misspelled topic, or with a wrong password, would wait silently.
    private void requireTopics(Admin admin) throws InterruptedException {
        for (String topic : Stream.concat(options.topics().stream(), Stream.of(options.deadLetterTopic()))
                .toList()) {
            try {
                admin.describeTopics(List.of(topic), new DescribeTopicsOptions().timeoutMs(CONNECT_TIMEOUT_MILLIS))
                        .allTopicNames()
                        .get();
            } catch (ExecutionException exception) {
                throw new IllegalStateException(
                        exception.getCause() instanceof UnknownTopicOrPartitionException
                                ? "the Kafka topic %s does not exist".formatted(topic)
                                : "cannot describe the Kafka topic %s; check the bootstrap servers and --kafka-properties: %s"
                                        .formatted(topic, exception.getMessage()),
                        exception);
            }
        }
    }

    private static String describeCauses(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure.getMessage() + (cause == null ? "" : ": " + describeCauses(cause));
    }
}
