package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    private Path writeVariant(String original, String replacement) throws IOException {
        return Files.writeString(
                directory.resolve("next.yaml"), Files.readString(EXAMPLE).replace(original, replacement));
    }
}
