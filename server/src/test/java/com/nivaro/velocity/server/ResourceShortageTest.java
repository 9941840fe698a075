package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class ResourceShortageTest {
    private static final String STREAM = "transactions";

    @Test
    void refusesWritesButServesReadsWhileOverMemoryBudget(@TempDir Path directory) throws IOException {
        long budgetMebibytes = (NativeMemory.getAllocatedBytes() >> 20) + 512;
        try (InProcessCluster cluster =
                new InProcessCluster(directory, "memory_budget: %sMiB".formatted(budgetMebibytes))) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                client.append(STREAM, createEvent("first"));
                // The block is never touched, so it costs only address space.
                MemorySegment ballast = NativeMemory.allocate(budgetMebibytes << 20);
                try {
                    InProcessCluster.waitUntil(
                            "every owner reports the shortage", () -> isEveryOwnerOverBudget(client));
                    AppendOptions shortTimeout = AppendOptions.DEFAULTS.withTimeout(Duration.ofSeconds(1));
                    assertThatThrownBy(() -> client.append(STREAM, createEvent("second"), shortTimeout))
                            .isInstanceOf(VelocityException.class);
                    assertThat(client.read(STREAM, "card", "card").aggregates().getLong("count_5m"))
                            .isEqualTo(1);
                } finally {
                    NativeMemory.free(ballast);
                }
                assertThat(client.append(STREAM, createEvent("second"))
                                .aggregates()
                                .getLong("count_5m"))
                        .isEqualTo(2);
            }
        }
    }

    @Test
    void takesDecisionsWithinHalfOfTheReserve(@TempDir Path directory) throws IOException {
        long budgetMebibytes = (NativeMemory.getAllocatedBytes() >> 20) + 4096;
        try (InProcessCluster cluster =
                new InProcessCluster(directory, "memory_budget: %sMiB".formatted(budgetMebibytes))) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                client.append(STREAM, createEvent("first"));
                long reserveBytes = (budgetMebibytes << 20) / 8;
                MemorySegment ballast = NativeMemory.allocate(
                        (budgetMebibytes << 20) - NativeMemory.getAllocatedBytes() + reserveBytes / 4);
                MemorySegment furtherBallast = null;
                try {
                    InProcessCluster.waitUntil(
                            "every owner reports the shortage", () -> isEveryOwnerOverBudget(client));
                    DecisionRequest refund = DecisionRequest.of("refund", "refund-1", "card")
                            .withEventId("first")
                            .with("amount", 1);
                    assertThat(client.decide(STREAM, refund).approved()).isTrue();

                    furtherBallast = NativeMemory.allocate(reserveBytes / 2);
                    InProcessCluster.waitUntil(
                            "decisions are refused",
                            () -> client.decideAsync(STREAM, refund.withTimeout(Duration.ofSeconds(1)))
                                    .handle((_, failure) ->
                                            String.valueOf(failure).contains("exceeds memory_budget"))
                                    .join());
                } finally {
                    Stream.of(ballast, furtherBallast).filter(Objects::nonNull).forEach(NativeMemory::free);
                }
            }
        }
    }

    @Test
    void acceptsWritesAgainOnceTheWindowsThatExceededTheBudgetExpire(@TempDir Path directory) throws IOException {
        long budgetMebibytes = (NativeMemory.getAllocatedBytes() >> 20) + 128;
        try (InProcessCluster cluster =
                new InProcessCluster(directory, "memory_budget: %sMiB".formatted(budgetMebibytes))) {
            // Each window holds its own copy of a key, so windows take far more memory than records.
            String aggregates = IntStream.range(0, 60)
                    .mapToObj(index -> "w%s: {function: count, window: %sms}".formatted(index, 3000 + index))
                    .collect(Collectors.joining(", "));
            Files.writeString(
                    directory.resolve("schema.yaml"),
                    "streams: {%s: {fields: {card: string}, primary_key: card, aggregates: {card: {%s}}}}"
                            .formatted(STREAM, aggregates));
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                AtomicInteger cardCount = new AtomicInteger();
                AppendOptions shortTimeout = AppendOptions.DEFAULTS.withTimeout(Duration.ofMillis(100));
                InProcessCluster.waitUntil("every owner reports the shortage", () -> {
                    for (int index = 0; index < 200; index++) {
                        String card = "c".repeat(240) + cardCount.incrementAndGet();
                        client.appendAsync(STREAM, Event.withId("e").with("card", card), shortTimeout);
                    }
                    return isEveryOwnerOverBudget(client);
                });
                assertThat(client.read(STREAM, "card", "absent").aggregates().getLong("w0"))
                        .isZero();
                assertThat(client.getSchemaProgress()).hasSize(6);

                assertThat(client.append(STREAM, Event.withId("e").with("card", "last"))
                                .aggregates()
                                .getLong("w0"))
                        .isEqualTo(1);
                // Windows expire by log time, which only writes advance once the shortage is over.
                InProcessCluster.waitUntil("most of the budget is free again", () -> {
                    client.append(STREAM, Event.withId("e").with("card", "c" + cardCount.incrementAndGet() % 50));
                    return NativeMemory.getAllocatedBytes() >> 20 < budgetMebibytes - 64;
                });
            }
        }
    }

    @Test
    void aBackfillYieldsBeforeAppendsAreRefused(@TempDir Path directory) throws IOException {
        long budgetMebibytes = (NativeMemory.getAllocatedBytes() >> 20) + 16_384;
        try (InProcessCluster cluster =
                new InProcessCluster(directory, "memory_budget: %sMiB".formatted(budgetMebibytes))) {
            String schema =
                    "streams: {%s: {fields: {card: string}, primary_key: card, aggregates: {card: {recent: {function: count, window: 5m}%s}}}}";
            Files.writeString(directory.resolve("schema.yaml"), schema.formatted(STREAM, ""));
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                client.append(STREAM, Event.withId("first").with("card", "card"));
                MemorySegment ballast =
                        NativeMemory.allocate(((budgetMebibytes - 256) << 20) - NativeMemory.getAllocatedBytes());
                try {
                    SchemaSource next = new SchemaSource(
                            schema.formatted(STREAM, ", total: {function: count, window: lifetime}"), true);
                    client.submitMetadataCommand(
                            new MetadataCommand.ApplySchema(1, "next.yaml", next, Set.of()), false);
                    InProcessCluster.waitUntil("the backfill has begun", () -> isBackfilling(client));
                    // Without the pause, the backfill ends with the first of these checkpoints.
                    for (int index = 0; index < 20; index++) {
                        client.append(STREAM, Event.withId("e" + index).with("card", "card"));
                        client.checkpoint();
                    }
                    assertThat(isBackfilling(client)).isTrue();
                } finally {
                    NativeMemory.free(ballast);
                }
                InProcessCluster.waitUntil("the backfill has ended", () -> !isBackfilling(client));
                assertThat(client.read(STREAM, "card", "card").aggregates().getLong("total"))
                        .isEqualTo(21);
            }
        }
    }

    private static boolean isBackfilling(VelocityClient client) {
        return client.getSchemaProgress().stream()
                .anyMatch(partition -> partition.streams().getFirst().isBackfilling());
    }

    private static boolean isEveryOwnerOverBudget(VelocityClient client) {
        return client.getStatus().partitions().stream()
                .allMatch(partition -> partition.replicas().stream()
                        .anyMatch(replica -> replica.problem().contains("exceeds memory_budget")));
    }

    private static Event createEvent(String id) {
        return Event.withId(id)
                .with("card", "card")
                .with("merchant", "merchant")
                .with("amount", 1);
    }
}
