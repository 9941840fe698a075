package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code velocity erase} on real nodes, followed by an export and an import. */
@Tag("extended")
class EraseCommandTest {
    @TempDir
    private Path directory;

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory.resolve("cluster")).deleteCluster();
    }

    @Test
    void erasesOnlyWithItsConfirmationAndKeepsTheKeyOutOfExportsAndImports() throws IOException {
        Path input = Files.writeString(
                directory.resolve("input.csv"),
                "id,card,merchant,amount\nerased-event,4111,m,5\nkept-event,5500,m,7\n");
        runClusterCommand("cluster start --shards 1 --partitions 3 --schema ../examples/payments.yaml")
                .getOutput();
        runClusterCommand("import transactions " + input).getOutput();

        assertThat(runClusterCommand("erase transactions 4111").getError()).contains("--permanently");
        assertThat(runClusterCommand("list transactions 4111 --timeout 60s").getOutput())
                .contains("erased-event");
        assertThat(runClusterCommand("erase transactions 4111 --permanently --timeout 60s")
                        .getOutput())
                .contains("status: erased", "key_name: card");

        assertThat(runClusterCommand("list transactions 4111 --timeout 60s").getError())
                .contains("can never be used again");
        JsonNode counts = JsonMapper.shared()
                .readTree(
                        runClusterCommand("import transactions --json " + input).output());
        assertThat(counts.get("rejected_count").asInt()).isEqualTo(1);
        assertThat(counts.get("duplicate_count").asInt()).isEqualTo(1);
        Path export = directory.resolve("export.jsonl");
        runClusterCommand("export transactions --output " + export).getOutput();
        assertThat(Files.readString(export)).contains("kept-event").doesNotContain("erased-event");
    }

    private CommandResult runClusterCommand(String arguments) {
        return runCommand(arguments, directory.resolve("cluster"));
    }
}
