package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.cli.preload.PreloadCommand;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("extended")
final class PreloadCommandTest {
    @TempDir
    Path parentDirectory;

    @Test
    void createsAClusterThatRefundsItsOldestEventAndIsNotPreloadedTwice() {
        Path directory = parentDirectory.resolve("cluster");
        String[] arguments = {"--directory", directory.toString(), "--events", "25000", "--shards", "1"};
        var output = new StringWriter();
        CommandLine command = new CommandLine(new PreloadCommand())
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(new StringWriter()));
        try {
            assertThat(command.execute(arguments)).isZero();
            String oldestEvent = output.toString().strip().replace("oldest event: ", "");
            assertThat(command.execute(arguments)).isEqualTo(CommandLine.ExitCode.USAGE);
            runCommand("cluster start", directory).getOutput();
            assertThat(runCommand(
                                    "decide transactions refund amount=1 --idempotency-key r1 --json " + oldestEvent,
                                    directory)
                            .getOutput())
                    .contains("\"outcome\":\"approved\"");
        } finally {
            new LocalCluster(directory).deleteCluster();
        }
    }
}
