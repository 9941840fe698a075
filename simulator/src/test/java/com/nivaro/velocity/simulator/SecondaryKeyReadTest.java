package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The card's partition is on nodes 4 to 6. The merchant's is on nodes 1 to 3, whose slow or full disks delay its deltas. */
class SecondaryKeyReadTest {
    @Test
    void waitsOnlyForTheDeltasOfItsOwnKey() {
        try (Scenario scenario = createScenario()) {
            setDestinationSyncMillis(scenario, 250);
            scenario.append(scenario.createCharge(5));

            assertThat(scenario.sendOnce(createRead(scenario.findKey(1, 1)), 3)).isInstanceOf(Aggregates.class);
            assertThat(scenario.sendOnce(createRead(scenario.findKey(1)), 3)).isInstanceOf(Refusal.class);

            setDestinationSyncMillis(scenario, 0);
            assertThat(scenario.read(createRead(scenario.findKey(1)), 3).values())
                    .endsWith(1L, 5L);
        }
    }

    @Test
    void waitsForADeltaThatPrecedesTheListedFingerprints() {
        try (Scenario scenario = createScenario()) {
            setDestinationSyncMillis(scenario, 250);
            String merchant = scenario.findKey(1, 1);
            scenario.append(scenario.simulation.workload.createCharge(scenario.findKey(0), merchant, 7));
            for (int index = 0; index < 200; index++) {
                scenario.simulation.clients.executeWrite(scenario.createCharge(5), _ -> {});
            }
            scenario.runForMillis(20);

            assertThat(scenario.sendOnce(createRead(merchant), 3)).isInstanceOf(Refusal.class);

            setDestinationSyncMillis(scenario, 0);
            assertThat(scenario.read(createRead(merchant), 3).values()).endsWith(1L, 7L);
        }
    }

    @Test
    void waitsForADeltaThatTheSourceRestoredFromACheckpoint() {
        try (Scenario scenario = createScenario()) {
            setDestinationDisksFull(scenario, true);
            scenario.append(scenario.createCharge(5));
            scenario.runForMillis(50);
            List<SimulatedNode> sourceNodes = scenario.cluster.getNodes().subList(3, 6);
            sourceNodes.forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);
            sourceNodes.forEach(SimulatedNode::kill);
            sourceNodes.forEach(SimulatedNode::start);
            scenario.runForMillis(1_000);

            assertThat(scenario.sendOnce(createRead(scenario.findKey(1)), 3)).isInstanceOf(Refusal.class);

            setDestinationDisksFull(scenario, false);
            assertThat(scenario.read(createRead(scenario.findKey(1)), 3).values())
                    .endsWith(1L, 5L);
        }
    }

    @Test
    void waitsForTheTokenOfAnotherReadOfTheMerchant() {
        try (Scenario scenario = new Scenario()) {
            scenario.runForMillis(1_000);
            String merchant = scenario.findKey(1);
            scenario.network.cutLink(2, 3);
            scenario.network.cutLink(3, 2);
            scenario.append(scenario.createCharge(5));
            scenario.runForMillis(20);
            Aggregates first = scenario.read(new ReadAggregates(true, merchant, new Bounds(500, List.of())), 1);
            ReadAggregates repeated = new ReadAggregates(true, merchant, new Bounds(500, List.of(first.position())));

            assertThat(scenario.sendOnce(repeated, 3)).isInstanceOf(Refusal.class);

            scenario.network.healAllNodes();
            assertThat(scenario.read(repeated, 3).values()).endsWith(1L, 5L);
        }
    }

    private static void setDestinationDisksFull(Scenario scenario, boolean isFull) {
        scenario.cluster.getNodes().subList(0, 3).forEach(node -> node.setFullDisk(isFull));
    }

    private static Scenario createScenario() {
        Scenario scenario = MoveScenariosTest.createScenario();
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            scenario.moveReplica(0, nodeId);
        }
        scenario.runForMillis(5_000);
        return scenario;
    }

    private static void setDestinationSyncMillis(Scenario scenario, long millis) {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            scenario.cluster.getNode(nodeId).getDisk().setExtraSyncNanos(millis * MILLISECOND);
        }
    }

    private static ReadAggregates createRead(String merchant) {
        return new ReadAggregates(true, merchant, Bounds.LINEARIZABLE);
    }
}
