package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the filter of a hard limit, and rolls it back, while clients authorize charges on node processes. */
@Tag("extended")
final class SchemaSwitchTest {
    private static final String STREAM = "charges";
    private static final int CLIENT_COUNT = 8;
    private static final long LIMIT = 1000;
    private static final long SMALL_AMOUNT = 50;
    private static final String OLD_SCHEMA = """
            streams:
              charges:
                retention: 2d
                fields: {card: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 24h, where: "event.amount > 0"}
                    total: {function: count, window: lifetime}
                required_decision: authorize
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "aggregates.spend + event.amount <= 1000", reason: old_limit}]
            """;

    /** Small charges no longer count, and the limit is lower. The old sum under the new limit would be wrong too. */
    private static final String NEW_SCHEMA =
            OLD_SCHEMA.replace("> 0", "> 50").replace("1000", "900").replace("old_limit", "new_limit");

    private static final long NEW_LIMIT = 900;

    @TempDir
    Path directory;

    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final AtomicLong oldRuleCount = new AtomicLong();
    private final AtomicLong newRuleCount = new AtomicLong();

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory.resolve("cluster")).deleteCluster();
    }

    @Test
    void changesAndRollsBackAGuardedFilterWithNoRefusalAndNoWrongOutcome() throws Exception {
        Path oldFile = Files.writeString(directory.resolve("old.yaml"), OLD_SCHEMA);
        Path newFile = Files.writeString(directory.resolve("new.yaml"), NEW_SCHEMA);
        Path lossFile = Files.writeString(directory.resolve("loss.yaml"), OLD_SCHEMA.replace("lifetime", "1h"));
        Path cluster = directory.resolve("cluster");
        runCommand("cluster start --shards 1 --partitions 4 --schema " + oldFile, cluster)
                .getOutput();
        try (VelocityClient client = new LocalCluster(cluster).connectClient(Duration.ofSeconds(60));
                ExecutorService executor = Executors.newFixedThreadPool(CLIENT_COUNT)) {
            List<CompletableFuture<Void>> clients = IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(index -> CompletableFuture.runAsync(() -> authorizeCharges(client, index), executor))
                    .toList();
            try {
                waitForAnswers(oldRuleCount, clients);
                assertThat(runCommand("schema apply " + lossFile, cluster).getError())
                        .contains("charges.card.total", "--allow-aggregate-loss");
                assertThat(runCommand("schema apply --dry-run " + newFile, cluster)
                                .getOutput())
                        .contains(
                                "change aggregate charges.card.spend",
                                "MiB",
                                "the switch waits for charges.card.spend");

                assertStatus("schema apply " + newFile, "pending");
                assertThat(runCommand("status --json", cluster)
                                .getJson()
                                .at("/pending_schema_version")
                                .asInt())
                        .isEqualTo(2);
                assertStatus("schema rollback", "applied");
                assertRepeatedRollbackRefused();
                waitForAnswers(oldRuleCount, clients);
                assertThat(newRuleCount).hasValue(0);

                assertStatus("schema apply --backfill " + newFile, "applied");
                waitForAnswers(newRuleCount, clients);
                assertStatus("schema rollback", "applied");
                assertRepeatedRollbackRefused();
                waitForAnswers(oldRuleCount, clients);
            } finally {
                isStopped.set(true);
            }
            clients.forEach(CompletableFuture::join);
        }
        assertThat(runCommand("schema show --json", cluster)
                        .getJson()
                        .at("/text")
                        .asString())
                .isEqualTo(OLD_SCHEMA);
    }

    /** A retry after a lost answer must not roll back once more. */
    private void assertRepeatedRollbackRefused() {
        assertThat(runCommand("schema rollback", directory.resolve("cluster")).getError())
                .contains("is itself a rollback", "--schema-version");
    }

    private void assertStatus(String command, String expectedStatus) {
        assertThat(runCommand(command + " --json", directory.resolve("cluster"))
                        .getJson()
                        .at("/status")
                        .asString())
                .isEqualTo(expectedStatus);
    }

    private static void waitForAnswers(AtomicLong counter, List<CompletableFuture<Void>> clients) {
        long expectedCount = counter.get() + 300;
        assertThat(Polling.waitUntil(Duration.ofSeconds(60), () -> {
                    clients.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
                    return counter.get() >= expectedCount;
                }))
                .isTrue();
    }

    /** Each card starts with a small charge, so the sum in every later answer shows which version gave it. */
    private void authorizeCharges(VelocityClient client, int clientIndex) {
        Random random = new Random(clientIndex);
        Map<String, List<Long>> approvedByCard = new HashMap<>();
        for (int index = 0; !isStopped.get(); index++) {
            String card = clientIndex + "-" + random.nextInt(5 + index / 10);
            List<Long> approved = approvedByCard.computeIfAbsent(card, _ -> new ArrayList<>());
            long amount = approved.isEmpty() ? SMALL_AMOUNT : random.nextLong(1, 200);
            long oldSum = approved.stream().mapToLong(Long::longValue).sum();
            long newSum = approved.stream()
                    .mapToLong(value -> value > SMALL_AMOUNT ? value : 0)
                    .sum();

            AppendResult result = client.append(
                    STREAM,
                    Event.withId("e" + index)
                            .withTime(System.currentTimeMillis())
                            .with("card", card)
                            .with("amount", amount)
                            .withDecision("authorize"));

            long added = result.isDeclined() ? 0 : amount;
            long spend = result.aggregates().getLong("spend");
            assertThat(result.aggregates().getIncompleteNames()).isEmpty();
            if (spend == oldSum + added) {
                assertThat(!result.isDeclined()).isEqualTo(oldSum + amount <= LIMIT);
                oldRuleCount.incrementAndGet();
            } else {
                assertThat(spend).isEqualTo(newSum + (added > SMALL_AMOUNT ? added : 0));
                assertThat(!result.isDeclined()).isEqualTo(newSum + amount <= NEW_LIMIT);
                newRuleCount.incrementAndGet();
            }
            if (!result.isDeclined()) {
                approved.add(amount);
            }
            LockSupport.parkNanos(1_000_000);
        }
    }
}
