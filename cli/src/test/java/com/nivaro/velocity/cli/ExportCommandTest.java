package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

/** Exports from real nodes, and imports, resumes or replays the files. Each test has streams of its own. */
@Tag("extended")
final class ExportCommandTest {
    private static final String STREAM_DEFINITION = """
                fields: {card: string, amount: int, note: {type: string, optional: true}}
                mutable_fields: {refunded: {type: int, default: 0}, is_open: {type: bool, default: true}}
                primary_key: card
                state: {limit: {type: int, default: 1000}}
                aggregates: {card: {spend: {function: sum, field: amount, window: lifetime}}}
                decisions:
                  authorize: {target: append, require: [{condition: "event.amount <= state.limit", reason: over_limit}]}
                  refund: {target: event, update: {refunded: "event.amount"}}
                  set_limit: {target: key, parameters: {limit: int}, update: {limit: "params.limit"}}
            """;
    private static final String SCHEMA = Stream.of(
                    "guarded",
                    "refunded",
                    "labelled",
                    "untouched",
                    "text_csv",
                    "text_jsonl",
                    "copy_csv",
                    "copy_jsonl",
                    "limited",
                    "erased",
                    "widened")
            .map(name -> "  %s:\n%s".formatted(name, STREAM_DEFINITION))
            .collect(Collectors.joining("", "streams:\n", ""));

    /** An interrupted export would need far longer for them than any stall. */
    private static final int EVENT_COUNT = 20_000;

    @TempDir
    static Path directory;

    private static Path clusterDirectory;
    private static VelocityClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        clusterDirectory = directory.resolve("cluster");
        run("cluster start --shards 1 --partitions 3 --schema "
                        + Files.writeString(directory.resolve("first.yaml"), SCHEMA))
                .getOutput();
        client = new LocalCluster(clusterDirectory).connectClient(Duration.ofMinutes(2));
    }

    @AfterAll
    static void deleteCluster() {
        client.close();
        new LocalCluster(clusterDirectory).deleteCluster();
    }

    @Test
    void importsNoRowOfAnExportThatItCannotKeep() throws IOException {
        client.append("guarded", createCharge("e1", "c", 300));
        client.append("guarded", createCharge("e2", "c", 5000).withDecision("authorize"));
        client.append("refunded", createCharge("e1", "c", 300));
        client.decide("refunded", DecisionRequest.of("refund", "r1", "c").withEventId("e1"));
        client.append(
                "labelled", createCharge("e1", "c", 300).with("is_open", false).withMutableValues());

        for (String format : List.of("csv", "jsonl")) {
            assertThat(importExport("guarded", format, "untouched").getError())
                    .contains("is an export", "has an outcome");
            assertThat(importExport("refunded", format, "untouched").getError())
                    .contains("is an export", "is a decision");
            assertThat(importExport("labelled", format, "untouched").getError())
                    .contains("is an export", "--mutable-values");
        }

        assertThat(readRows(exportStream("untouched", "jsonl", ""))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl"})
    void importsEveryTextOfAnExportUnchanged(String format) throws IOException {
        List<String> texts =
                List.of("NULL", "null", "NaT", "\\N", "None", "", " a ", "5411.0", "007", "a\r\nb", "Total");
        for (String text : texts) {
            String name = text.isEmpty() ? "empty" : text;
            client.append("text_" + format, createCharge(name, name, 1).with("note", text));
        }

        importExport("text_" + format, format, "copy_" + format).getOutput();

        assertThat(readRows(exportStream("copy_" + format, "jsonl", "")))
                .map(row -> row.path("note").asString("absent"))
                .containsExactlyInAnyOrderElementsOf(texts);
    }

    @Test
    void replaysAnExportWithTheStateFromBeforeItsStart() throws IOException {
        client.decide("limited", DecisionRequest.of("set_limit", "s1", "low").with("limit", 10));
        long fromTime = readRows(exportStream("limited", "jsonl", ""))
                        .getFirst()
                        .get("_log_time")
                        .asLong()
                + 1;
        for (String card : List.of("low", "usual")) {
            client.append(
                    "limited", createCharge(card, card, 100).withTime(fromTime).withDecision("authorize"));
        }

        for (String format : List.of("parquet", "csv", "jsonl")) {
            Path export = exportStream("limited", format, " --from " + fromTime);
            assertThat(ReplayRun.replayFile(directory, SCHEMA, export, "--stream limited")
                            .readColumns("id", "_outcome"))
                    .containsExactlyInAnyOrder("low declined", "usual approved");
        }
    }

    @Test
    void leavesOutAKeyThatWasErasedBeforeTheExportResumed() throws Exception {
        Path file = interruptExport("erased");
        client.erase("erased", "c0");

        run("export erased --output " + file).getOutput();

        assertThat(readRows(file))
                .hasSize(EVENT_COUNT / 10 * 9)
                .noneMatch(row -> row.get("card").asString().equals("c0"));
    }

    @Test
    void resumesAfterAFieldWasAdded() throws Exception {
        Path file = interruptExport("widened");
        String next = SCHEMA.replace(
                "  widened:\n    fields: {", "  widened:\n    fields: {country: {type: string, default: US}, ");
        run("schema apply " + Files.writeString(directory.resolve("next.yaml"), next))
                .getOutput();

        run("export widened --output " + file).getOutput();

        assertThat(readRows(file))
                .noneMatch(row -> row.has("country"))
                .map(row -> row.get("id").asString())
                .hasSize(EVENT_COUNT)
                .doesNotHaveDuplicates();
    }

    /** Fills {@code stream}, and returns the name of an export that has saved some rows. */
    private static Path interruptExport(String stream) throws IOException, InterruptedException {
        for (int start = 0; start < EVENT_COUNT; start += 500) {
            IntStream.range(start, start + 500)
                    .mapToObj(index -> client.appendAsync(stream, createCharge("e" + index, "c" + index % 10, 1)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        Path file = directory.resolve(stream + "-resumed.jsonl");
        Process export = new ProcessBuilder("../bin/velocity export %s --max-rate 100 --directory %s --output %s"
                        .formatted(stream, clusterDirectory, file)
                        .split(" ", -1))
                .start();
        try (BufferedReader progress = export.errorReader()) {
            // A durable record of the progress precedes the third report.
            assertThat(progress.lines()
                            .filter(line -> line.contains("logged up to"))
                            .limit(3))
                    .hasSize(3);
        } finally {
            export.destroyForcibly().waitFor();
        }
        assertThat(file).doesNotExist();
        return file;
    }

    private static CommandResult importExport(String source, String format, String target) {
        return run("import %s %s --ignore-unknown-columns".formatted(target, exportStream(source, format, "")));
    }

    private static Path exportStream(String stream, String format, String options) {
        Path file = directory.resolve(stream + "." + format);
        run("export %s --overwrite --output %s%s".formatted(stream, file, options))
                .getOutput();
        return file;
    }

    private static List<JsonNode> readRows(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .map(JsonMapper.shared()::readTree)
                .toList();
    }

    private static Event createCharge(String id, String card, long amount) {
        return Event.withId(id).with("card", card).with("amount", amount);
    }

    private static CommandResult run(String arguments) {
        return runCommand(arguments, clusterDirectory);
    }
}
