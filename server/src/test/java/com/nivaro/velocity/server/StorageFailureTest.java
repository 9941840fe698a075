package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nodes run in this JVM, so a halt ends the test. */
@Tag("extended")
final class StorageFailureTest {
    private static final String STREAM = "transactions";
    private static final int EVENT_COUNT = 6_000;
    private static final int BATCH_SIZE = 200;

    @TempDir
    Path directory;

    @Test
    void repairsARecordFileWhoseDamageALookupOfTheOwnerFinds() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                appendEvents(client);
                client.checkpoint();
                damageRecordFiles(waitForOwner(client));

                appendEvents(client);

                waitUntil(
                        "the replica is rebuilt",
                        () -> client.getStatus().nodes().stream()
                                .anyMatch(node -> node.counters().getOrDefault("rebuilt_replica_count", 0L) == 1));
                assertThat(client.read(STREAM, "merchant", "merchant")
                                .aggregates()
                                .getLong("count_5m"))
                        .isEqualTo(EVENT_COUNT);
            }
        }
    }

    @Test
    void reportsAFailingCheckpointWithItsFileAndCompletesItLater() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                Path obstacle = directory.resolve("data-1/state/partition-0/manifest.tmp");
                Files.createDirectories(obstacle.resolve("child"));
                appendEvents(client);

                CompletableFuture<Void> checkpoint = client.checkpointAsync();

                waitUntil(
                        "the status names the file",
                        () -> client.getStatus().problems().stream()
                                .anyMatch(problem ->
                                        problem.matches(".*cannot write a checkpoint: .*partition-0/manifest.tmp.*")));
                client.append(STREAM, createEvent(EVENT_COUNT));
                Directories.deleteRecursively(obstacle);
                checkpoint.join();
                waitUntil("the cluster is healthy", () -> client.getStatus().isHealthy());
            }
        }
    }

    @Test
    void clearsTheDamageAfterATransientDeviceErrorOnAllReplicas() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "scrub_interval: 1s")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                IntStream.range(0, 50).forEach(number -> client.append(STREAM, createEvent(number)));
                client.checkpoint();
                for (int nodeId : InProcessCluster.NODE_IDS) {
                    Path manifest = getStateDirectory(nodeId).resolve("partition-0/manifest");
                    Files.move(manifest, directory.resolve("manifest-" + nodeId));
                    // Reading a directory fails with EISDIR, which has the same kind as EIO.
                    Files.createDirectory(manifest);
                }
                waitUntil("all replicas report damage", () -> countDamagedReplicas(client) == 3);

                for (int nodeId : InProcessCluster.NODE_IDS) {
                    restoreManifest(nodeId);
                }

                waitUntil("no replica reports damage", () -> countDamagedReplicas(client) == 0);
                // The last replica can begin its repair before it reads its manifest again.
                Throwable refusal = catchThrowable(client::checkpoint);
                if (refusal != null) {
                    assertThat(refusal).hasMessageContaining("the replica is copying a checkpoint from a peer");
                }
                waitUntil("the cluster is healthy", () -> client.getStatus().isHealthy());
                client.checkpoint();
            }
        }
    }

    @Test
    void keepsTheLogsOfTwoUnreadableManifestsBesideALaggingReplica() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            for (int number = 0; number < 2; number++) {
                cluster.stopAllNodes();
                cluster.startAllNodes();
                try (VelocityClient client = cluster.connectClient()) {
                    client.append(STREAM, createEvent(number));
                    client.checkpoint();
                }
            }
            waitUntil(
                    "the logs no longer start at their first entry",
                    () -> !hasFirstLogSegment(1) && !hasFirstLogSegment(2));
            cluster.stopNode(3);
            try (VelocityClient client = cluster.connectClient()) {
                IntStream.range(2, 120).forEach(number -> client.append(STREAM, createEvent(number)));
            }
            for (int nodeId : List.of(1, 2)) {
                // This fails the checkpoint of a clean stop, so that only the log has the event.
                Files.createDirectories(getStateDirectory(nodeId).resolve("partition-0/manifest.tmp/child"));
            }

            restartWithFlippedManifests(cluster, "partition-0");
            try (VelocityClient client = cluster.connectClient()) {
                waitUntil(
                        "both replicas wait for their manifests",
                        () -> client.getStatus().problems().stream()
                                        .filter(problem -> problem.contains("repair its manifest"))
                                        .count()
                                == 2);
            }
            cluster.stopNode(3);
            try (VelocityClient client = cluster.connectClient()) {
                waitUntil(
                        "both replicas name the stopped peer, which may have their log",
                        () -> client.getStatus().problems().stream()
                                        .filter(problem ->
                                                problem.contains("waiting for nodes [3], which may have the log"))
                                        .count()
                                == 2);
            }
            restartWithFlippedManifests(cluster, "partition-0.damaged");

            try (VelocityClient client = cluster.connectClient()) {
                cluster.acceptDataLoss(client);
                assertThat(IntStream.range(0, 120)
                                .mapToLong(number -> client.read(STREAM, "card", "card-" + number)
                                        .aggregates()
                                        .getLong("count_5m")))
                        .containsOnly(1L);
            }
        }
    }

    private void restoreManifest(int nodeId) throws IOException {
        Path manifest = getStateDirectory(nodeId).resolve("partition-0/manifest");
        Files.delete(manifest);
        try {
            Files.createLink(manifest, directory.resolve("manifest-" + nodeId));
        } catch (FileAlreadyExistsException _) {
            // A repeated checkpoint has written it.
        }
    }

    private static long countDamagedReplicas(VelocityClient client) {
        return client.getStatus().nodes().stream()
                .mapToLong(node -> node.counters().getOrDefault("damaged_replica_count", 0L))
                .sum();
    }

    private Path getStateDirectory(int nodeId) {
        return directory.resolve("data-" + nodeId + "/state");
    }

    private boolean hasFirstLogSegment(int nodeId) {
        return Stream.of(directory.resolve("data-" + nodeId + "/wal").toFile().list())
                .anyMatch(name -> name.matches("0+1-.*\\.wal"));
    }

    /** Flips one bit of the manifests of nodes 1 and 2. A second call repairs them. */
    private void restartWithFlippedManifests(InProcessCluster cluster, String directoryName) throws IOException {
        cluster.stopAllNodes();
        for (int nodeId : List.of(1, 2)) {
            Path manifest = getStateDirectory(nodeId).resolve(directoryName).resolve("manifest");
            Directories.deleteRecursively(manifest.resolveSibling("manifest.tmp"));
            byte[] content = Files.readAllBytes(manifest);
            content[content.length / 2] ^= 1;
            Files.write(manifest, content);
        }
        for (int nodeId : InProcessCluster.NODE_IDS) {
            cluster.startNode(nodeId);
        }
    }

    /** An owner refuses lookups that queue up, and thousands at once could exhaust the client's budget for retries. */
    private static void appendEvents(VelocityClient client) {
        IntStream.range(0, EVENT_COUNT)
                .mapToObj(number -> client.appendAsync(STREAM, createEvent(number)))
                .gather(Gatherers.windowFixed(BATCH_SIZE))
                .forEach(batch -> batch.forEach(CompletableFuture::join));
    }

    /** A status names no owner during an election or a handover. */
    private static int waitForOwner(VelocityClient client) {
        AtomicInteger ownerId = new AtomicInteger();
        waitUntil("partition 0 has an owner", () -> {
            ownerId.set(client.getStatus().partitions().getFirst().ownerNodeId());
            return ownerId.get() != NodeAddress.NO_NODE;
        });
        return ownerId.get();
    }

    /** The id is incompressible, so that the events fill several blocks. */
    private static Event createEvent(int number) {
        return Event.withId(new UUID(new Random(number).nextLong(), number * 0x9E3779B97F4A7C15L).toString())
                .with("card", "card-" + number)
                .with("merchant", "merchant")
                .with("amount", 1);
    }

    /** Changes the first block of each segment. */
    private void damageRecordFiles(int nodeId) throws IOException {
        try (Stream<Path> paths = Files.list(directory.resolve("data-" + nodeId + "/state/partition-0/store-1"))) {
            for (Path path : paths.filter(file -> file.getFileName().toString().startsWith("segment-")
                            && file.toFile().length() >= 4096)
                    .toList()) {
                try (var content = new RandomAccessFile(path.toFile(), "rwd")) {
                    content.seek(100);
                    content.writeLong(-1);
                }
            }
        }
    }
}
