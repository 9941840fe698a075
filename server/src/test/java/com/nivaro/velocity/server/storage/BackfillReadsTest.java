package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.server.InProcessCluster;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lookup of each event would make a backfill slower than the appends that it covers. */
@Tag("extended")
final class BackfillReadsTest {
    private static final int EVENT_COUNT = 1000;

    @Test
    void looksUpFewEventsIfNoDecisionHasUpdatedAny(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                IntStream.range(0, EVENT_COUNT)
                        .mapToObj(index -> client.appendAsync(
                                "transactions",
                                Event.withId("e")
                                        .with("card", "c" + index)
                                        .with("merchant", "m")
                                        .with("amount", 1)))
                        .toList()
                        .forEach(CompletableFuture::join);
                long startCount = countLookups(client);
                String text = client.getMetadata()
                        .schemas()
                        .getFirst()
                        .text()
                        .replaceFirst("( +)count_5m:", "$1count_1h: {function: count, window: 1h}\n$0");

                client.submitMetadataCommand(
                        new MetadataCommand.ApplySchema(1, "schema", new SchemaSource(text, true), Set.of()), false);
                InProcessCluster.waitUntil(
                        "the backfill has ended",
                        () -> client.getSchemaProgress().stream()
                                .allMatch(progress -> progress.version() == 2
                                        && progress.streams().stream()
                                                .noneMatch(SchemaProgress.Stream::isBackfilling)));

                assertThat(countLookups(client) - startCount)
                        .as("index lookups of the backfill")
                        .isLessThan(EVENT_COUNT / 10);
            }
        }
    }

    private static long countLookups(VelocityClient client) {
        return client.getStatus().nodes().stream()
                .mapToLong(node -> node.counters().getOrDefault("record_lookup_count", 0L))
                .sum();
    }
}
