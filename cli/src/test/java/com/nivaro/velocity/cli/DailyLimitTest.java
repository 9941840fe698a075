package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the daily limit of {@code examples/fraud-rules.yaml} on real node processes. */
@Tag("extended")
class DailyLimitTest {
    private static final String STREAM = "transactions";
    private static final int AUTHORIZATION_COUNT = 500;
    private static final long LIMIT = 10_000;

    @TempDir
    Path directory;

    @AfterEach
    void deleteCluster() {
        new LocalCluster(directory).deleteCluster();
    }

    @Test
    void neverExceedsTheLimitWhenTheOwnerIsKilledDuringConcurrentAuthorizations() {
        runCommand("cluster start --shards 1 --schema ../examples/fraud-rules.yaml", directory)
                .getOutput();
        LocalCluster cluster = new LocalCluster(directory);
        JsonNode limit = runCommand(
                        "decide transactions set_daily_limit limit=10000 --key c1 --idempotency-key k --json",
                        directory)
                .getJson();
        int partition = limit.at("/position/partition").asInt();
        try (VelocityClient client = VelocityClient.builder()
                .servers(cluster.getServers())
                .timeout(Duration.ofSeconds(60))
                .connect()) {
            int ownerId = NodeAddress.NO_NODE;
            List<CompletableFuture<AppendResult>> attempts = new ArrayList<>();
            for (int index = 0; index < AUTHORIZATION_COUNT; index++) {
                attempts.add(client.appendAsync(STREAM, createCharge(index)));
                if (index == AUTHORIZATION_COUNT / 2) {
                    attempts.getFirst().join();
                    ownerId = Owners.waitForOwner(client, partition);
                    cluster.killNode(ownerId);
                }
            }
            List<DecisionResult> outcomes = attempts.stream()
                    .map(attempt -> getDecision(attempt.join()))
                    .toList();
            assertThat(outcomes.stream()
                            .map(outcome -> outcome.position().epoch())
                            .distinct())
                    .hasSizeGreaterThan(1);
            checkSerialOrder(outcomes);

            cluster.startNode(ownerId);
            cluster.waitUntilServing();
            for (int index = 0; index < AUTHORIZATION_COUNT; index++) {
                assertThat(getDecision(client.append(STREAM, createCharge(index))))
                        .usingRecursiveComparison()
                        .ignoringFields("replayed")
                        .isEqualTo(outcomes.get(index));
            }
            assertThat(runCommand("get transactions card c1 --state --node " + ownerId, directory)
                            .getOutput())
                    .contains("daily_limit: 10000\n");
        }
        String append = "append transactions card=c1 merchant=m amount=10001 --id last --decision authorize";
        assertThat(runCommand(append, directory).getOutput()).contains("declined", "daily_limit_exceeded");
        assertThat(runCommand(append + " --parameter unknown=1", directory).getError())
                .contains("unknown parameter");
    }

    @Test
    void importsRecordedOutcomesWithoutCheckingTheLimit() throws IOException {
        runCommand("cluster start --shards 1 --schema ../examples/fraud-rules.yaml", directory)
                .getOutput();
        Path file = Files.writeString(directory.resolve("lost.csv"), """
                id,time,card,merchant,amount,recorded_outcome,decision_id
                above,TIME,c1,m,900000,approved,none
                below,TIME,c1,m,5,daily_limit_exceeded,none
                misspelled,TIME,c1,m,5,aproved,none
                empty,TIME,c1,m,5,,none
                other,TIME,c1,m,5,approved,6f1c1d5e-2b0a-4c57-9d0e-3a7b8c9d0e1f
                unknown,TIME,c1,m,5,approved,
                """.replace(
                        "TIME",
                        Instant.now()
                                .minus(Duration.ofDays(2))
                                .truncatedTo(ChronoUnit.SECONDS)
                                .toString()));
        String command = "import transactions " + file + " --recorded-outcomes";
        assertThat(runCommand(command, directory).getError()).contains("needs --decision");

        assertThat(runCommand(command + " --decision authorize --json", directory)
                        .output())
                .contains(
                        "recorded reason is not one of",
                        "recorded_outcome is required",
                        "would not get decision_id",
                        "decision_id must be");

        try (VelocityClient client = VelocityClient.builder()
                .servers(new LocalCluster(directory).getServers())
                .timeout(Duration.ofSeconds(60))
                .connect()) {
            assertThat(client.readOutcomes(STREAM, null).outcomes())
                    .extracting(
                            DecisionResult::eventId,
                            DecisionResult::approved,
                            outcome -> outcome.values().get("declined"))
                    .containsExactlyInAnyOrder(tuple("above", true, false), tuple("below", false, true));
        }
    }

    private static void checkSerialOrder(List<DecisionResult> outcomes) {
        Map<Long, Long> spendByDay = new HashMap<>();
        for (DecisionResult outcome : outcomes.stream()
                .sorted(Comparator.comparingLong(result -> result.position().offset()))
                .toList()) {
            long day = Duration.ofMillis(outcome.time()).toDays();
            long spend = spendByDay.getOrDefault(day, 0L) + getAmount(Integer.parseInt(outcome.eventId()));
            assertThat(outcome.approved()).as("%s", outcome).isEqualTo(spend <= LIMIT);
            if (outcome.approved()) {
                spendByDay.put(day, spend);
            }
        }
    }

    private static DecisionResult getDecision(AppendResult result) {
        assertThat(result.aggregates().getLong("approved_spend_today")).isLessThanOrEqualTo(LIMIT);
        return Objects.requireNonNull(result.decision());
    }

    private static Event createCharge(int index) {
        return Event.withId(Integer.toString(index))
                .with("card", "c1")
                .with("merchant", "m")
                .with("amount", getAmount(index))
                .withDecision("authorize");
    }

    private static long getAmount(int index) {
        return 1 + index * 37L % 59;
    }
}
