package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.wal.EntryFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 1 and 2 have lost their logs and states, and the stopped node 3 has the only copy of a charge. */
@Tag("extended")
final class GivenUpSurvivorTest {
    private static final String STREAM = "transactions";
    private static final String EVENT_ID = "last-copy";
    private static final List<Integer> LOST_NODE_IDS = List.of(1, 2);

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private VelocityClient client;
    private Path survivorDirectory;

    @BeforeEach
    void loseTwoDisks() throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startAllNodes();
        client = cluster.connectClient();
        client.append(
                STREAM,
                Event.withId(EVENT_ID)
                        .with("card", "card-1")
                        .with("merchant", "shop")
                        .with("amount", 1));
        client.read(STREAM, "card", "card-1", ReadOptions.DEFAULTS.withPinnedNode(3));
        cluster.stopAllNodes();
        for (int nodeId : LOST_NODE_IDS) {
            cluster.deleteMarker(nodeId);
            cluster.deleteData(nodeId, "wal");
            cluster.deleteData(nodeId, "state");
            cluster.startNode(nodeId);
        }
        survivorDirectory = cluster.loadConfig(3).dataDirectory();
        LOST_NODE_IDS.forEach(
                nodeId -> waitForProblem("`velocity node accept-data-loss %s --give-up 3`".formatted(nodeId)));
    }

    @AfterEach
    void closeCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void refusesToGiveUpANodeThatIsRecoveringItsData() throws Exception {
        // The recovery blocks while it opens the named pipe, and then resets that replica, which has no events.
        int emptyPartition = client.getLayout().findPartition("card-1") == 0 ? 1 : 0;
        Path manifest = survivorDirectory.resolve("state/partition-%s/manifest".formatted(emptyPartition));
        Files.delete(manifest);
        assertThat(new ProcessBuilder("mkfifo", manifest.toString()).start().waitFor())
                .isZero();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> start = executor.submit(() -> {
                cluster.startNode(3);
                return null;
            });
            try {
                waitForProblem("node 3 is starting");
                waitForProblem("waiting for nodes [3], which are running");
                assertThatThrownBy(() -> client.acceptDataLoss(1, Set.of(3)))
                        .hasMessageContaining("nodes [3] are running or starting");
                LOST_NODE_IDS.forEach(client::acceptDataLoss);
            } finally {
                // The pipe is replaced before it is opened, because the recovery then moves the manifest.
                Path pipe = Files.createLink(directory.resolve("pipe"), manifest);
                Files.move(Files.createFile(directory.resolve("empty")), manifest, StandardCopyOption.ATOMIC_MOVE);
                FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)
                        .close();
            }
            start.get();
        }

        cluster.acceptDataLoss(client);
        assertThat(client.readEvent(STREAM, "card-1", EVENT_ID, ReadOptions.DEFAULTS)
                        .event())
                .isNotNull();
    }

    @Test
    void savesAndReportsTheEntriesOfANodeThatReturnsAfterItWasGivenUp() throws IOException {
        LOST_NODE_IDS.forEach(nodeId -> client.acceptDataLoss(nodeId, Set.of(3)));
        waitUntil(
                "every partition has an owner",
                () -> client.getStatus().partitions().stream().allMatch(partition -> partition.ownerNodeId() > 0));
        cluster.startNode(3);

        waitForProblem("replica(s) in given-up/");
        Path root = survivorDirectory.resolve("given-up");
        String pattern = "partition-%s-epoch-*".formatted(client.getLayout().findPartition("card-1"));
        waitUntil(
                "node 3 follows the new timeline",
                () -> client.getStatus().problems().size() == 1);
        try (DirectoryStream<Path> saved = Files.newDirectoryStream(root, pattern)) {
            assertThat(new EntryFile(saved.iterator().next().resolve("entries")).readEntries())
                    .anyMatch(entry -> new String(entry.payload(), StandardCharsets.ISO_8859_1).contains(EVENT_ID));
        }

        Directories.deleteRecursively(root);
        waitUntil("the cluster is healthy", () -> client.getStatus().isHealthy());
    }

    private void waitForProblem(String text) {
        waitUntil(
                "the status has " + text,
                () -> client.getStatus().problems().toString().contains(text));
    }
}
