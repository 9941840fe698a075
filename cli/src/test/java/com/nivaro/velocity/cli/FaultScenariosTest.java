package com.nivaro.velocity.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.within;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.EventResult;
import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.lab.ZoneLab.CutScope;
import com.nivaro.velocity.testkit.report.LoadReport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Scripted faults on real processes. The tests print latencies, and assert only on answers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("extended")
class FaultScenariosTest {
    private static final String STREAM = "transactions";
    private static final long AMOUNT = 700;
    private static final Duration REFUSAL_TIMEOUT = Duration.ofMillis(300);

    /** A node refuses an attempt with this text after a pause that exceeds its remaining time, with or without a majority. */
    private static final String PAUSE_REFUSAL = "paused or busy";

    private static final ReadOptions ANY_STALENESS =
            ReadOptions.DEFAULTS.withMaxStalenessMillis(ReadOptions.UNLIMITED_STALENESS_MILLIS);
    private static final ErrorCode[] READ_REFUSALS = {ErrorCode.NO_QUORUM, ErrorCode.POSITION_NOT_REACHED};

    private ScenarioCluster cluster;
    private VelocityClient client;

    @BeforeAll
    void startCluster(@TempDir Path directory) {
        cluster = new ScenarioCluster(directory);
        client = cluster.client;
    }

    @AfterEach
    void healCluster() {
        cluster.healCluster();
    }

    @AfterAll
    void checkBackgroundLoad() throws InterruptedException {
        try (ScenarioCluster finishedCluster = cluster) {
            LoadReport report = finishedCluster.finishLoad();
            assertThat(report.violations()).isEmpty();
            assertThat(report.verification().eventCount()).isPositive();
        }
    }

    // First, because every earlier fault lengthens the wait for the preferred owner.
    @Test
    @Order(1)
    void ownerWithClockADayWrongGivesTheSameAnswers() {
        NodeAddress node = cluster.getLayout().getPreferredOwner(0);
        for (Duration offset : List.of(Duration.ofDays(1), Duration.ofDays(-1))) {
            String card = cluster.findKey("clock" + offset.toDays(), partition -> partition == 0);
            client.append(STREAM, createEvent("before", card, "shop"));
            restartWithClockOffset(node, offset);
            cluster.waitForOwner(card, ownerId -> ownerId == node.id());

            long nowMillis = System.currentTimeMillis();
            client.append(STREAM, createEvent("untimed", card, "shop"));
            client.append(STREAM, createEvent("current", card, "shop").withTime(nowMillis));
            client.append(STREAM, createEvent("expired", card, "shop").withTime(nowMillis - 600_000));
            Event future = createEvent("future", card, "shop").withTime(nowMillis + 600_000);
            assertRefused(client.appendAsync(STREAM, future), ErrorCode.INVALID_INPUT);
            for (ReadResult read : readEveryReplica("card", card)) {
                assertTotals(read, 3);
                assertThat(read.asOf()).isCloseTo(nowMillis, within(600_000L));
            }
        }
        restartWithClockOffset(node, Duration.ZERO);
    }

    @Test
    void pausedOwnerApprovesNothingAndGivesNoUnlabelledStaleAnswer() {
        String card = "paused-card";
        client.append(STREAM, createEvent("charge", card, "shop"));
        NodeAddress owner = cluster.waitForOwner(card, _ -> true);
        cluster.nodes.pauseNode(owner.id());
        // Each of these goes to the paused owner first, and stays in its socket.
        List<DecisionResult> racingRefunds = printLatency("refunds while the owner is paused", () -> {
            var refunds = IntStream.range(0, 5)
                    .mapToObj(index -> client.decideAsync(STREAM, createRefund("racing-" + index, card)))
                    .toList();
            return refunds.stream().map(Futures::getResult).toList();
        });
        assertThat(racingRefunds).filteredOn(DecisionResult::approved).hasSize(1);

        // The paused node's gateway still routes to its own node, which the cut keeps from learning the new epoch.
        if (cluster.hasLab()) {
            cluster.getLab().isolateZone(owner.zone(), CutScope.NODES);
        }
        var httpRefund = cluster.sendPost(owner, "decisions/refund?timeout_ms=120000", formatRefund(card), "queued");
        var httpRead = cluster.sendGet(owner, "keys/card/%s/events/charge?timeout_ms=120000".formatted(card));
        var defaultRead =
                client.readEventAsync(STREAM, card, "charge", ReadOptions.DEFAULTS.withPinnedNode(owner.id()));
        var staleRead = client.readEventAsync(STREAM, card, "charge", ANY_STALENESS.withPinnedNode(owner.id()));
        cluster.nodes.resumeNode(owner.id());
        EventResult staleAnswer = staleRead.join();
        assertThat(staleAnswer.stale() || getRefundedAmount(staleAnswer) == AMOUNT)
                .isTrue();
        cluster.healCluster();

        assertThat(httpRefund.join().at("/outcome").asString()).isEqualTo("declined");
        assertThat(httpRead.join().at("/fields/refunded").asLong()).isEqualTo(AMOUNT);
        assertThat(getRefundedAmount(defaultRead.join())).isEqualTo(AMOUNT);
        assertThat(getRefundedAmount(client.readEvent(STREAM, card, "charge", ReadOptions.DEFAULTS)))
                .isEqualTo(AMOUNT);
    }

    @Test
    void cutOffZoneRefusesEverythingButBoundedStaleReads() {
        ZoneLab lab = cluster.getLab();
        String card = "cut-card";
        String readPath = "keys/card/" + card;
        client.append(STREAM, createEvent("charge", card, "shop"));
        readEveryReplica("card", card);
        NodeAddress node = cluster.waitForOwner(card, _ -> true);
        try (VelocityClient localClient = cluster.connectFromZone(node.zone())) {
            lab.isolateZone(node.zone(), CutScope.NODES);
            long cutNanos = System.nanoTime();
            // A Java client that reaches the other zones moves there.
            printLatency("append after the cut", () -> localClient.append(STREAM, createEvent("later", card, "shop")));
            assertTotals(localClient.read(STREAM, "card", card), 2);
            lab.isolateZone(node.zone(), CutScope.NODES_AND_CLIENTS);

            long elapsedMillis = Duration.ofNanos(System.nanoTime() - cutNanos).toMillis();
            ReadResult staleRead =
                    printLatency("stale read", () -> localClient.read(STREAM, "card", card, ANY_STALENESS));
            assertThat(staleRead.stale()).isTrue();
            assertTotals(staleRead, 1);
            JsonNode httpStaleRead = cluster.sendGet(node, readPath + "?max_staleness_ms=600000&timeout_ms=120000")
                    .join();
            assertThat(httpStaleRead.at("/stale").asBoolean()).isTrue();
            assertThat(httpStaleRead.at("/aggregates/count_5m").asLong()).isEqualTo(1);

            // The replica's last proof is from before the cut, so this bound has run out.
            long boundMillis = Math.max(1, elapsedMillis / 2);
            ReadOptions brief = ReadOptions.DEFAULTS.withTimeout(REFUSAL_TIMEOUT);
            var javaReads = Stream.of(brief, brief.withMaxStalenessMillis(boundMillis))
                    .map(options -> localClient.readAsync(STREAM, "card", card, options))
                    .toList();
            var javaWrites = List.of(
                    localClient.appendAsync(
                            STREAM,
                            createEvent("refused", card, "shop"),
                            AppendOptions.DEFAULTS.withTimeout(REFUSAL_TIMEOUT)),
                    localClient.decideAsync(
                            STREAM, createRefund("cut-java", card).withTimeout(REFUSAL_TIMEOUT)));
            String event = """
                    {"id": "refused", "fields": {"card": "%s", "merchant": "shop", "amount": %s}}""".formatted(card, AMOUNT);
            var httpAnswers = List.of(
                    cluster.sendGet(node, readPath + "?timeout_ms=300"),
                    cluster.sendGet(node, readPath + "?timeout_ms=300&max_staleness_ms=" + boundMillis),
                    cluster.sendPost(node, "events?timeout_ms=300", event, "unused"),
                    cluster.sendPost(node, "decisions/refund?timeout_ms=300", formatRefund(card), "cut-http"));
            javaReads.forEach(read -> assertRefused(read, READ_REFUSALS));
            javaWrites.forEach(write -> assertRefused(write, ErrorCode.NO_QUORUM, ErrorCode.OUTCOME_UNKNOWN));
            assertThat(httpAnswers)
                    .map(CompletableFuture::join)
                    .allMatch(answer ->
                            List.of(503, 504).contains(answer.at("/status").asInt())
                                    || answer.at("/detail").asString().contains(PAUSE_REFUSAL));

            lab.healNetwork();
            localClient.append(STREAM, createEvent("refused", card, "shop"));
            assertThat(Stream.of("cut-java", "cut-http")
                            .map(key -> localClient.decide(STREAM, createRefund(key, card))))
                    .filteredOn(DecisionResult::approved)
                    .hasSize(1);
            readEveryReplica("card", card).forEach(read -> assertTotals(read, 3));
        }
    }

    @Test
    void tokenReadsAtALaggingFollowerWaitMoveOrAreRefused() {
        ZoneLab lab = cluster.getLab();
        String card = "lagging-card";
        NodeAddress owner = cluster.waitForOwner(card, _ -> true);
        NodeAddress follower = getReplicas(card).stream()
                .filter(node -> !node.equals(owner))
                .findFirst()
                .orElseThrow();
        try (VelocityClient localClient = cluster.connectFromZone(follower.zone())) {
            lab.setReplicationDelay(follower.zone(), Duration.ofSeconds(2));
            List<CompletableFuture<ReadResult>> waitingReads = new ArrayList<>();
            List<CompletableFuture<ReadResult>> briefReads = new ArrayList<>();
            double[] latenciesMillis = new double[100];
            for (int index = 0; index < latenciesMillis.length; index++) {
                AppendResult append = localClient.append(STREAM, createEvent("e" + index, card, "lagging-shop"));
                ReadOptions options = ANY_STALENESS.withMinPosition(append.getToken());
                ReadOptions pinned = options.withPinnedNode(follower.id());
                waitingReads.add(localClient.readAsync(STREAM, "card", card, pinned));
                briefReads.add(localClient.readAsync(STREAM, "card", card, pinned.withTimeout(REFUSAL_TIMEOUT)));
                long startNanos = System.nanoTime();
                assertTotals(localClient.read(STREAM, "card", card, options), index + 1);
                latenciesMillis[index] = (System.nanoTime() - startNanos) / 1e6;
                assertTotals(localClient.read(STREAM, "merchant", "lagging-shop", options), index + 1);
            }
            Arrays.sort(latenciesMillis);
            System.out.printf(
                    "unpinned token reads: median %.1f ms, maximum %.1f ms%n",
                    latenciesMillis[50], latenciesMillis[99]);
            for (int index = 0; index < briefReads.size(); index++) {
                try {
                    assertThat(getCount(Futures.getResult(briefReads.get(index))))
                            .isGreaterThan(index);
                } catch (VelocityException refusal) {
                    assertThat(refusal.getCode()).isIn((Object[]) READ_REFUSALS);
                }
            }
            lab.healNetwork();
            for (int index = 0; index < waitingReads.size(); index++) {
                ReadResult read = waitingReads.get(index).join();
                assertThat(read.nodeId()).isEqualTo(follower.id());
                assertThat(getCount(read)).isGreaterThan(index);
            }
        }
    }

    @Test
    void merchantTotalsAreExactAfterKillsOfSourceAndDestinationOwners() throws InterruptedException {
        String merchant = "killed-shop";
        List<NodeAddress> destinationReplicas = getReplicas(merchant);
        String card = cluster.findKey(
                "source",
                partition -> Collections.disjoint(cluster.getLayout().getReplicas(partition), destinationReplicas));
        List<CompletableFuture<AppendResult>> appends = new ArrayList<>();
        NodeAddress destinationOwner = cluster.waitForOwner(merchant, _ -> true);
        NodeAddress sourceOwner = cluster.waitForOwner(card, _ -> true);
        NodeAddress destinationFollower = destinationReplicas.stream()
                .filter(node -> !node.equals(destinationOwner))
                .findFirst()
                .orElseThrow();
        List<NodeAddress> killedNodes = List.of(destinationOwner, destinationFollower, sourceOwner);
        for (NodeAddress killedNode : killedNodes) {
            sendAppends(appends, card, merchant);
            cluster.nodes.killNode(killedNode.id());
        }

        // The merchant's partition has lost its majority, and authorizations continue.
        printLatency(
                "appends after the kills",
                () -> appends.stream().map(Futures::getResult).toList());
        sendAppends(appends, card, merchant);
        appends.forEach(CompletableFuture::join);
        assertRefused(
                client.readAsync(STREAM, "merchant", merchant, ReadOptions.DEFAULTS.withTimeout(REFUSAL_TIMEOUT)),
                READ_REFUSALS);

        killedNodes.forEach(killedNode -> cluster.nodes.startNode(killedNode.id()));
        readEveryReplica("merchant", merchant).forEach(read -> assertTotals(read, appends.size()));
        readEveryReplica("card", card).forEach(read -> assertTotals(read, appends.size()));
    }

    /** Returns while the last of the events are still being replicated or delivered. */
    private void sendAppends(List<CompletableFuture<AppendResult>> appends, String card, String merchant)
            throws InterruptedException {
        for (int count = 0; count < 200; count++) {
            Thread.sleep(1);
            appends.add(client.appendAsync(STREAM, createEvent("e" + appends.size(), card, merchant)));
        }
    }

    private void restartWithClockOffset(NodeAddress node, Duration offset) {
        cluster.nodes.setClockOffset(node.id(), offset);
        cluster.nodes.stopNode(node.id());
        cluster.nodes.startNode(node.id());
    }

    private List<NodeAddress> getReplicas(String key) {
        return cluster.getLayout().getReplicas(cluster.getLayout().findPartition(key));
    }

    private List<ReadResult> readEveryReplica(String keyName, String key) {
        return getReplicas(key).stream()
                .map(node -> client.read(STREAM, keyName, key, ReadOptions.DEFAULTS.withPinnedNode(node.id())))
                .toList();
    }

    private static <T> T printLatency(String name, Supplier<T> operation) {
        long startNanos = System.nanoTime();
        T result = operation.get();
        System.out.printf("%s: %.1f ms%n", name, (System.nanoTime() - startNanos) / 1e6);
        return result;
    }

    private static void assertRefused(CompletableFuture<?> answer, ErrorCode... expectedCodes) {
        assertThatExceptionOfType(VelocityException.class)
                .isThrownBy(() -> Futures.getResult(answer))
                .matches(refusal -> List.of(expectedCodes).contains(refusal.getCode())
                        || refusal.toString().contains(PAUSE_REFUSAL));
    }

    private static void assertTotals(ReadResult read, long expectedCount) {
        assertThat(getCount(read)).isEqualTo(expectedCount);
        assertThat(read.aggregates().getLong("spend_5m")).isEqualTo(expectedCount * AMOUNT);
    }

    private static long getCount(ReadResult read) {
        return read.aggregates().getLong("count_5m");
    }

    private static long getRefundedAmount(EventResult read) {
        return (Long) Objects.requireNonNull(
                Objects.requireNonNull(read.event()).fields().get("refunded"));
    }

    private static Event createEvent(String id, String card, String merchant) {
        return Event.withId(id).with("card", card).with("merchant", merchant).with("amount", AMOUNT);
    }

    private static DecisionRequest createRefund(String idempotencyKey, String card) {
        return DecisionRequest.of("refund", idempotencyKey, card)
                .withEventId("charge")
                .with("amount", AMOUNT);
    }

    private static String formatRefund(String card) {
        return """
                {"key": "%s", "event_id": "charge", "parameters": {"amount": %s}}""".formatted(card, AMOUNT);
    }
}
