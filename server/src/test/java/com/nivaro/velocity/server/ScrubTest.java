package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes that change on disk while a node runs. */
@Tag("extended")
final class ScrubTest {
    private static final String STREAM = "transactions";
    private static final int EVENT_COUNT = 200;

    @TempDir
    Path directory;

    @Test
    void rebuildsDamagedReplicasWithoutARestartButOnlyWhileBothPeersAreHealthy() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "scrub_interval: 200ms\n")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                IntStream.range(0, EVENT_COUNT).forEach(number -> client.append(STREAM, createEvent(number)));
                client.checkpoint();
                cluster.stopNode(3);
                // Only the merchant's partition has window inputs.
                Path windowFile = findFile("glob:**/window-*");
                flipBit(windowFile);
                flipBit(findFile("glob:**/partition-%s/**/index-*"
                        .formatted(windowFile.toString().contains("partition-0/") ? 1 : 0)));
                waitUntil("the scrub finds the damage", () -> getCounter(client, "damaged_replica_count") == 2);
                long scrubbedBytes = getCounter(client, "scrubbed_bytes");
                waitUntil("the scrub continues", () -> getCounter(client, "scrubbed_bytes") > 2 * scrubbedBytes);
                assertThat(getCounter(client, "rebuilt_replica_count")).isZero();

                cluster.startNode(3);
                waitUntil("the replicas are rebuilt", () -> getCounter(client, "rebuilt_replica_count") == 2);
                ReadOptions onRebuiltNode = ReadOptions.DEFAULTS.withPinnedNode(1);
                waitUntil("the cluster is healthy", () -> client.getStatus().isHealthy());
                for (int number = 0; number < EVENT_COUNT; number++) {
                    assertThat(client.readEvent(STREAM, "card-" + number, "event", onRebuiltNode)
                                    .event())
                            .isNotNull();
                }
                assertThat(client.read(STREAM, "merchant", "merchant", onRebuiltNode)
                                .aggregates()
                                .getLong("count_5m"))
                        .isEqualTo(EVENT_COUNT);
                assertThat(getCounter(client, "damaged_replica_count")).isZero();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsDamageThatAStartHasFound(boolean damagesLog) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                IntStream.range(0, 20).forEach(number -> client.append(STREAM, createEvent(number)));
                client.checkpoint();
                cluster.stopNode(1);
                cluster.startNode(1);
                waitUntil("node 1 reports no damage", () -> getCounter(client, "start_found_damage") == 0);

                cluster.stopNode(1);
                if (damagesLog) {
                    try (Stream<Path> files = Files.list(directory.resolve("data-1/wal"))) {
                        for (Path file : files.filter(path -> path.toFile().length() > 4096)
                                .toList()) {
                            flipBit(file);
                        }
                    }
                } else {
                    flipBit(findFile("glob:**/partition-0/**{manifest,MANIFEST}*"));
                }
                cluster.startNode(1);

                waitUntil("the damage is reported", () -> getCounter(client, "start_found_damage") == 1);
            }
        }
    }

    private static Event createEvent(int number) {
        return Event.withId("event")
                .with("card", "card-" + number)
                .with("merchant", "merchant")
                .with("amount", 1);
    }

    private static long getCounter(VelocityClient client, String name) {
        Map<String, Long> counters = new HashMap<>();
        waitUntil("node 1 reports " + name, () -> {
            counters.putAll(client.getStatus().nodes().getFirst().counters());
            return counters.containsKey(name);
        });
        return counters.get(name);
    }

    private Path findFile(String pattern) {
        Path state = directory.resolve("data-1/state");
        return listStoredFiles(state.toFile())
                .filter(state.getFileSystem().getPathMatcher(pattern)::matches)
                .findFirst()
                .orElseThrow();
    }

    /** Omits the snapshots of outgoing copies, which a running node deletes at any time. */
    private static Stream<Path> listStoredFiles(File file) {
        File[] children = file.listFiles((_, name) -> !name.startsWith("outgoing-"));
        return children == null ? Stream.of(file.toPath()) : Stream.of(children).flatMap(ScrubTest::listStoredFiles);
    }

    /** Changes a byte near the start of a file, which no request reads here. */
    private static void flipBit(Path path) throws IOException {
        try (var content = new RandomAccessFile(path.toFile(), "rwd")) {
            content.seek(20);
            int value = content.read();
            content.seek(20);
            content.write(value ^ 1);
        }
    }
}
