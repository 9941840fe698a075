package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Polling;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class ProcessExitTest {
    @Test
    void reportsOnlyAKilledNodeToBothPeersOverTls(@TempDir Path directory) {
        LocalCluster cluster = new LocalCluster(directory);
        try {
            runCommand("cluster start --shards 1 --tls", directory).getOutput();
            waitForBothPeers(cluster, "watches the process of node 1");

            cluster.killNode(1);

            waitForBothPeers(cluster, "saw the process of node 1 end");
            assertThat(readLog(cluster, 2) + readLog(cluster, 3)).doesNotContainPattern("node [23] end");
        } finally {
            cluster.deleteCluster();
        }
    }

    private static void waitForBothPeers(LocalCluster cluster, String text) {
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> IntStream.of(2, 3)
                                .allMatch(nodeId -> readLog(cluster, nodeId).contains(text))))
                .as(text)
                .isTrue();
    }

    private static String readLog(LocalCluster cluster, int nodeId) {
        return Files.contentOf(cluster.getNode(nodeId).getLogFile().toFile(), StandardCharsets.UTF_8);
    }
}
