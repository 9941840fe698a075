package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalSecrets;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the local keys of {@code examples/scorer.yaml} on real node processes. */
@Tag("extended")
class AccountLimitTest {
    private static final String STREAM = "transactions";
    private static final int CHARGE_COUNT = 1_000;
    private static final int CARD_COUNT = 100;
    private static final long CARD_LIMIT = 100_000;
    private static final long ACCOUNT_LIMIT = 7_500_000;

    private long chargeTime;

    @TempDir
    Path directory;

    @AfterEach
    void deleteClusters() {
        new LocalCluster(directory.resolve("source")).deleteCluster();
        new LocalCluster(directory.resolve("restored")).deleteCluster();
    }

    @Test
    void holdsBothLimitsAndKeepsRejectedEventsOut() throws IOException, InterruptedException {
        Path source = directory.resolve("source");
        // A calendar day could end during the test.
        Path schema = Files.writeString(
                directory.resolve("scorer.yaml"),
                Files.readString(Path.of("../examples/scorer.yaml"))
                        .replace("window: day, time_zone: UTC", "window: 1d"));
        runCommand("cluster start --shards 1 --partitions 3 --schema " + schema, source)
                .getOutput();
        LocalCluster cluster = new LocalCluster(source);
        chargeTime = System.currentTimeMillis();
        try (VelocityClient client = VelocityClient.builder()
                .servers(cluster.getServers())
                .timeout(Duration.ofSeconds(60))
                .connect()) {
            checkLimitsThroughFaults(cluster, client);
            checkOrdersOfAReversal(client);
            checkCommandsAndHttp(cluster, client, source);
        }

        Path backups = directory.resolve("backups");
        Path restored = directory.resolve("restored");
        runCommand("backup " + backups, source).getOutput();
        runCommand("cluster stop", source).getOutput();
        runCommand(
                        "restore %s --shards 1 --secret-file %s"
                                .formatted(backups, new LocalSecrets(source).getSecretFile()),
                        restored)
                .getOutput();
        runCommand("restore accept --schema-is-latest", restored).getOutput();
        assertThat(runCommand(formatAppend("RCC"), restored).getError()).contains("event_rejected");
        assertThat(runCommand(formatAppend("after_restore"), restored).getOutput())
                .contains("card_blocked");
        assertThat(runCommand("get transactions card a2,c1", restored).getOutput())
                .contains("open_spend_today: 0\n");
    }

    private void checkLimitsThroughFaults(LocalCluster cluster, VelocityClient client) {
        int partition = client.decide(
                        STREAM,
                        DecisionRequest.of("set_daily_limit", "limit", "a1").with("limit", ACCOUNT_LIMIT))
                .position()
                .partition();
        List<CompletableFuture<AppendResult>> attempts = new ArrayList<>();
        startCharges(client, attempts, 150);
        attempts.getFirst().join();
        int killedId = Owners.waitForOwner(client, partition);
        startCharges(client, attempts, 250);
        cluster.killNode(killedId);
        startCharges(client, attempts, 400);
        cluster.startNode(killedId);
        cluster.waitUntilServing();
        attempts.getLast().join();
        int pausedId = Owners.waitForOwner(client, partition);
        startCharges(client, attempts, 500);
        cluster.pauseNode(pausedId);
        startCharges(client, attempts, CHARGE_COUNT);
        attempts.getLast().join();
        cluster.resumeNode(pausedId);

        List<DecisionResult> outcomes = attempts.stream()
                .map(attempt -> Objects.requireNonNull(attempt.join().decision()))
                .sorted(Comparator.comparingLong(outcome -> outcome.position().offset()))
                .toList();
        Map<Integer, Long> heldByCard = new HashMap<>();
        long held = 0;
        for (DecisionResult outcome : outcomes) {
            int index = Integer.parseInt(outcome.eventId());
            long cardHeld = heldByCard.getOrDefault(index % CARD_COUNT, 0L) + getAmount(index);
            String reason = cardHeld > CARD_LIMIT
                    ? "card_limit_exceeded"
                    : held + getAmount(index) > ACCOUNT_LIMIT ? "account_limit_exceeded" : "";
            assertThat(outcome.reason()).as("%s", outcome).isEqualTo(reason);
            if (outcome.approved()) {
                heldByCard.put(index % CARD_COUNT, cardHeld);
                held += getAmount(index);
            }
        }
        assertThat(outcomes)
                .extracting(DecisionResult::reason)
                .contains("card_limit_exceeded", "account_limit_exceeded");
        assertThat(outcomes.stream().map(outcome -> outcome.position().epoch()).distinct())
                .hasSizeGreaterThan(2);
        assertThat(readHeld(client, "account", "a1", killedId)).isEqualTo(held);
        heldByCard.forEach((card, cardHeld) ->
                assertThat(readHeld(client, "card", "a1,c" + card, killedId)).isEqualTo(cardHeld));
    }

    /** In an id, {@code C} is an attempt of the charge and {@code R} its full reversal. Those with a number race. */
    private void checkOrdersOfAReversal(VelocityClient client) {
        for (String id : List.of("CCR", "CRC", "RCC")) {
            for (int step : id.chars().toArray()) {
                if (step == 'R') {
                    assertThat(client.decide(STREAM, createReversal(id)).reason())
                            .isEqualTo(id.startsWith("R") ? "event_not_found" : "");
                } else if (id.startsWith("R")) {
                    assertThatThrownBy(() -> client.append(STREAM, createCharge(id, "a2", "c1", 70)))
                            .hasMessageContaining("decision reverse")
                            .hasFieldOrPropertyWithValue("code", ErrorCode.EVENT_REJECTED);
                } else {
                    assertThat(client.append(STREAM, createCharge(id, "a2", "c1", 70))
                                    .isDeclined())
                            .isFalse();
                }
            }
        }
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            calls.add(client.decideAsync(STREAM, createReversal("race-" + index)));
        }
        for (int index = 0; index < 400; index++) {
            calls.add(client.appendAsync(STREAM, createCharge("race-" + index % 200, "a2", "c1", 70)));
        }
        for (CompletableFuture<?> call : calls) {
            try {
                call.join();
            } catch (CompletionException failure) {
                assertThat(((VelocityException) failure.getCause()).getCode()).isEqualTo(ErrorCode.EVENT_REJECTED);
            }
        }
        assertThat(readHeld(client, "account", "a2", 1)).isZero();
        assertThat(readHeld(client, "card", "a2,c1", 1)).isZero();
    }

    private void checkCommandsAndHttp(LocalCluster cluster, VelocityClient client, Path source)
            throws IOException, InterruptedException {
        String key = runCommand(
                        "decide transactions block_card blocked=true --key a2,c1 --idempotency-key block --json",
                        source)
                .getJson()
                .get("key")
                .asString();
        assertThat(key).matches("hash:[^,]*,hash:[^,]*");
        assertThat(client.readState(STREAM, "card", key, ReadOptions.DEFAULTS).state())
                .isEqualTo(Map.of("card_daily_limit", CARD_LIMIT, "card_blocked", true));
        assertThat(runCommand("get transactions card a2,c2 --state", source).getOutput())
                .contains("card_blocked: false");
        assertThat(runCommand(formatAppend("blocked"), source).getOutput()).contains("reason: card_blocked");
        assertThat(runCommand("decide transactions block_card blocked=true --key a2 --idempotency-key other", source)
                        .getError())
                .contains("needs 2 values separated by commas");

        Path file = Files.writeString(directory.resolve("late.csv"), """
                id,time,account,card,merchant,amount,country,channel
                RCC,TIME,a2,c1,m,70,US,store
                new,TIME,a3,c1,m,70,US,store
                """.replace("TIME", Long.toString(chargeTime)));
        assertThat(runCommand("import transactions %s --decision authorize --json".formatted(file), source)
                        .output())
                .contains("decision reverse arrived before this event", "\"rejected_count\":1")
                // A row that the client has sent twice counts as a duplicate.
                .containsAnyOf("\"applied_count\":1", "\"duplicate_count\":1");

        String url = cluster.getNode(2).httpUrl() + "/v1/streams/transactions";
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> refusal = sendRequest(http, url + "/events", """
                    {"id": "RCC", "time": %s, "decision": "authorize",
                     "fields": {"account": "a2", "card": "c1", "merchant": "m", "amount": 70, "country": "US", "channel": "store"}}
                    """.formatted(chargeTime));
            assertThat(refusal.statusCode()).isEqualTo(422);
            assertThat(refusal.body()).contains("event_rejected");
            assertThat(sendRequest(
                                    http,
                                    url + "/decisions/block_card",
                                    "{\"key\": \"a2,c2\", \"parameters\": {\"blocked\": true}}")
                            .body())
                    .contains("\"card_blocked\":true");
            assertThat(sendRequest(http, url + "/keys/read", """
                    {"keys": [{"key_name": "card", "key_value": "a2,c2", "state": true}, {"key_name": "card_merchant", "key_value": "a3,c1,m"}]}
                    """).body())
                    .contains("\"card_blocked\":true", "\"last_time\":" + chargeTime);
        }
    }

    private static HttpResponse<String> sendRequest(HttpClient http, String url, String body)
            throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(URI.create(url + "?timeout_ms=60000"))
                        .version(HttpClient.Version.HTTP_1_1)
                        .header("Idempotency-Key", "http")
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    /** Starts charges until there are {@code totalCount}. */
    private void startCharges(VelocityClient client, List<CompletableFuture<AppendResult>> attempts, int totalCount) {
        for (int index = attempts.size(); index < totalCount; index++) {
            attempts.add(client.appendAsync(
                    STREAM, createCharge(Integer.toString(index), "a1", "c" + index % CARD_COUNT, getAmount(index))));
        }
    }

    private Event createCharge(String id, String account, String card, long amount) {
        return Event.withId(id)
                .withTime(chargeTime)
                .with("account", account)
                .with("card", card)
                .with("merchant", "m")
                .with("amount", amount)
                .with("country", "US")
                .with("channel", "store")
                .withDecision("authorize");
    }

    private String formatAppend(String id) {
        return "append transactions account=a2 card=c1 merchant=m amount=70 country=US channel=store --decision authorize --id %s --time %s"
                .formatted(id, chargeTime);
    }

    private static DecisionRequest createReversal(String id) {
        return DecisionRequest.of("reverse", "reverse-" + id, "a2")
                .withEventId(id)
                .with("amount", 70);
    }

    private static long readHeld(VelocityClient client, String keyName, String keyValue, int nodeId) {
        return client.read(STREAM, keyName, keyValue, ReadOptions.DEFAULTS.withPinnedNode(nodeId))
                .aggregates()
                .getLong("open_spend_today");
    }

    private static long getAmount(int index) {
        return 1 + index * 7919L % 29_989;
    }
}
