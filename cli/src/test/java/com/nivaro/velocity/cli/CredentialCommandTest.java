package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Polling;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class CredentialCommandTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    @Test
    void storesOnlyTheHashAndKeepsOtherLines() throws IOException {
        Path file = Files.writeString(directory.resolve("credentials"), "# reviewed\n");
        String secret = runCommand("credential create web transactions=append,read", "--file", file)
                .getOutput()
                .strip();
        runCommand("credential create operator *=admin", "--file", file).getOutput();
        assertThat(file).content().contains(Credential.computeHash(secret)).doesNotContain(secret);
        assertThat(runCommand("credential create web *=read", "--file", file).getError())
                .contains("exists already");
        assertThat(runCommand("credential create other *=write", "--file", file).getError())
                .contains("append, read, decide, list, export, erase, admin or hash_key");

        runCommand("credential revoke web", "--file", file).getOutput();
        assertThat(runCommand("credential revoke web", "--file", file).getError())
                .contains("no credential");
        assertThat(runCommand("credential list", "--file", file).getOutput()).isEqualTo("operator *=admin\n");
        assertThat(file).content().startsWith("# reviewed\n");
    }

    /** A link to itself makes {@code stat} fail, as a device error would. */
    @Test
    void doesNotReplaceAFileWhoseExistenceIsUnknown() throws IOException {
        Path file = Files.createSymbolicLink(directory.resolve("credentials"), Path.of("credentials"));

        CommandResult result = runCommand("credential create web *=read", "--file", file);

        assertThat(Files.isSymbolicLink(file)).isTrue();
        assertThat(result.getError()).contains(file.toString());
    }

    @Test
    void failsAndCreatesNothingWhenOutputIsLost() throws IOException {
        Path file = directory.resolve("credentials");
        runCommand("credential create operator *=admin", "--file", file).getOutput();

        assertThat(runWithFullOutput("credential", "create", "web", "*=read", "--file", file.toString()))
                .contains("no credential has been created");
        assertThat(runCommand("credential list", "--file", file).getOutput()).isEqualTo("operator *=admin\n");
        assertThat(runWithFullOutput("credential", "list", "--file", file.toString()))
                .contains("cannot write to standard output");
        assertThat(runWithFullOutput("--version")).contains("cannot write to standard output");
    }

    /** Returns the error output of a command that must fail. */
    private static String runWithFullOutput(String... arguments) throws IOException {
        PrintStream originalOutput = System.out;
        StringWriter errorOutput = new StringWriter();
        try (PrintStream fullDevice = new PrintStream("/dev/full", StandardCharsets.UTF_8)) {
            System.setOut(fullDevice);
            assertThat(VelocityCommand.createCommandLine()
                            .setErr(new PrintWriter(errorOutput, true))
                            .execute(arguments))
                    .isOne();
        } finally {
            System.setOut(originalOutput);
        }
        return errorOutput.toString();
    }

    @Test
    void grantsAndRevokesOnRunningClusterWithTls() throws IOException {
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"));
        Path clusterDirectory = cluster.getDirectory();
        try {
            assertThat(runCommand("cluster start --auth --shards 1 --partitions 3", clusterDirectory)
                            .getOutput())
                    .contains("https://");
            assertThat(runCommand(
                                    "status --servers " + cluster.getServers(),
                                    "--ca-file",
                                    cluster.getAuthority().getCaFile())
                            .getError())
                    .contains("unauthenticated: a credential is required");
            Path credentialFile = Files.writeString(
                    directory.resolve("web.credential"),
                    runCommand("credential create web transactions=append", clusterDirectory)
                            .getOutput());
            String option = " --credential-file " + credentialFile;
            String append = "append transactions --id t1 card=c1 merchant=m1 amount=1" + option;
            assertThat(Polling.waitUntil(
                            TIMEOUT, () -> runCommand(append, clusterDirectory).exitStatus() == 0))
                    .isTrue();
            assertThat(runCommand("get transactions card c1" + option, clusterDirectory)
                            .getError())
                    .contains("forbidden: credential 'web' lacks role read on stream 'transactions'");
            assertThat(runCommand("get transactions card c1", clusterDirectory).getOutput())
                    .contains("count_5m: 1");

            runCommand("credential revoke web", clusterDirectory).getOutput();
            assertThat(Polling.waitUntil(
                            TIMEOUT,
                            () -> runCommand(append, clusterDirectory)
                                    .errorOutput()
                                    .contains("unauthenticated")))
                    .isTrue();
        } finally {
            cluster.deleteCluster();
        }
    }
}
