package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No interface shortens a retention without {@code --allow-event-loss}. */
@Tag("extended")
final class RetentionOptionTest {
    private static final String TEMPLATE = """
            streams:
              charges:
                retention: %s
                fields: {card: string}
                primary_key: card
                aggregates: {card: {%s: {function: count, window: 5s}}}
            """;

    @TempDir
    Path directory;

    @AfterEach
    void deleteCluster() {
        new LocalCluster(getClusterDirectory()).deleteCluster();
    }

    @Test
    void keepsTheLongerRetentionUnlessEventLossIsAllowed() throws IOException {
        String shortText = TEMPLATE.formatted("10s", "first_name");
        Path shortFile = Files.writeString(directory.resolve("short.yaml"), shortText);
        Path longFile = Files.writeString(directory.resolve("long.yaml"), TEMPLATE.formatted("90d", "second_name"));
        runOnCluster("cluster start --shards 1 --partitions 2 --schema " + shortFile)
                .getOutput();
        runOnCluster("schema apply " + longFile).getOutput();

        assertThat(runOnCluster("schema apply " + shortFile).getError()).contains("charges", "--allow-event-loss");
        try (VelocityClient client = new LocalCluster(getClusterDirectory()).connectClient(Duration.ofSeconds(30))) {
            var command = new MetadataCommand.ApplySchema(2, "short.yaml", new SchemaSource(shortText, false));
            assertThatThrownBy(() -> client.submitMetadataCommand(command, false))
                    .hasMessageContaining("--allow-event-loss");
        }

        runOnCluster("schema rollback").getOutput();
        assertThat(runOnCluster("schema show").getOutput()).contains("retention: 90d", "first_name");

        runOnCluster("schema rollback --schema-version 1 --allow-event-loss").getOutput();
        assertThat(runOnCluster("schema show").getOutput()).contains("retention: 10s", "first_name");
    }

    private CommandResult runOnCluster(String arguments) {
        return runCommand(arguments, getClusterDirectory());
    }

    private Path getClusterDirectory() {
        return directory.resolve("cluster");
    }
}
