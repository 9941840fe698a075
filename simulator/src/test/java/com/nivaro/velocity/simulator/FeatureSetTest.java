package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.history.Exchange;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.FeatureAppend;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Features;
import com.nivaro.velocity.simulator.history.Response.KeyValues;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The card's partition is on nodes 4 to 6, and the merchant's on nodes 1 to 3. Closing a scenario checks every value. */
class FeatureSetTest {
    private static final int CARD_NODE_ID = 4;
    private static final int MERCHANT_NODE_ID = 1;
    private static final int TIMEOUT_MILLIS = 15;

    @Test
    void provesTheMerchantCurrentAfterAnIdlePeriodAndKeepsItFresh() {
        try (Scenario scenario = createScenario()) {
            scenario.append(scenario.createCharge(5));
            // The last background round is now half of its interval ago, and slow disks keep the delta from overtaking.
            scenario.runForMillis(1_050 - scenario.simulation.scheduler.getNowNanos() / MILLISECOND % 100);
            scenario.cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncNanos(3 * MILLISECOND));

            KeyValues first = appendCharge(scenario, scenario.createCharge(7)).merchant();
            assertThat(first.aggregates().totals()).endsWith(1L, 5L);
            assertThat(first.header().stalenessMillis()).isLessThanOrEqualTo(20);

            for (int count = 0; count < 20; count++) {
                scenario.runForMillis(131);
                KeyValues merchant =
                        appendCharge(scenario, scenario.createCharge(1)).merchant();
                assertThat(merchant.header().stalenessMillis()).isBetween(1L, 20L);
            }
        }
    }

    @Test
    void readsAStaleMerchantAgainWhileTheEventCommits() {
        try (Scenario scenario = createScenario()) {
            // A round of the card's partition then takes over 20 ms.
            for (int otherId : new int[] {5, 6}) {
                scenario.network.delayLink(CARD_NODE_ID, otherId, 10 * MILLISECOND);
                scenario.network.delayLink(otherId, CARD_NODE_ID, 10 * MILLISECOND);
            }
            // The slower links move the partition at first, and it returns once they count as normal.
            scenario.runForMillis(20_000);
            appendCharge(scenario, scenario.createCharge(5));

            for (int count = 0; count < 10; count++) {
                scenario.runForMillis(53);
                KeyValues merchant =
                        appendCharge(scenario, scenario.createCharge(1)).merchant();
                assertThat(merchant.header().stalenessMillis()).isBetween(10L, 20L);
            }
            scenario.network.healAllNodes();
        }
    }

    @Test
    void leavesOutAMerchantWhoseDeltaHasOvertakenTheQuery() {
        try (Scenario scenario = createScenario()) {
            // The delta reaches the merchant's replica in this zone from another zone, and so before the query.
            scenario.network.delayLink(CARD_NODE_ID, MERCHANT_NODE_ID, 80 * MILLISECOND);
            FeatureAppend request = new FeatureAppend(scenario.createCharge(5), 500);

            Features features = ((Appended) scenario.awaitResponse(callback ->
                            scenario.simulation.clients.sendAttempt(request, CARD_NODE_ID, 1_000, callback)))
                    .features();

            assertThat(features.merchant()).isNull();
            assertThat(features.card().aggregates().totals()).endsWith(0L, 0L);
            assertThat(measureLastCallMillis(scenario))
                    .as("the reply has ended the wait")
                    .isBetween(80L, 200L);
            scenario.network.healAllNodes();
        }
    }

    @Test
    void waitsForAPausedReplicaOnlyUntilTheTimeout() {
        try (Scenario scenario = createScenario()) {
            scenario.cluster.getNode(MERCHANT_NODE_ID).setPaused(true);

            Features features = appendCharge(scenario, scenario.createCharge(5));

            assertThat(features.merchant()).isNull();
            assertThat(features.cardMerchant()).isNotNull();
            assertThat(measureLastCallMillis(scenario)).isBetween((long) TIMEOUT_MILLIS, TIMEOUT_MILLIS + 2L);
            scenario.cluster.getNode(MERCHANT_NODE_ID).setPaused(false);
        }
    }

    @Test
    void keepsTheOwnKeysOfAWaitingAnswerWhoseReplicaMovesAway() {
        try (Scenario scenario = createScenario()) {
            scenario.network.cutLink(MERCHANT_NODE_ID, CARD_NODE_ID);
            FeatureAppend request = new FeatureAppend(scenario.createCharge(5), 2_500);
            List<Response> responses = new ArrayList<>();
            scenario.simulation.clients.sendAttempt(request, CARD_NODE_ID, 5_000, responses::add);
            scenario.runForMillis(30);
            scenario.network.healAllNodes();
            scenario.moveReplica(0, MERCHANT_NODE_ID);
            scenario.runForMillis(500);
            assertThat(responses).as("before the timeout").isEmpty();

            scenario.simulation.waitUntil("the response arrives", () -> !responses.isEmpty());

            assertThat(((Appended) responses.getFirst()).features().card()).isNotNull();
        }
    }

    @Test
    void asksAnotherZoneWhileItsOwnReplicaIsDownOrCutOff() {
        try (Scenario scenario = createScenario()) {
            scenario.append(scenario.createCharge(5));
            for (int otherId : new int[] {2, 3}) {
                scenario.network.cutLink(MERCHANT_NODE_ID, otherId);
                scenario.network.cutLink(otherId, MERCHANT_NODE_ID);
            }
            scenario.runForMillis(1_500);
            assertThat(appendCharge(scenario, scenario.createCharge(7))
                            .merchant()
                            .aggregates()
                            .totals())
                    .endsWith(1L, 5L);

            scenario.network.healAllNodes();
            scenario.cluster.getNode(MERCHANT_NODE_ID).kill();
            scenario.runForMillis(500);
            assertThat(appendCharge(scenario, scenario.createCharge(9))
                            .merchant()
                            .aggregates()
                            .totals())
                    .endsWith(2L, 12L);
            scenario.cluster.getNode(MERCHANT_NODE_ID).start();
        }
    }

    @Test
    void givesARetryTheSameValuesAfterAFailover() {
        try (Scenario scenario = new Scenario()) {
            scenario.append(scenario.createCharge(5));
            FeatureAppend request = new FeatureAppend(scenario.createCharge(7), TIMEOUT_MILLIS);
            Features first = executeRequest(scenario, request);
            scenario.append(scenario.createCharge(9));
            scenario.cluster.findOwner(0).kill();
            scenario.runForMillis(1_000);

            Features retry = executeRequest(scenario, request);

            assertThat(retry.card().aggregates()).isEqualTo(first.card().aggregates());
            assertThat(retry.cardMerchant().aggregates().totals()).endsWith(1L, 5L);
            assertThat(retry.card().header().stalenessMillis()).isGreaterThan(1_000);
            assertThat(retry.merchant()).isNull();
            scenario.cluster.getNode(1).start();
        }
    }

    private static Scenario createScenario() {
        Scenario scenario = MoveScenariosTest.createScenario();
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            scenario.moveReplica(0, nodeId);
        }
        scenario.runForMillis(5_000);
        return scenario;
    }

    private static Features appendCharge(Scenario scenario, Append charge) {
        return ((Appended) scenario.sendOnce(new FeatureAppend(charge, TIMEOUT_MILLIS), CARD_NODE_ID)).features();
    }

    private static Features executeRequest(Scenario scenario, FeatureAppend request) {
        return ((Appended)
                        scenario.awaitResponse(callback -> scenario.simulation.clients.executeWrite(request, callback)))
                .features();
    }

    private static long measureLastCallMillis(Scenario scenario) {
        Exchange last = scenario.simulation.clients.getHistory().getExchanges().getLast();
        return (last.answeredNanos() - last.sentNanos()) / MILLISECOND;
    }
}
