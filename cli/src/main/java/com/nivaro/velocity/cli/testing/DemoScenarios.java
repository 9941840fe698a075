package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The demo's scripted requests, from one client per zone. A wrong answer throws {@link IllegalStateException}. */
final class DemoScenarios implements AutoCloseable {
    private static final String STREAM = "transactions";
    private static final int BURST_EVENT_COUNT = 500;
    private static final long BURST_AMOUNT = 999;
    private static final long CHARGE_AMOUNT = 5000;

    private final List<String> zones;
    private final List<VelocityClient> clients;

    DemoScenarios(LocalCluster cluster) {
        zones = cluster.getZones();
        clients = zones.stream()
                .map(zone -> VelocityClient.builder()
                        .servers(cluster.getServers())
                        .zone(zone)
                        .threadFactory(cluster.getThreadFactory(zone))
                        .timeout(Duration.ofSeconds(30))
                        .connect())
                .toList();
    }

    void runFraudBurst() throws InterruptedException {
        System.out.printf(
                "   %s authorizations of %s on one card within a second, from all zones%n",
                BURST_EVENT_COUNT, BURST_AMOUNT);
        List<CompletableFuture<AppendResult>> answers = new ArrayList<>();
        for (int index = 0; index < BURST_EVENT_COUNT; index++) {
            Event event = createEvent("burst-" + index, "stolen-card", BURST_AMOUNT);
            answers.add(clients.get(index % clients.size()).appendAsync(STREAM, event));
            Thread.sleep(Duration.ofSeconds(1).dividedBy(BURST_EVENT_COUNT));
        }
        // A duplicate is the answer to a retry, and has the count at the time of the retry.
        List<Long> counts = answers.stream()
                .map(CompletableFuture::join)
                .filter(answer -> !answer.isDuplicate())
                .map(answer -> answer.aggregates().getLong("count_5m"))
                .toList();
        checkAnswer("number of distinct counts", counts.stream().distinct().count(), counts.size());
        System.out.println("   Each was answered with its own count_5m, which includes all those before it");
        for (int index = 0; index < zones.size(); index++) {
            ReadResult read = clients.get(index).read(STREAM, "card", "stolen-card");
            long count = read.aggregates().getLong("count_5m");
            long spend = read.aggregates().getLong("spend_5m");
            System.out.printf(
                    "   Zone %s reads count_5m=%s spend_5m=%s at offset %s%n",
                    zones.get(index), count, spend, read.position().offset());
            checkAnswer("count_5m", count, BURST_EVENT_COUNT);
            checkAnswer("spend_5m", spend, BURST_EVENT_COUNT * BURST_AMOUNT);
        }
    }

    void runRefundRace() {
        System.out.printf("   All zones refund the same charge of %s at once%n", CHARGE_AMOUNT);
        clients.getFirst().append(STREAM, createEvent("charge-1", "refunded-card", CHARGE_AMOUNT));
        List<CompletableFuture<DecisionResult>> answers = IntStream.range(0, zones.size())
                .mapToObj(index -> clients.get(index).decideAsync(STREAM, createRefund("refund-" + zones.get(index))))
                .toList();
        List<DecisionResult> approvals = new ArrayList<>();
        for (int index = 0; index < zones.size(); index++) {
            DecisionResult result = answers.get(index).join();
            System.out.printf(
                    "   Zone %s: %s%n",
                    zones.get(index), result.approved() ? "approved" : "declined, " + result.reason());
            if (result.approved()) {
                approvals.add(result);
            }
        }
        checkAnswer("number of approvals", approvals.size(), 1);
        DecisionResult approval = approvals.getFirst();
        DecisionResult retry = clients.getLast().decide(STREAM, createRefund(approval.idempotencyKey()));
        if (!retry.replayed() || !retry.decisionId().equals(approval.decisionId())) {
            throw new IllegalStateException("wrong answer: the retry %s does not replay %s".formatted(retry, approval));
        }
        System.out.println("   A retry of the approved refund replays decision " + retry.decisionId());
    }

    @Override
    public void close() {
        clients.forEach(VelocityClient::close);
    }

    private static Event createEvent(String id, String card, long amount) {
        return Event.withId(id).with("card", card).with("merchant", "demo-shop").with("amount", amount);
    }

    private static DecisionRequest createRefund(String idempotencyKey) {
        return DecisionRequest.of("refund", idempotencyKey, "refunded-card")
                .withEventId("charge-1")
                .with("amount", CHARGE_AMOUNT);
    }

    private static void checkAnswer(String name, long actual, long expected) {
        if (actual != expected) {
            throw new IllegalStateException("wrong answer: %s is %s, expected %s".formatted(name, actual, expected));
        }
    }
}
