package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Records a scorer's answers on real nodes, with late events, corrections, decisions on keys and a failover. It then
 * exports the stream, and compares a replay with those answers. The property {@code replay.eventCount} sets the size.
 */
@Tag("extended")
class ExportReplayTest {
    private static final int EVENT_COUNT = Integer.getInteger("replay.eventCount", 12_000);
    private static final int BATCH_SIZE = 500;
    private static final String STREAM = "transactions";
    private static final String SCHEMA = "../examples/scorer.yaml";
    private static final List<String> OWN_KEYS = List.of("account", "card", "card_merchant");

    @TempDir
    static Path directory;

    private static Path clusterDirectory;
    private static LocalCluster cluster;
    private static VelocityClient client;

    /** By event id: the outcome, and the features of {@link #OWN_KEYS} in the order of their names. */
    private static final Map<String, String> ANSWERS = new ConcurrentHashMap<>();

    private static final AtomicInteger DECISION_COUNT = new AtomicInteger();

    @BeforeAll
    static void recordTraffic() {
        clusterDirectory = directory.resolve("cluster");
        runCommand("cluster start --shards 1 --partitions 6 --schema " + SCHEMA, clusterDirectory)
                .getOutput();
        cluster = new LocalCluster(clusterDirectory);
        client = cluster.connectClient(Duration.ofMinutes(2));
        var random = new SplittableRandom(1);
        for (int start = 0; start < EVENT_COUNT; start += BATCH_SIZE) {
            List<CompletableFuture<?>> calls = new ArrayList<>();
            for (int index = start; index < start + BATCH_SIZE; index++) {
                calls.add(appendCharge(index, random));
                if (index % 10 == 0) {
                    calls.add(decide(index, random));
                }
            }
            if (start == EVENT_COUNT / 2) {
                cluster.killNode(1);
            }
            calls.forEach(CompletableFuture::join);
            if (start == EVENT_COUNT / 4 || start == EVENT_COUNT / 2 - 2 * BATCH_SIZE) {
                client.checkpoint();
            }
        }
        cluster.startNode(1);
        cluster.waitUntilServing();
    }

    @AfterAll
    static void deleteCluster() {
        client.close();
        cluster.deleteCluster();
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv", "jsonl"})
    void replayOfAnExportGivesTheOnlineFeaturesAndOutcomes(String format) throws IOException {
        Path export = directory.resolve("export." + format);
        JsonNode exported = runCommand("export transactions --json --output " + export, clusterDirectory)
                .getJson();
        assertThat(exported.get("event_count").asInt())
                .isEqualTo(ANSWERS.size())
                .isGreaterThan(EVENT_COUNT / 2);
        assertThat(exported.get("decision_count").asInt()).isEqualTo(DECISION_COUNT.get());

        Path features = directory.resolve("features-%s.jsonl".formatted(format));
        JsonNode replayed = runCommand(
                        "replay --json --features scorer --schema %s %s".formatted(SCHEMA, export),
                        "--output",
                        features)
                .getJson();

        assertThat(replayed.get("event_count").asInt()).isEqualTo(ANSWERS.size());
        assertThat(replayed.get("decision_count").asInt()).isEqualTo(DECISION_COUNT.get());
        assertThat(replayed.get("declined_count").asInt()).isPositive();
        assertThat(replayed.get("changed_count").asInt()).isZero();
        try (Stream<String> lines = Files.lines(features)) {
            lines.map(JsonMapper.shared()::readTree)
                    .forEach(row -> assertThat(describeRow(row))
                            .isEqualTo(ANSWERS.get(row.get("id").asString())));
        }
        Files.delete(features);
    }

    @Test
    void exportsTheSameFileFromABackupAndAfterAnInterruption() throws Exception {
        Path expected = directory.resolve("cluster.jsonl");
        runCommand("export transactions --output " + expected, clusterDirectory).getOutput();
        Path backups = directory.resolve("backups");
        runCommand("backup " + backups, clusterDirectory).getOutput();
        Path fromBackup = directory.resolve("backup.jsonl");
        runCommand(
                        "export transactions --backup %s --secret-file %s"
                                .formatted(backups, clusterDirectory.resolve("secrets/cluster-secret")),
                        "--output",
                        fromBackup)
                .getOutput();
        assertThat(Files.mismatch(fromBackup, expected)).isEqualTo(-1);

        Path resumed = directory.resolve("resumed.jsonl");
        Process export = new ProcessBuilder(
                        "../bin/velocity",
                        "export",
                        STREAM,
                        "--max-rate",
                        "500",
                        "--directory",
                        clusterDirectory.toString(),
                        "--output",
                        resumed.toString())
                .start();
        try (BufferedReader progress = export.errorReader()) {
            // A durable record of the progress precedes the second report.
            assertThat(progress.lines()
                            .filter(line -> line.contains("logged up to"))
                            .limit(2))
                    .hasSize(2);
        } finally {
            export.destroyForcibly().waitFor();
        }
        assertThat(resumed).doesNotExist();
        assertThat(runCommand("export transactions --from 2020-01-01 --output " + resumed, clusterDirectory)
                        .getError())
                .contains("another source, schema or options");
        runCommand("export transactions --output " + resumed, clusterDirectory).getOutput();

        assertThat(Files.mismatch(resumed, expected)).isEqualTo(-1);
        assertThat(directory.resolve("resumed.jsonl.partial")).doesNotExist();
        assertThat(runCommand("export transactions --output " + resumed, clusterDirectory)
                        .getError())
                .contains("--overwrite");
    }

    private static CompletableFuture<?> appendCharge(int index, SplittableRandom random) {
        long lateness = random.nextInt(10) == 0 ? random.nextLong(200_000) : 0;
        Event charge = Event.withId("e" + index)
                .withTime(System.currentTimeMillis() - lateness)
                .withDecision("authorize")
                .with("account", findAccount(index))
                .with("card", findAccount(index) + random.nextInt(2))
                // Text that a spreadsheet or a reader of CSV would change.
                .with(
                        "merchant",
                        List.of("007", "=1+1", " m \"1\", 2\r\n", "true", "null", "é")
                                .get(random.nextInt(6)))
                .with("amount", random.nextLong(random.nextInt(20) == 0 ? 150_000 : 5_000))
                .with("country", List.of("US", "NG", "").get(random.nextInt(3)))
                .with("channel", random.nextBoolean() ? "online" : "pos");
        charge = random.nextBoolean() ? charge.with("device", "d" + random.nextInt(100)) : charge;
        return client.appendAsync(STREAM, charge, AppendOptions.DEFAULTS.withFeatureSet("scorer"))
                .handle((result, failure) -> {
                    if (failure == null) {
                        return ANSWERS.put("e" + index, describeAnswer(result));
                    }
                    // Its reversal came first, or it is from before midnight and so too late for the daily limit.
                    assertThat(((VelocityException) Futures.unwrapFailure(failure)).getCode())
                            .isIn(ErrorCode.EVENT_REJECTED, ErrorCode.INVALID_INPUT);
                    return null;
                });
    }

    private static CompletableFuture<?> decide(int index, SplittableRandom random) {
        int eventIndex = Math.max(0, index + 100 - random.nextInt(3000));
        String account = findAccount(eventIndex);
        String key = "k" + index;
        DecisionRequest request = switch (random.nextInt(6)) {
            case 0 -> DecisionRequest.of("set_daily_limit", key, account).with("limit", random.nextLong(400_000));
            case 1 ->
                DecisionRequest.of("block_card", key, account + "," + account + "0")
                        .with("blocked", random.nextInt(4) == 0);
            case 2 -> DecisionRequest.of("label_fraud", key, account).withEventId("e" + eventIndex);
            case 3 ->
                DecisionRequest.of("capture", key, account)
                        .withEventId("e" + eventIndex)
                        .with("amount", 100);
            default ->
                DecisionRequest.of("reverse", key, account)
                        .withEventId("e" + eventIndex)
                        .with("amount", 1 + random.nextLong(3000));
        };
        return client.decideAsync(STREAM, request).thenRun(DECISION_COUNT::incrementAndGet);
    }

    /** An account has about 40 events. */
    private static String findAccount(int eventIndex) {
        return "a" + new SplittableRandom(eventIndex).nextInt(EVENT_COUNT / 40) + "-";
    }

    private static String describeAnswer(AppendResult result) {
        SortedMap<String, String> values = new TreeMap<>();
        for (String key : OWN_KEYS) {
            result.features().get(key).aggregates().toMap().forEach((name, value) -> {
                if (value != null) {
                    values.put(key + "__" + name, value.toString());
                }
            });
        }
        return result.decision().reason() + values.values();
    }

    private static String describeRow(JsonNode row) {
        SortedMap<String, String> values = new TreeMap<>();
        row.forEachEntry((name, value) -> {
            if (OWN_KEYS.contains(name.split("__", -1)[0]) && name.contains("__")) {
                values.put(name, value.isDouble() ? Double.toString(value.asDouble()) : value.asString());
            }
        });
        return row.path("_reason").asString("") + values.values();
    }
}
