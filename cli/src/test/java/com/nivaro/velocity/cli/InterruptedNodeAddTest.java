package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class InterruptedNodeAddTest {
    @TempDir
    Path directory;

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory).deleteCluster();
    }

    @Test
    void startsTheNodeThatIsInTheMapButNotInTheStateFile() throws IOException {
        runCommand("cluster start --shards 1 --partitions 2", directory).getOutput();
        // A directory at the temporary file's path fails the command between the registration and the state's write.
        Path temporaryPath = Files.createDirectory(directory.resolve("cluster.json.tmp"));
        assertThat(runCommand("node add --zone c", directory).exitStatus()).isNotZero();
        Files.delete(temporaryPath);

        runCommand("cluster start --nodes 4", directory).getOutput();

        LocalCluster cluster = new LocalCluster(directory);
        assertThat(cluster.getNodes()).map(LocalNode::zone).containsExactly("a", "b", "c", "c");
        List<Integer> localIds = cluster.getNodes().stream().map(LocalNode::id).toList();
        try (VelocityClient client = cluster.connectClient(Duration.ofSeconds(60))) {
            assertThat(client.getMetadata().layout().getNodes())
                    .map(NodeAddress::id)
                    .containsExactlyInAnyOrderElementsOf(localIds);
        }
    }
}
