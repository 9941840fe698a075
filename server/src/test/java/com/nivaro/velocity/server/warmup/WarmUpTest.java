package com.nivaro.velocity.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.Node;
import com.nivaro.velocity.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
class WarmUpTest {
    @TempDir
    Path directory;

    /** A failed request exercises nothing, so the synthetic ones must be valid under any schema. */
    @Test
    void runsEveryFaultWithValidRequestsAndLeavesOnlyItsLog() throws IOException {
        NodeConfig config = createConfig();
        String schemaText = Files.readString(Path.of("../examples/scorer.yaml"));

        new WarmUp(Duration.ofMinutes(15), /* waitsForCompilation= */ false)
                .runBeforeRecovery(config, schemaText, null, () -> false);

        assertThat(config.dataDirectory().toFile().list()).containsExactly("warm-up.log");
        assertThat(Files.readString(config.dataDirectory().resolve("warm-up.log")))
                .contains("has recovered from a backfill", "has recovered from a rebuild", "received a checkpoint")
                .doesNotContain("a synthetic request is invalid", "ERROR");
    }

    @Test
    void endsOnceTheClusterWaitsForTheNode() throws IOException {
        NodeConfig config = createConfig();
        var questionCount = new AtomicInteger();

        new WarmUp(Duration.ofMinutes(15), /* waitsForCompilation= */ false)
                .runBeforeRecovery(config, config.schemaText(), null, () -> questionCount.incrementAndGet() > 1);

        assertThat(Files.readString(config.dataDirectory().resolve("warm-up.log")))
                .contains("or a peer is down")
                .doesNotContain("has recovered from a rebuild");
    }

    @Test
    void isSkippedOnceAfterTwoStartsHaveEndedDuringIt() throws IOException {
        NodeConfig config = createConfig();
        Path leftDirectory = Files.createDirectories(config.dataDirectory().resolve("warm-up"));
        Files.write(leftDirectory.resolve("attempts"), new byte[2]);

        new WarmUp(Duration.ofSeconds(1), true).runBeforeRecovery(config, config.schemaText(), null, () -> false);

        assertThat(config.dataDirectory()).isEmptyDirectory();
    }

    @Test
    void doesNotFailTheStart() throws IOException {
        NodeConfig config = createConfig();

        new WarmUp(Duration.ofSeconds(1), true).runBeforeRecovery(config, "no schema", null, () -> false);

        assertThat(config.dataDirectory().toFile().list()).containsExactly("warm-up.log");
    }

    @Test
    void learnsThatTheClusterWaitsOnlyIfAPeerIsDownAndTheNodeHasRunBefore() throws IOException {
        List<Boolean> answers = new ArrayList<>();
        Node.StartHook hook = (_, _, _, isClusterWaiting) -> answers.add(isClusterWaiting.getAsBoolean());
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            cluster.stopNode(1);
            Node.start(cluster.loadConfig(1), hook).close();
            cluster.stopNode(2);
            Node.start(cluster.loadConfig(1), hook).close();
            cluster.deleteData(1, "");
            Node.start(cluster.loadConfig(1), hook).close();
        }
        assertThat(answers).containsExactly(false, true, false);
    }

    private NodeConfig createConfig() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "memory_budget: 4GiB")) {
            NodeConfig config = cluster.loadConfig(1);
            Files.createDirectories(config.dataDirectory());
            return config;
        }
    }
}
