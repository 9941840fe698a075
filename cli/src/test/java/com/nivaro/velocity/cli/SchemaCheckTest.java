package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code velocity schema check}, which needs no cluster. */
final class SchemaCheckTest {
    private static final Path EXAMPLE = Path.of("../examples/payments.yaml");

    @TempDir
    Path directory;

    @Test
    void acceptsAValidFileAndListsItsChanges() throws IOException {
        Path file = writeVariant("count_5m: {function: count, window: 5m}", "count_1h: {function: count, window: 1h}");
        assertThat(runCommand("schema check", "--json", file)
                        .getJson()
                        .at("/valid")
                        .asBoolean())
                .isTrue();
        assertThat(runCommand("schema check " + file, "--previous", EXAMPLE).getOutput())
                .contains("drop aggregate transactions.card.count_5m", "add aggregate transactions.merchant.count_1h");
    }

    @Test
    void namesTheLineOfAnUnsafeChange() throws IOException {
        CommandResult result = runCommand(
                "schema check --json " + writeVariant("sensitive: true", "sensitive: false"), "--previous", EXAMPLE);
        assertThat(result.getError()).contains("next.yaml:4: card: sensitive cannot change");
        assertThat(JsonMapper.shared().readTree(result.output()).at("/line").asInt())
                .isEqualTo(4);
    }

    @Test
    void estimatesTheMemoryOfEachAggregateFromASample() throws IOException {
        Path schema = writeVariant(
                "count_5m: {function: count, window: 5m}", "count_20d: {function: count, window: 20d, resolution: 1d}");
        StringBuilder rows = new StringBuilder("id,time,card,shop,amount\n");
        for (int index = 0; index < 10_000; index++) {
            rows.append("e%s,%s,c%s,m%s,500\n"
                    .formatted(index, 1_700_000_000_000L + 86_400L * index, index % 1000, index % 7));
        }
        Path sample = Files.writeString(directory.resolve("sample.csv"), rows);

        JsonNode result = runCommand("schema check --json --column merchant=shop " + schema, "--sample", sample)
                .getJson();
        JsonNode count = result.at("/memory/0");
        assertThat(result.at("/sample_event_count").asInt()).isEqualTo(10_000);
        assertThat(count.at("/aggregate").asString()).isEqualTo("count_20d");
        assertThat(count.at("/key_count").asInt()).isEqualTo(1000);
        // A card has a key of 17 bytes and ten rows of 2.
        assertThat(count.at("/bytes").asLong()).isBetween(50_000L, 100_000L);
        assertThat(count.at("/full_window_bytes").asDouble()
                        / count.at("/bytes").asDouble())
                .isBetween(1.99, 2.01);
        assertThat(runCommand("schema check --column merchant=shop " + schema, "--sample", sample)
                        .getOutput())
                .containsPattern("merchant +count_20d +7 ");
    }

    @Test
    void namesTheLineOfAnInvalidSampleRow() throws IOException {
        Path sample = Files.writeString(
                directory.resolve("sample.csv"),
                "id,time,card,merchant,amount\ne1,2026-01-01T00:00:00Z,c,m,5\ne2,,c,m,5\n");
        assertThat(runCommand("schema check " + EXAMPLE, "--sample", sample).getError())
                .contains("line 3", "needs a time");
    }

    private Path writeVariant(String original, String replacement) throws IOException {
        return Files.writeString(
                directory.resolve("next.yaml"), Files.readString(EXAMPLE).replace(original, replacement));
    }
}
