package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("extended")
class CommandErrorsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "cluster start --nodes 4 | nodes=4 must be a multiple of 3",
                "cluster start --base-port 65535 | base-port=65535 is outside",
                "cluster start --shards 0 | shards=0 is outside",
                "cluster start --cpus-per-node 30000 | available CPUs",
                "cluster start --zone-rtt 2ms | needs --network-namespaces",
                "cluster start --network-namespaces --zone-rtt soon | --zone-rtt",
                "cluster start --schema missing.yaml | missing.yaml does not exist",
                "cluster stop | cluster.json does not exist",
                "status | cluster.json does not exist",
                "status --servers 127.0.0.1:1 | exactly one of --directory and --servers",
                "append transactions card=c | --id"
            })
    void printsOneLineThatNamesTheInvalidInput(String arguments, String expectedText) {
        assertThat(runCommand(arguments, directory).getError())
                .contains(expectedText)
                .hasLineCount(1);
        assertThat(directory.resolve("cluster.json")).doesNotExist();
    }

    @Test
    void refusesAnInvalidSchemaBeforeItCreatesTheCluster() throws IOException {
        Path schemaFile = Files.writeString(directory.resolve("invalid.yaml"), "streams: 5\n");
        assertThat(runCommand("cluster start --schema " + schemaFile, directory).getError())
                .contains("invalid.yaml");
        assertThat(directory.resolve("cluster.json")).doesNotExist();
    }

    @Test
    void reportsTheLogOfANodeThatExitsAtStart() throws IOException {
        try (ServerSocket occupiedPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(runCommand("cluster start --shards 1 --base-port " + occupiedPort.getLocalPort(), directory)
                            .getError())
                    .contains("exited", "node.log", "in use");
        } finally {
            runCommand("cluster stop", directory).getOutput();
        }
    }
}
