package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
