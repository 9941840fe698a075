package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClusterOptions;
import com.nivaro.velocity.cli.common.StandardOutput;
import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.ingest.IngestCounts;
import com.nivaro.velocity.kafka.ConnectorOptions;
import com.nivaro.velocity.kafka.KafkaConnector;
import com.nivaro.velocity.kafka.RecordMapping;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.config.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code velocity connect kafka}. */
@Command(
        name = "kafka",
        description = "Append the JSON records of Kafka topics, each once. On SIGTERM it commits and exits.")
final class ConnectKafkaCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private IngestOptions ingest = new IngestOptions();

    @Option(names = "--bootstrap-servers", paramLabel = "HOST:PORT,...", description = "Addresses of Kafka brokers.")
    private @Nullable String bootstrapServers;

    @Option(
            names = "--kafka-properties",
            paramLabel = "F",
            description = "Kafka client properties, such as TLS and SASL.")
    private @Nullable Path propertiesFile;

    @Option(names = "--topic", paramLabel = "TOPIC", required = true, split = ",", description = "Repeatable.")
    private List<String> topics = new ArrayList<>();

    @Option(
            names = "--dead-letter-topic",
            paramLabel = "TOPIC",
            required = true,
            description = "Receives rejected records.")
    private String deadLetterTopic = "";

    @Option(
            names = "--group",
            paramLabel = "ID",
            description = "The consumer group (default: group.id, or velocity-STREAM).")
    private @Nullable String groupId;

    @Option(
            names = "--map",
            paramLabel = "FIELD=SOURCE",
            description =
                    "The source of id, time or a field: value.PATH, key, key.PATH, header.NAME, key:int, key:text, timestamp or none (default: value.FIELD). Repeatable.")
    private List<String> sources = new ArrayList<>();

    @Option(
            names = "--metrics-address",
            paramLabel = "HOST:PORT",
            description = "Serve Prometheus metrics at /metrics.")
    private @Nullable String metricsAddress;

    @Option(names = "--stop-at-end", description = "Exit when the assigned partitions have no further record.")
    private boolean stopsAtEnd;

    @Option(
            names = "--trust-offsets",
            description =
                    "Resume at offsets that 0.2.0 has committed, or, after a restore or data loss, that were reset or read with fields that the schema has lost.")
    private boolean trustsOffsets;

    @Option(
            names = "--allow-compacted",
            description = "Read topics with cleanup.policy=compact, which can remove unread records.")
    private boolean allowsCompactedTopics;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Of one attempt of an append (default: 10s).")
    private Duration timeout = Duration.ofSeconds(10);

    private volatile boolean isStopRequested;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        Thread shutdownHook = new Thread(() -> stopAndExit(exitCode), "shutdown");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
            runConnector();
            exitCode.complete(ExitCode.OK);
            return ExitCode.OK;
        } finally {
            exitCode.complete(ExitCode.SOFTWARE);
        }
    }

    private void runConnector() throws IOException, InterruptedException {
        try (VelocityClient client = cluster.connectClient(timeout)) {
            RecordMapping mapping = createMapping(client);
            String stream = mapping.getStreamName();
            KafkaConnector connector = new KafkaConnector(
                    createOptions(stream),
                    mapping,
                    message -> System.err.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message));
            long startNanos = System.nanoTime();
            IngestSummary summary =
                    IngestSummary.createSince(startNanos, connector.runConnector(client, () -> isStopRequested));
            System.out.println(cluster.isJson() ? summary.createJson().toString() : summary.formatText());
            // After SIGTERM, the shutdown hook exits before the check that follows every command.
            StandardOutput.requireWritten("the summary is lost");
            IngestCounts counts = summary.counts();
            if (!isStopRequested && counts.rejectedCount() > 0 && counts.rejectedCount() == counts.getTotalCount()) {
                throw new IllegalStateException("every record was rejected, and is in the topic " + deadLetterTopic);
            }
        } catch (VelocityException | CompletionException failure) {
            if (Futures.unwrapFailure(failure) instanceof VelocityException refusal
                    && refusal.getCode() == ErrorCode.INCOMPATIBLE) {
                throw new IllegalStateException(
                        refusal.getMessage()
                                + "; after a restore, start the connector again, and it resumes from what the cluster holds",
                        failure);
            }
            throw failure;
        }
    }

    /** Each batch confirms the schema, so a connector can start in an outage. Only a refusal needs a confirmation now. */
    private RecordMapping createMapping(VelocityClient client) {
        Map<String, String> sourcesByName = FieldArguments.splitArguments("--map", sources);
        try {
            return new RecordMapping(ingest.createFormat(client.getSchema()), sourcesByName);
        } catch (VelocityException | IllegalArgumentException _) {
            return new RecordMapping(
                    ingest.createFormat(new ConfirmedSchema(client, timeout).readSchema()), sourcesByName);
        }
    }

    // The JVM would report a requested stop as a failure, with status 143.
    private void stopAndExit(CompletableFuture<Integer> exitCode) {
        if (!exitCode.isDone()) {
            isStopRequested = true;
            Runtime.getRuntime().halt(exitCode.join());
        }
    }

    private ConnectorOptions createOptions(String stream) throws IOException {
        Properties properties = new Properties();
        if (propertiesFile != null) {
            try {
                properties.load(new StringReader(TextFiles.readText(propertiesFile)));
            } catch (IllegalArgumentException failure) {
                throw new IllegalArgumentException(
                        "%s has a backslash that starts no Unicode escape; write a backslash twice"
                                .formatted(propertiesFile),
                        failure);
            }
        }
        Map<String, String> clientProperties = new HashMap<>();
        properties.forEach((name, value) -> clientProperties.put(name.toString(), value.toString()));
        if (bootstrapServers != null) {
            clientProperties.put("bootstrap.servers", bootstrapServers);
        }
        return new ConnectorOptions(
                clientProperties,
                topics,
                Objects.requireNonNullElse(groupId, clientProperties.getOrDefault("group.id", "velocity-" + stream)),
                deadLetterTopic,
                metricsAddress == null ? null : VelocityClientBuilder.parseAddress(metricsAddress),
                stopsAtEnd,
                trustsOffsets,
                allowsCompactedTopics);
    }
}
