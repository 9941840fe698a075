package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class AcceptDataLossCommandTest {
    @TempDir
    Path directory;

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory).deleteCluster();
    }

    /** A paused node keeps its links open, and sends nothing. */
    @Test
    void refusesToGiveUpARunningNode() {
        runCommand("cluster start --shards 1 --partitions 2", directory).getOutput();
        LocalCluster cluster = new LocalCluster(directory);

        cluster.pauseNode(3);
        waitForResult(
                "the command refuses because of node 3",
                "1 --give-up 3",
                result -> result.exitStatus() != 0 && result.errorOutput().contains("nodes [3] are running"));

        cluster.resumeNode(3);
        waitForResult("the command succeeds without the option", "1", result -> result.exitStatus() == 0);

        cluster.killNode(3);
        waitForResult(
                "the command succeeds once node 3 has stopped",
                "1 --give-up 3 --json",
                result -> result.exitStatus() == 0 && result.getOutput().contains("\"given_up_node_ids\":[3]"));
    }

    /** The command changes nothing, because every replica of node 1 is verified. */
    private void waitForResult(String description, String arguments, Predicate<CommandResult> condition) {
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> condition.test(runCommand("node accept-data-loss " + arguments, directory))))
                .as(description)
                .isTrue();
    }
}
