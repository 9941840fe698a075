package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
class RetentionHorizonTest {
    private static final String STREAM = "transactions";
    private static final long RETENTION_MILLIS = Duration.ofDays(30).toMillis();

    private InProcessCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        Path schema = directory.resolve("schema.yaml");
        Files.writeString(
                schema, Files.readString(schema).replace("primary_key: card", "retention: 30d\n    primary_key: card"));
        cluster.startAllNodes();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void keepsEventsAndCountsAgainAfterAllClocksWereAYearAhead() throws IOException {
        Event first = createEvent("first", System.currentTimeMillis());
        try (VelocityClient client = cluster.connectClient()) {
            client.append(STREAM, first);
        }
        restartWithClockOffset(Duration.ofDays(365));
        try (VelocityClient client = cluster.connectClient()) {
            assertThat(client.append(STREAM, first).isDuplicate()).isTrue();
            client.checkpoint();
        }
        restartWithClockOffset(Duration.ZERO);
        try (VelocityClient client = cluster.connectClient()) {
            AppendResult second = client.append(STREAM, createEvent("second", System.currentTimeMillis()));

            assertThat(second.asOf()).isCloseTo(System.currentTimeMillis(), within(60_000L));
            assertThat(second.aggregates().getLong("count_5m")).isEqualTo(1);
            assertThat(second.aggregates().getIncompleteNames()).contains("count_5m");
            assertThat(client.readEvent(STREAM, "c1", "first", ReadOptions.DEFAULTS)
                            .event())
                    .isNotNull();
            InProcessCluster.waitForProblem(client, "log time was set back");
        }
    }

    @Test
    void acceptsNoEventThatHasExpiredAtItsOwnAnswer() {
        try (VelocityClient client = cluster.connectClient()) {
            List<CompletableFuture<Long>> ages = new ArrayList<>();
            for (int index = 0; index < 10_000; index++) {
                long time = System.currentTimeMillis() - RETENTION_MILLIS + (index % 100 == 0 ? 60_000 : index % 8);
                ages.add(client.appendAsync(STREAM, createEvent("e" + index, time))
                        .handle((result, _) -> result == null ? 0 : result.asOf() - time));
                LockSupport.parkNanos(50_000);
            }
            assertThat(ages)
                    .map(CompletableFuture::join)
                    .allMatch(age -> age < RETENTION_MILLIS)
                    .anyMatch(age -> age > 0);
        }
    }

    private void restartWithClockOffset(Duration offset) throws IOException {
        cluster.stopAllNodes();
        for (int nodeId : InProcessCluster.NODE_IDS) {
            cluster.setClockOffset(nodeId, offset);
        }
        cluster.startAllNodes();
    }

    private static Event createEvent(String id, long time) {
        return Event.withId(id)
                .withTime(time)
                .with("card", "c1")
                .with("merchant", "m1")
                .with("amount", 1);
    }
}
