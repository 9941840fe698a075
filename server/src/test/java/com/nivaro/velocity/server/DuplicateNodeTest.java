package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A second node 2 runs on other ports, as after a machine is cloned. */
@Tag("extended")
class DuplicateNodeTest {
    @TempDir
    Path directory;

    @Test
    void refusesAndReportsSecondProcessEvenIfItConnectsFirst() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "");
                VelocityClient client = startCluster(cluster)) {
            Files.writeString(
                    cluster.getConfigFile(4),
                    Files.readString(cluster.getConfigFile(2))
                                    .replace("data-2", "data-4")
                                    .replace(":" + cluster.getHttpPort(2), ":" + cluster.getHttpPort(4))
                            + "listen_address: 127.0.0.1:" + cluster.getPort(4));
            cluster.startNode(4);
            waitUntil("only the second process is a problem", () -> isOnlyDuplicateReported(client));
            for (int number = 0; number < 20; number++) {
                client.append(
                        "transactions",
                        Event.withId("e")
                                .with("card", "c" + number)
                                .with("merchant", "m")
                                .with("amount", 1));
            }

            cluster.stopNode(2);
            waitUntil(
                    "the second process is admitted",
                    () -> listDuplicateProblems(client).isEmpty());
            cluster.startNode(2);
            waitUntil("the process at the node's address is admitted", () -> isOnlyDuplicateReported(client));

            cluster.stopNode(4);
            waitUntil("the cluster is healthy", () -> client.getStatus().isHealthy());
            assertThat(client.read("transactions", "merchant", "m").aggregates().getLong("count_5m"))
                    .isEqualTo(20);
        }
    }

    private static VelocityClient startCluster(InProcessCluster cluster) throws IOException {
        cluster.startAllNodes();
        return cluster.connectClient();
    }

    /** Every replica is current only while the real node 2 is connected. */
    private static boolean isOnlyDuplicateReported(VelocityClient client) {
        return listDuplicateProblems(client).size() == 2
                && client.getStatus().problems().size() == 2
                && client.getStatus().partitions().stream()
                        .flatMap(partition -> partition.replicas().stream())
                        .allMatch(replica -> replica.isCurrent());
    }

    private static List<String> listDuplicateProblems(VelocityClient client) {
        return client.getStatus().problems().stream()
                .filter(problem -> problem.contains("refuses a second process with node_id=2"))
                .toList();
    }
}
