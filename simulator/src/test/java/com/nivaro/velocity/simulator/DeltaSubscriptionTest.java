package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 owns the card's partition, and node 2 the merchant's. Node 5 is in the zone of node 2. */
class DeltaSubscriptionTest {
    @Test
    void deliversDeltasBeforeTheSourceOwnerLearnsOfTheirCommit() {
        try (Scenario scenario = new Scenario()) {
            scenario.network.delayLink(2, 1, 60 * MILLISECOND);
            scenario.network.delayLink(3, 1, 60 * MILLISECOND);
            scenario.simulation.clients.sendAttempt(scenario.createCharge(5), 1, 1_000, _ -> {});
            scenario.runForMillis(30);

            assertThat(readLocalTotals(scenario)).endsWith(1L, 5L);
            scenario.network.healAllNodes();
        }
    }

    @Test
    void subscribesInAnotherZoneWhileTheLocalSourceReplicaIsDown() {
        try (Scenario scenario = createScenarioWithSourceOnNode5()) {
            scenario.cluster.getNode(5).kill();
            assertDeliveryAndTrim(scenario);
            scenario.cluster.getNode(5).start();
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 5", "5, 2", "1, 5", "5, 1"})
    void deliversAndTrimsDeltasDespiteAOneWayCut(int fromNodeId, int toNodeId) {
        try (Scenario scenario = createScenarioWithSourceOnNode5()) {
            scenario.network.cutLink(fromNodeId, toNodeId);
            assertDeliveryAndTrim(scenario);
            scenario.network.healAllNodes();
        }
    }

    @Test
    void trimsTheOutboxWhileTheDestinationReplicaInTheSourceOwnersZoneIsDown() {
        try (Scenario scenario = MoveScenariosTest.createScenario()) {
            scenario.moveReplica(1, 4);
            scenario.cluster.getNode(4).kill();
            assertDeliveryAndTrim(scenario);
            scenario.cluster.getNode(4).start();
        }
    }

    @Test
    void handsOverADestinationWhoseOwnerReachesNoReplicaOfASource() {
        try (Scenario scenario = createScenarioWithSourceOnNode5()) {
            scenario.moveReplica(0, 4);
            scenario.moveReplica(0, 6);
            scenario.network.enableCutDetection();
            for (int nodeId = 4; nodeId <= 6; nodeId++) {
                scenario.network.cutLink(2, nodeId);
                scenario.network.cutLink(nodeId, 2);
            }
            scenario.append(scenario.createCharge(5));

            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            assertThat(scenario.read(read, 3).values()).endsWith(1L, 5L);
            scenario.network.healAllNodes();
        }
    }

    /** Node 2 reaches only node 5 of the card's replicas, which reaches no other and so is not current. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void handsOverADestinationWhoseOwnerReachesNoCurrentReplicaOfASource(boolean isThirdZoneDown) {
        try (Scenario scenario = createScenarioWithSourceOnNodes4To6()) {
            scenario.network.enableCutDetection();
            for (int[] link : new int[][] {{2, 4}, {2, 6}, {5, 4}, {5, 6}}) {
                scenario.network.cutLink(link[0], link[1]);
                scenario.network.cutLink(link[1], link[0]);
            }
            if (isThirdZoneDown) {
                // Both remaining replicas of the destination now have a penalty for a peer.
                scenario.cluster.getNode(3).kill();
            }
            scenario.append(scenario.createCharge(5));
            scenario.runForMillis(2_000);

            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            assertThat(scenario.sendOnce(read, 1)).isInstanceOf(Aggregates.class);
            assertThat(scenario.cluster.findOwner(0).getOutboxBytes()).isZero();
            scenario.runForMillis(10_000);
            assertThat(scenario.getOwnerId(1)).isNotEqualTo(2);

            scenario.network.healAllNodes();
            if (isThirdZoneDown) {
                scenario.cluster.getNode(3).start();
            }
            scenario.simulation.waitUntil(
                    "node 2 is the owner again",
                    () -> scenario.cluster.findOwner(1) != null && scenario.getOwnerId(1) == 2);
        }
    }

    @Test
    void asksTheOnlyCurrentReplicaThatItReachesInEveryRound() {
        try (Scenario scenario = createScenarioWithSourceOnNodes4To6()) {
            scenario.network.cutLink(2, 5);
            scenario.network.cutLink(2, 6);
            scenario.runForMillis(500);

            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            for (int index = 0; index < 10; index++) {
                assertThat(scenario.awaitResponse(
                                callback -> scenario.simulation.clients.sendAttempt(read, 2, 30, callback)))
                        .isInstanceOf(Aggregates.class);
            }
            scenario.network.healAllNodes();
        }
    }

    @Test
    void keepsItsOwnerWhileNoNodeReachesACurrentReplicaOfASource() {
        try (Scenario scenario = createScenarioWithSourceOnNodes4To6()) {
            ReadAggregates read = new ReadAggregates(false, scenario.findKey(1), Bounds.LINEARIZABLE);
            long epoch = scenario.read(read, 2).position().epoch();
            List<SimulatedNode> stoppedNodes = scenario.cluster.getNodes().subList(3, 5);
            stoppedNodes.forEach(SimulatedNode::kill);
            scenario.runForMillis(5_000);
            stoppedNodes.forEach(SimulatedNode::start);
            scenario.runForMillis(5_000);

            scenario.append(scenario.createCharge(5));
            ReadAggregates merchantRead = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            assertThat(scenario.read(merchantRead, 2).position().epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void sendsNoAnnouncementsFromTheExpiryOfASubscriptionUntilItsRenewal() {
        try (Scenario scenario = createScenarioWithSourceOnNodes4To6()) {
            scenario.network.cutLink(2, 5);
            scenario.runForMillis(100);
            assertThat(countAnnouncementsAfterAppend(scenario)).isPositive();
            scenario.runForMillis(200);
            assertThat(countAnnouncementsAfterAppend(scenario)).isZero();

            scenario.network.healAllNodes();
            scenario.runForMillis(2_000);
            assertThat(countAnnouncementsAfterAppend(scenario)).isPositive();
            assertThat(readLocalTotals(scenario)).endsWith(3L, 15L);
        }
    }

    /** Returns the number of messages with announcements that one append makes node 5 send to node 2. */
    private static int countAnnouncementsAfterAppend(Scenario scenario) {
        int previousCount = scenario.network.countMessages(5, 2, PeerMessageType.ANNOUNCEMENTS);
        assertThat(scenario.sendOnce(scenario.createCharge(5), scenario.getOwnerId(0)))
                .isInstanceOf(Appended.class);
        scenario.runForMillis(20);
        return scenario.network.countMessages(5, 2, PeerMessageType.ANNOUNCEMENTS) - previousCount;
    }

    static Scenario createScenarioWithSourceOnNodes4To6() {
        Scenario scenario = MoveScenariosTest.createScenario();
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            scenario.moveReplica(0, nodeId);
        }
        scenario.runForMillis(5_000);
        scenario.append(scenario.simulation.workload.createCharge(scenario.findKey(1), scenario.findKey(2), 1));
        return scenario;
    }

    private static Scenario createScenarioWithSourceOnNode5() {
        Scenario scenario = MoveScenariosTest.createScenario();
        scenario.moveReplica(0, 5);
        return scenario;
    }

    private static void assertDeliveryAndTrim(Scenario scenario) {
        for (long count = 1; count <= 3; count++) {
            scenario.append(scenario.createCharge(5));
            scenario.runForMillis(700);
            assertThat(readLocalTotals(scenario)).endsWith(count, 5 * count);
            assertThat(scenario.cluster.findOwner(0).getOutboxBytes()).isZero();
        }
    }

    /** The bound is so wide that the read neither waits nor requests a round. */
    private static List<Long> readLocalTotals(Scenario scenario) {
        return scenario.read(new ReadAggregates(true, scenario.findKey(1), new Bounds(10_000, List.of())), 2)
                .values();
    }
}
