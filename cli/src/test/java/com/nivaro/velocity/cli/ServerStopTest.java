package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Polling;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class ServerStopTest {
    @Test
    void stopsCleanlyWhileItWaitsForItsCluster(@TempDir Path directory) {
        LocalCluster cluster = new LocalCluster(directory);
        try {
            runCommand("cluster start --shards 1", directory).getOutput();
            cluster.killAllNodes();
            cluster.wipeData(1);
            Path logFile = cluster.getNode(1).getLogFile();
            int previousLength = readLog(logFile).length();
            cluster.startNode(1);
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1), () -> readLog(logFile).indexOf("has no data", previousLength) >= 0))
                    .isTrue();

            cluster.stopNode(1);
            assertThat(readLog(logFile)).contains("has stopped before the end of its start");
        } finally {
            cluster.deleteCluster();
        }
    }

    private static String readLog(Path logFile) {
        return Files.contentOf(logFile.toFile(), StandardCharsets.UTF_8);
    }
}
