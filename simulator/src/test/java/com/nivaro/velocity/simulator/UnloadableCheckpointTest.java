package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start cannot load the checkpoint of partition 0, and one charge is only in the log after it. */
class UnloadableCheckpointTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void copiesTheIntactCheckpointToEveryOtherReplica(int unloadableCount) {
        try (Scenario scenario = new Scenario()) {
            writeCheckpoint(scenario);
            scenario.append(scenario.createCharge(5));

            restartNodes(scenario, unloadableCount);

            assertServing(scenario);
            assertThat(scenario.cluster.getEventCounts()).containsEntry("checkpoint_transfers", (long) unloadableCount);
        }
    }

    @Test
    void passesOnTheEntriesThatOnlyTheUnloadableReplicasHave() {
        try (Scenario scenario = new Scenario()) {
            writeCheckpoint(scenario);
            scenario.cluster.getNode(3).kill();
            scenario.append(scenario.createCharge(5));

            restartNodes(scenario, 2);

            assertServing(scenario);
        }
    }

    @Test
    void answersNothingAndLosesNothingWhileNoReplicaCanLoad() {
        try (Scenario scenario = new Scenario()) {
            writeCheckpoint(scenario);
            scenario.append(scenario.createCharge(5));

            restartNodes(scenario, 3);
            for (SimulatedNode node : scenario.cluster.getNodes()) {
                assertThat(node.getReplicaStatuses().getFirst().problem()).contains("cannot be loaded");
                assertThat(scenario.sendOnce(createRead(scenario), node.getId()))
                        .isInstanceOf(Refusal.class);
                assertThat(scenario.sendOnce(scenario.createCharge(5), node.getId()))
                        .isNotInstanceOf(Appended.class);
            }
            restartNodes(scenario, 0);

            assertServing(scenario);
        }
    }

    /** A node that is catching up does not become ready, whatever its other partitions can serve. */
    @Test
    void doesNotCountAsCatchingUpWhileNoReplicaCanLoad() {
        try (Scenario scenario = new Scenario()) {
            writeCheckpoint(scenario);
            restartNodes(scenario, 3);
            assertThat(scenario.cluster.getNodes()).noneMatch(SimulatedNode::isCatchingUp);
            restartNodes(scenario, 0);
        }
    }

    @Test
    void doesNotCountAsCatchingUpWhileItNeedsAnUnloadableCheckpoint() {
        try (Scenario scenario = new Scenario()) {
            writeCheckpoint(scenario);
            SimulatedNode emptyNode = scenario.cluster.getNode(3);
            emptyNode.kill();
            emptyNode.getDisk().wipe();
            restartNodes(scenario, 2);
            assertThat(scenario.cluster.getNodes()).noneMatch(SimulatedNode::isCatchingUp);
            assertThat(scenario.sendOnce(createRead(scenario), 3)).isInstanceOf(Refusal.class);
            restartNodes(scenario, 0);
        }
    }

    private static void writeCheckpoint(Scenario scenario) {
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(100);
        scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
        scenario.runForMillis(500);
    }

    private static void restartNodes(Scenario scenario, int unloadableCount) {
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        nodes.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::kill);
        nodes.forEach(node -> node.setCheckpointUnloadable(0, node.getId() <= unloadableCount));
        nodes.forEach(SimulatedNode::start);
        scenario.runForMillis(8_000);
    }

    private static void assertServing(Scenario scenario) {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertThat(scenario.read(createRead(scenario), nodeId).values()).endsWith(2L, 10L);
        }
    }

    private static ReadAggregates createRead(Scenario scenario) {
        return new ReadAggregates(false, scenario.findKey(0), Bounds.LINEARIZABLE);
    }
}
