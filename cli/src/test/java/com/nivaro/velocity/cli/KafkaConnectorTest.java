package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalSecrets;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class KafkaConnectorTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final int BATCH_SIZE = 60_000;
    private static final int CARD_COUNT = 100;
    private static final int PARTITION_COUNT = 4;

    /** An event that is produced twice is a duplicate only if it has the same time. */
    private static final long EVENT_TIME_MILLIS = System.currentTimeMillis();

    private static final String SCHEMA = """
            streams:
              transactions:
                fields: {card: {type: string, sensitive: true}, merchant: string, amount: {type: int, min: 0}}
                primary_key: card
                aggregates:
                  card:
                    count: {function: count, window: 1h}
                    spend: {function: sum, field: amount, window: 1h}
                  merchant:
                    count: {function: count, window: 1h}
            """;

    private static final String REQUIRED_DECISION = """
                required_decision: authorize
                decisions:
                  authorize: {target: append, require: [{condition: "event.amount < 100", reason: too_high}]}
            """;

    private final List<Connector> connectors = new ArrayList<>();

    @TempDir
    Path directory;

    private record Connector(Process process, int metricsPort, Path logFile) {
        /** Returns the sum of the samples that start with {@code prefix}, or -1 if there is none. */
        double sumMetric(String prefix) {
            try (InputStream body = URI.create("http://127.0.0.1:%s/metrics".formatted(metricsPort))
                    .toURL()
                    .openStream()) {
                return new String(body.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("velocity_kafka_" + prefix))
                        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                        .reduce(Double::sum)
                        .orElse(-1);
            } catch (IOException _) {
                return -1;
            }
        }

        void stopGracefully() throws IOException, InterruptedException {
            process.destroy();
            assertThat(process.waitFor(TIMEOUT)).isTrue();
            assertThat(process.exitValue()).as(Files.readString(logFile)).isZero();
        }
    }

    @AfterEach
    void deleteProcesses() {
        connectors.forEach(
                connector -> connector.process().destroyForcibly().onExit().join());
        new LocalCluster(directory.resolve("cluster")).deleteCluster();
    }

    @Test
    void countsEachCommittedEventOnceThroughCrashRebalanceAndOutage() throws Exception {
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"));
        Path schemaFile = Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        try (KafkaBroker broker = KafkaBroker.startBroker(directory);
                Admin admin = Admin.create(broker.createClientConfig(Map.of()));
                KafkaProducer<String, String> producer = new KafkaProducer<>(
                        broker.createClientConfig(Map.of("transactional.id", "test")),
                        new StringSerializer(),
                        new StringSerializer())) {
            runCommand("cluster start --shards 1 --partitions 3 --schema " + schemaFile, cluster.getDirectory())
                    .getOutput();
            admin.createTopics(List.of(
                            new NewTopic("charges", PARTITION_COUNT, (short) 1),
                            new NewTopic("dead", 1, (short) 1).configs(Map.of("max.message.bytes", "100000"))))
                    .all()
                    .get();
            producer.initTransactions();
            sendTransaction(producer, "aborted", 1_000, false);
            sendTransaction(producer, "first", BATCH_SIZE, true);
            try (VelocityClient client = cluster.connectClient(TIMEOUT)) {
                Connector killed = startConnector(broker);
                waitUntil("the first append", () -> countEvents(client) > 0);
                killed.process().destroyForcibly().waitFor();
                assertThat(countEvents(client)).as("the kill is in mid-stream").isLessThan(BATCH_SIZE);
                Connector first = startConnector(broker);
                waitUntil("no lag after the crash", () -> first.sumMetric("lag_records") == 0);
                assertThat(countEvents(client)).isEqualTo(BATCH_SIZE);

                cluster.pauseNode(1);
                cluster.pauseNode(2);
                sendTransaction(producer, "second", BATCH_SIZE, true);
                sendInvalidRecords(producer);
                waitUntil("a retry", () -> first.sumMetric("retries_total") > 0);
                assertThat(first.sumMetric("lag_records"))
                        .as("nothing is committed in an outage")
                        .isGreaterThan(BATCH_SIZE);
                assertThat(first.sumMetric("pending_records")).isBetween(1.0, 20_000.0);
                Connector second = startConnector(broker);
                waitUntil("a rebalance in the outage", () -> second.sumMetric("pending_records") > 0);
                cluster.resumeNode(1);
                cluster.resumeNode(2);
                first.stopGracefully();
                sendTransaction(producer, "second", 1_000, true);
                sendTransaction(producer, "aborted", 1_000, false);
                waitUntil(
                        "no lag on any partition",
                        () -> IntStream.range(0, PARTITION_COUNT)
                                .allMatch(partition ->
                                        second.sumMetric("lag_records{partition=\"%s\"".formatted(partition)) == 0));
                assertThat(second.sumMetric("records_total{outcome=\"applied\""))
                        .isPositive();
                second.stopGracefully();
                assertAggregates(client);
            }
            assertDeadLetters(broker);
            String misspelled =
                    "connect kafka transactions --topic charge --dead-letter-topic dead --kafka-properties ";
            assertThat(runCommand(misspelled + directory.resolve("client-0.properties"), cluster.getDirectory())
                            .getError())
                    .contains("the Kafka topic charge does not exist");
        }
    }

    @Test
    void followsTheSchemaStopsAtARequiredDecisionAndRefillsAnotherCluster() throws Exception {
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"));
        String schemaWithFee =
                SCHEMA.replace("merchant: string,", "merchant: string, fee: {type: int, optional: true},");
        String start = "cluster start --shards 1 --partitions 3 --schema ";
        try (KafkaBroker broker = KafkaBroker.startBroker(directory);
                Admin admin = Admin.create(broker.createClientConfig(Map.of()));
                KafkaProducer<String, String> producer = new KafkaProducer<>(
                        broker.createClientConfig(Map.of()), new StringSerializer(), new StringSerializer())) {
            runCommand(start + writeSchema(SCHEMA), cluster.getDirectory()).getOutput();
            admin.createTopics(List.of(new NewTopic("charges", 1, (short) 1), new NewTopic("dead", 1, (short) 1)))
                    .all()
                    .get();
            Connector connector = startConnector(broker);
            sendRecord(producer, "first", createValue(0, 1));
            sendRecord(producer, "malformed", "{");
            waitUntil(
                    "the first commit",
                    () -> connector.sumMetric("records_total") == 2 && connector.sumMetric("lag_records") == 0);
            assertThat(connector.sumMetric("records_total{outcome=\"rejected\""))
                    .isOne();

            String processId = Long.toString(connector.process().pid());
            Programs.runProgram("bash", "-c", "kill -STOP " + processId);
            runCommand("schema apply " + writeSchema(schemaWithFee), cluster.getDirectory())
                    .getOutput();
            sendRecord(producer, "\"second\"", createValue(0, 1).replace("\"tags\"", "\"fee\": 30, \"tags\""));
            producer.flush();
            Programs.runProgram("bash", "-c", "kill -CONT " + processId);
            waitUntil(
                    "the second commit",
                    () -> connector.sumMetric("records_total") == 3 && connector.sumMetric("lag_records") == 0);
            assertThat(runCommand("get transactions card card-0 --event-id second", cluster.getDirectory())
                            .getOutput())
                    .contains("fee: 30");

            runCommand("schema apply " + writeSchema(schemaWithFee + REQUIRED_DECISION), cluster.getDirectory())
                    .getOutput();
            sendRecord(producer, "third", createValue(0, 1));
            assertThat(connector.process().waitFor(TIMEOUT)).isTrue();
            assertThat(connector.process().exitValue()).isOne();
            assertThat(connector.logFile())
                    .content()
                    .contains("rejected offset 1 of charges-0", "--decision")
                    .doesNotContain("offset 3");

            cluster.deleteCluster();
            runCommand(start + writeSchema(schemaWithFee), cluster.getDirectory())
                    .getOutput();
            Connector restarted = startConnector(broker);
            try (VelocityClient client = cluster.connectClient(TIMEOUT)) {
                waitUntil("every valid record in the new cluster", () -> countEvents(client) == 3);
            }
            restarted.stopGracefully();

            sendRecord(producer, "deleted", createValue(0, 1));
            producer.flush();
            admin.deleteRecords(Map.of(new TopicPartition("charges", 0), RecordsToDelete.beforeOffset(5)))
                    .all()
                    .get();
            Connector afterGap = startConnector(broker);
            assertThat(afterGap.process().waitFor(TIMEOUT)).isTrue();
            assertThat(afterGap.process().exitValue()).isOne();
            assertThat(afterGap.logFile()).content().contains("to 4 of charges-0", "--to-earliest");
        }
    }

    @Test
    void waitsForTheLatestSchemaAfterARestoreAndStopsAtCompaction() throws Exception {
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"));
        Path backups = directory.resolve("backups");
        String schemaWithFee =
                SCHEMA.replace("merchant: string,", "merchant: string, fee: {type: int, optional: true},");
        try (KafkaBroker broker = KafkaBroker.startBroker(directory);
                Admin admin = Admin.create(broker.createClientConfig(Map.of()));
                KafkaProducer<String, String> producer = new KafkaProducer<>(
                        broker.createClientConfig(Map.of()), new StringSerializer(), new StringSerializer())) {
            runCommand(
                            "cluster start --shards 1 --partitions 3 --schema " + writeSchema(SCHEMA),
                            cluster.getDirectory())
                    .getOutput();
            admin.createTopics(List.of(new NewTopic("charges", 1, (short) 1), new NewTopic("dead", 1, (short) 1)))
                    .all()
                    .get();
            sendRecord(producer, "first", createValue(0, 1));
            Connector first = startConnector(broker);
            waitUntil("the first commit", () -> first.sumMetric("lag_records") == 0);
            first.stopGracefully();
            assertThat(first.logFile()).content().contains("[client.rack] of --kafka-properties have quotes");
            assertThat(admin.listConsumerGroupOffsets("fraud")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .hasSize(1);
            runCommand("backup " + backups, cluster.getDirectory()).getOutput();
            Path secretFile =
                    Files.copy(new LocalSecrets(cluster.getDirectory()).getSecretFile(), directory.resolve("secret"));
            cluster.deleteCluster();
            runCommand("restore %s --shards 1 --secret-file %s".formatted(backups, secretFile), cluster.getDirectory())
                    .getOutput();

            // The group has never read a record with the field, so no commit shows that it is lost.
            sendRecord(producer, "second", createValue(0, 1).replace("\"tags\"", "\"fee\": 30, \"tags\""));
            Connector second = startConnector(broker);
            waitUntil("a refused conversion", () -> second.sumMetric("retries_total") > 2);
            assertThat(second.sumMetric("records_total")).isZero();
            assertThat(second.logFile()).content().contains("waiting for `velocity restore accept`");
            runCommand("restore accept --schema " + writeSchema(schemaWithFee), cluster.getDirectory())
                    .getOutput();
            waitUntil("the second commit", () -> second.sumMetric("lag_records") == 0);
            assertThat(runCommand("get transactions card card-0 --event-id second", cluster.getDirectory())
                            .getOutput())
                    .contains("fee: 30");

            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, "charges"),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("cleanup.policy", "compact,delete"), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
            assertThat(second.process().waitFor(TIMEOUT)).isTrue();
            assertThat(second.process().exitValue()).isOne();
            assertThat(second.logFile()).content().contains("[charges] have cleanup.policy=compact");
            sendRecord(producer, "third", createValue(0, 1));
            Connector third = startConnector(broker, "--allow-compacted");
            waitUntil(
                    "the third commit",
                    () -> third.sumMetric("records_total") > 0 && third.sumMetric("lag_records") == 0);
            assertThat(runCommand("get transactions card card-0 --event-id third", cluster.getDirectory())
                            .getOutput())
                    .contains("amount: 1\n");
        }
    }

    private Path writeSchema(String text) throws IOException {
        return Files.writeString(directory.resolve("schema.yaml"), text);
    }

    private static void assertAggregates(VelocityClient client) {
        assertThat(countEvents(client)).isEqualTo(2 * BATCH_SIZE);
        long countPerCard = 2 * BATCH_SIZE / CARD_COUNT;
        for (int card = 0; card < CARD_COUNT; card++) {
            assertThat(client.read("transactions", "card", "card-" + card)
                            .aggregates()
                            .toMap())
                    .isEqualTo(Map.of("count", countPerCard, "spend", countPerCard * card));
        }
    }

    private void assertDeadLetters(KafkaBroker broker) {
        List<ConsumerRecord<String, String>> letters = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                broker.createClientConfig(Map.of("auto.offset.reset", "earliest")),
                new StringDeserializer(),
                new StringDeserializer())) {
            TopicPartition partition = new TopicPartition("dead", 0);
            consumer.assign(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            waitUntil("the end of the dead letters", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(letters::add);
                return consumer.position(partition) >= endOffset;
            });
        }
        assertThat(letters)
                .allSatisfy(letter ->
                        assertThat(getHeader(letter, "velocity.source.topic")).isEqualTo("charges"));
        assertThat(letters)
                .map(letter ->
                        "%s|%s|%s".formatted(letter.key(), getHeader(letter, "velocity.error.code"), letter.value()))
                .containsOnly(
                        "malformed|invalid_input|{",
                        "tombstone|invalid_input|null",
                        "null|invalid_input|",
                        "first-0|identity_conflict|" + createValue(0, 7));
    }

    private static String getHeader(ConsumerRecord<String, String> letter, String name) {
        return new String(letter.headers().lastHeader(name).value(), UTF_8);
    }

    private static void sendTransaction(
            KafkaProducer<String, String> producer, String idPrefix, int count, boolean isCommitted) {
        producer.beginTransaction();
        for (int index = 0; index < count; index++) {
            sendRecord(producer, idPrefix + "-" + index, createValue(index % CARD_COUNT, index % CARD_COUNT));
        }
        producer.flush();
        if (isCommitted) {
            producer.commitTransaction();
        } else {
            producer.abortTransaction();
        }
    }

    private static void sendInvalidRecords(KafkaProducer<String, String> producer) {
        producer.beginTransaction();
        sendRecord(producer, "malformed", "{");
        sendRecord(producer, "tombstone", null);
        sendRecord(producer, "oversized", "x".repeat(200_000));
        sendRecord(producer, "first-0", createValue(0, 7));
        producer.commitTransaction();
    }

    private static void sendRecord(KafkaProducer<String, String> producer, String id, String value) {
        ProducerRecord<String, String> record = new ProducerRecord<>("charges", null, EVENT_TIME_MILLIS, id, value);
        record.headers().add("store", "m1".getBytes(UTF_8));
        producer.send(record);
    }

    private static String createValue(int card, int amount) {
        return "{\"card\": \"card-%s\", \"tags\": [1], \"payment\": {\"cents\": %s}}".formatted(card, amount);
    }

    private static long countEvents(VelocityClient client) {
        return client.read("transactions", "merchant", "m1").aggregates().getLong("count");
    }

    /** The properties start with a byte order mark, the group has a trailing space, and the rack has quotes. */
    private Connector startConnector(KafkaBroker broker, String... options) throws IOException {
        Path propertiesFile = Files.writeString(
                directory.resolve("client-%s.properties".formatted(connectors.size())),
                broker
                        .createClientConfig(Map.of("session.timeout.ms", 6_000, "heartbeat.interval.ms", 500))
                        .entrySet()
                        .stream()
                        .map(Object::toString)
                        .collect(Collectors.joining("\r\n", "\ufeffgroup.id=fraud \r\n", "\r\nclient.rack=\"a\"")));
        int metricsPort = KafkaBroker.findFreePort();
        List<String> command = Programs.createJavaCommand(
                List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"), VelocityCommand.class.getName());
        command.addAll(List.of(("connect kafka transactions --topic charges --dead-letter-topic dead --timeout 1s"
                        + " --map id=key --map merchant=header.store --map amount=value.payment.cents")
                .split(" ")));
        command.addAll(List.of(
                "--metrics-address=127.0.0.1:" + metricsPort,
                "--kafka-properties=" + propertiesFile,
                "--servers=" + new LocalCluster(directory.resolve("cluster")).getServers()));
        command.addAll(List.of(options));
        Path logFile = directory.resolve("connector-%s.log".formatted(connectors.size()));
        connectors.add(new Connector(KafkaBroker.startProcess(command, logFile), metricsPort, logFile));
        return connectors.getLast();
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Polling.waitUntil(TIMEOUT, condition))
                .as(() -> description + "\n"
                        + Programs.runProgram(
                                "tail", "-20", connectors.getLast().logFile().toString()))
                .isTrue();
    }
}
