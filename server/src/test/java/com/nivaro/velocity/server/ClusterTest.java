package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The whole stack on real sockets and files. The tests share one cluster, and each leaves it serving. */
final class ClusterTest {
    private static final String STREAM = "transactions";
    private static final int CARD_COUNT = 24;
    private static final long AMOUNT = 100;

    private static InProcessCluster cluster;
    private static VelocityClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startAllNodes();
        client = cluster.connectClient();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void countsEventOnceAndRefusesConflictingPayload() {
        Event event = createEvent("once", "card", 1).with("amount", 250);
        AppendResult first = client.append(STREAM, event);
        assertThat(first.isDuplicate()).isFalse();
        assertThat(first.aggregates().getLong("spend_5m")).isEqualTo(250);

        AppendResult retry = client.append(STREAM, event);
        assertThat(retry.isDuplicate()).isTrue();
        assertThat(retry.aggregates().getLong("count_5m")).isEqualTo(1);

        assertThatThrownBy(() ->
                        client.append(STREAM, createEvent("once", "card", 1).with("amount", 251)))
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.IDENTITY_CONFLICT));
        ReadOptions withToken =
                ReadOptions.DEFAULTS.withMaxStalenessMillis(60_000).withMinPosition(first.getToken());
        assertThat(client.read(STREAM, "merchant", "once", withToken)
                        .aggregates()
                        .getLong("spend_5m"))
                .isEqualTo(250);
    }

    @Test
    void refundsChargeAtMostOnceAlsoAfterCheckpoint() {
        appendEvents("refund", 0, 1);
        client.checkpoint();
        DecisionResult approval = client.decide(STREAM, createRefund("refund", "key-1"));
        assertThat(approval.approved()).isTrue();
        assertThat(client.decide(STREAM, createRefund("refund", "key-2")).approved())
                .isFalse();
        DecisionResult replay = client.decide(STREAM, createRefund("refund", "key-1"));
        assertThat(replay.replayed()).isTrue();
        assertThat(replay.decisionId()).isEqualTo(approval.decisionId());
    }

    @Test
    void servesWithoutOneNodeWhichThenCatchesUp() throws IOException {
        appendEvents("restart", 0, 5);
        cluster.stopNode(1);
        appendEvents("restart", 5, 10);
        cluster.startAllNodes();
        assertTotalsOnEveryNode("restart", 10);
    }

    @Test
    void keepsEventsAndDecisionsWhenAllNodesReboot() throws IOException {
        appendEvents("reboot", 0, 5);
        client.checkpoint();
        appendEvents("reboot", 5, 10);
        assertThat(client.decide(STREAM, createRefund("reboot", "key-1")).approved())
                .isTrue();
        cluster.stopAllNodes();
        for (int nodeId : InProcessCluster.NODE_IDS) {
            cluster.deleteMarker(nodeId);
        }
        cluster.startAllNodes();
        assertThat(appendEvents("reboot", 0, 10)).allMatch(AppendResult::isDuplicate);
        assertThat(client.decide(STREAM, createRefund("reboot", "key-2")).approved())
                .isFalse();
        assertTotalsOnEveryNode("reboot", 10);
    }

    @Test
    void rebuildsWipedNodeFromCheckpoints() throws IOException {
        appendEvents("wipe", 0, 5);
        client.checkpoint();
        // A restarted replica offers no entries from before its checkpoint, which forces a transfer.
        for (int nodeId : List.of(1, 3)) {
            cluster.stopNode(nodeId);
            cluster.startAllNodes();
        }
        cluster.stopNode(2);
        cluster.deleteData(2, "");
        appendEvents("wipe", 5, 10);
        cluster.startAllNodes();
        assertTotalsOnEveryNode("wipe", 10);
        assertThat(appendEvents("wipe", 0, 10)).allMatch(AppendResult::isDuplicate);
    }

    @Test
    void repairsNodeThatLostOnlyItsLog() throws IOException {
        appendEvents("log", 0, 5);
        cluster.stopNode(3);
        cluster.deleteData(3, "wal");
        cluster.startAllNodes();
        assertTotalsOnEveryNode("log", 5);
    }

    private static Event createEvent(String merchant, String card, int number) {
        return Event.withId("event-" + number).with("card", merchant + card).with("merchant", merchant);
    }

    private static DecisionRequest createRefund(String merchant, String idempotencyKey) {
        return DecisionRequest.of("refund", merchant + idempotencyKey, merchant + 0)
                .withEventId("event-0")
                .with("amount", AMOUNT);
    }

    /** Appends the events with numbers in the half-open range for each of the merchant's cards. */
    private static List<AppendResult> appendEvents(String merchant, int firstNumber, int endNumber) {
        List<CompletableFuture<AppendResult>> results = new ArrayList<>();
        for (int number = firstNumber; number < endNumber; number++) {
            for (int card = 0; card < CARD_COUNT; card++) {
                Event event =
                        createEvent(merchant, String.valueOf(card), number).with("amount", AMOUNT);
                results.add(client.appendAsync(STREAM, event));
            }
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    private static void assertTotalsOnEveryNode(String merchant, int eventsPerCard) {
        for (int nodeId : InProcessCluster.NODE_IDS) {
            ReadOptions options = ReadOptions.DEFAULTS.withPinnedNode(nodeId);
            for (int card = 0; card < CARD_COUNT; card++) {
                ReadResult result = client.read(STREAM, "card", merchant + card, options);
                assertThat(result.stale()).isFalse();
                assertThat(result.aggregates().getLong("spend_5m")).isEqualTo(eventsPerCard * AMOUNT);
            }
            assertThat(client.read(STREAM, "merchant", merchant, options)
                            .aggregates()
                            .getLong("count_5m"))
                    .isEqualTo((long) eventsPerCard * CARD_COUNT);
        }
    }
}
