package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command takes no URL for a path, and overwrites no file that it did not create. */
final class PathArgumentsTest {
    @TempDir
    Path directory;

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory).deleteCluster();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup gs://bucket/path",
                "backup s3:/bucket/path",
                "backup operator@host.invalid:/backups",
                "backup operator@host.invalid:backups",
                "backup operator@host.invalid:2027",
                "backup remote:bucket/path",
                "restore gs://bucket/path",
                "import transactions https://host.invalid/events.csv",
                "schema apply file:///schema.yaml",
                "status --ca-file https://host.invalid/ca.pem",
                "credential list --file s3://bucket/credentials"
            })
    void refusesAUrl(String arguments) {
        assertThat(runCommand(arguments, directory).getError()).contains("a local path is expected");
    }

    @ParameterizedTest
    @ValueSource(strings = {"schema.yaml", "node-1/node.yaml", "secrets/admin.credential", "tls/ca-key.pem"})
    void createsNoClusterOverExistingFiles(String name) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "node_id: 7\n");

        assertThat(runCommand("cluster start --shards 1", directory).getError()).contains("is not part of a cluster");
        assertThat(file).hasContent("node_id: 7\n");
    }
}
