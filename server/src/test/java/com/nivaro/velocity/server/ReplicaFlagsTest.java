package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulator has flags of its own, so only a real node shows that their files survive a start. */
@Tag("extended")
final class ReplicaFlagsTest {
    @Test
    void keepsAStoredQuarantineAfterARestartWithoutPeers(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            cluster.stopAllNodes();
            Path flagFile = Files.createFile(directory.resolve("data-1/state/partition-0/disputed"));

            cluster.startNode(1);

            try (VelocityClient client = cluster.connectClient()) {
                assertThat(client.getStatus().problems())
                        .filteredOn(problem -> problem.contains("quarantined"))
                        .hasSize(1);
            }
            assertThat(flagFile).exists();
        }
    }
}
