package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The card's partition is on nodes 1 to 3, and the merchant's on nodes 4 to 6, two of which are down for a time. */
class OutboxOutageTest {
    private static final int CHARGE_COUNT = 600;

    @Test
    void authorizesThroughAnOutageAndDeliversTheBacklogFromARebuiltReplica() {
        try (Scenario scenario = createScenario()) {
            List<SimulatedNode> stoppedNodes = scenario.cluster.getNodes().subList(3, 5);
            List<SimulatedNode> sourceNodes = scenario.cluster.getNodes().subList(0, 3);
            stoppedNodes.forEach(SimulatedNode::kill);
            for (int index = 0; index < CHARGE_COUNT; index++) {
                assertThat(scenario.sendOnce(scenario.createCharge(5), 1)).isInstanceOf(Appended.class);
                scenario.runForMillis(20);
            }
            assertThat(listProblems(scenario))
                    .anyMatch(problem -> problem.contains("secondary-key updates wait on disk for partitions [1]"));

            sourceNodes.forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);
            sourceNodes.forEach(SimulatedNode::kill);
            sourceNodes.forEach(SimulatedNode::start);
            // Each zone's source is then a copy, whichever replica owns the merchant's partition.
            for (SimulatedNode node : sourceNodes) {
                scenario.runForMillis(3_000);
                node.kill();
                node.getDisk().wipe();
                node.start();
            }
            scenario.runForMillis(3_000);
            stoppedNodes.forEach(SimulatedNode::start);

            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            assertThat(scenario.read(read, 5).values()).endsWith((long) CHARGE_COUNT, 5L * CHARGE_COUNT);
            assertThat(scenario.cluster.getEventCounts()).containsKey("outbox_block_reads");
            scenario.runForMillis(500);
            assertThat(scenario.cluster.getNodes()).allMatch(node -> node.getOutboxBytes() == 0);
            assertThat(listProblems(scenario)).containsOnly("");
        }
    }

    @Test
    void deliversTheDeltasOfOtherSourcesWhileABacklogDrains() {
        try (Scenario scenario = createScenario()) {
            List<SimulatedNode> stoppedNodes = scenario.cluster.getNodes().subList(3, 5);
            stoppedNodes.forEach(SimulatedNode::kill);
            for (int index = 0; index < CHARGE_COUNT; index++) {
                scenario.append(scenario.createCharge(5));
            }
            scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);
            stoppedNodes.forEach(SimulatedNode::start);
            scenario.simulation.waitUntil(
                    "the backlog is read",
                    () -> scenario.cluster.getEventCounts().containsKey("outbox_block_reads"));

            scenario.append(scenario.simulation.workload.createCharge(scenario.findKey(2), scenario.findKey(1, 1), 7));
            scenario.runForMillis(150);
            assertThat(getOutboxBytes(scenario, 2)).isZero();
            assertThat(getOutboxBytes(scenario, 0)).isPositive();
        }
    }

    @Test
    void reportsABacklogInsteadOfTheProgressOfAMove() {
        try (Scenario scenario = createScenario()) {
            List<SimulatedNode> stoppedNodes = scenario.cluster.getNodes().subList(3, 5);
            stoppedNodes.forEach(SimulatedNode::kill);
            scenario.cluster.getMetadata().moveReplica(0, 5);
            scenario.runForMillis(2_000);
            assertThat(listProblems(scenario))
                    .anyMatch(problem -> problem.startsWith(ShardStatus.MOVE_PROGRESS_PREFIX));

            for (int index = 0; index < CHARGE_COUNT; index++) {
                scenario.append(scenario.createCharge(5));
                scenario.runForMillis(20);
            }

            assertThat(listProblems(scenario))
                    .anyMatch(problem -> problem.contains("secondary-key updates wait on disk"));
            stoppedNodes.forEach(SimulatedNode::start);
        }
    }

    private static long getOutboxBytes(Scenario scenario, int partition) {
        return scenario.cluster.findOwner(partition).getOutboxBytes(each -> each == partition);
    }

    private static List<String> listProblems(Scenario scenario) {
        return scenario.cluster.getNodes().stream()
                .flatMap(node -> node.getReplicaStatuses().stream())
                .map(ShardStatus.Replica::problem)
                .toList();
    }

    private static Scenario createScenario() {
        EngineOptions options = EngineOptions.DEFAULTS.withOutboxMemoryBytes(400);
        ClusterSettings settings = new ClusterSettings(3, 1, 0, RaftOptions.DEFAULTS, options);
        Scenario scenario = new Scenario(settings.withNodeCounts(3, 6), _ -> {});
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            scenario.moveReplica(1, nodeId);
        }
        scenario.runForMillis(5_000);
        return scenario;
    }
}
