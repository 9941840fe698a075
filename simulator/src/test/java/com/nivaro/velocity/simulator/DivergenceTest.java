package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scenarios have three partitions on three nodes. Node 1 owns partition 0 at first. */
class DivergenceTest {
    /** More than the interval between digest commands, and the time that a replica waits for a confirmation. */
    private static final long DETECTION_MILLIS = 7_000;

    /** The first periodic checkpoint is due at a random time, and a restart after it no longer replays the whole log. */
    private static final ClusterSettings NO_PERIODIC_CHECKPOINTS = new ClusterSettings(
            3,
            1,
            Integer.MAX_VALUE,
            RaftOptions.DEFAULTS,
            EngineOptions.DEFAULTS.withCheckpointIntervalNanos(TimeUnit.DAYS.toNanos(365)));

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rebuildsOnlyTheDivergedReplicaWhetherItIsTheOwnerOrAFollower(int nodeId) {
        try (Scenario scenario = new Scenario()) {
            assertThat(scenario.getOwnerId(0)).isEqualTo(1);
            scenario.cluster.getDivergences().injectDivergence(nodeId, 0);
            for (int count = 0; count < 40; count++) {
                scenario.append(scenario.createCharge(5));
                scenario.runForMillis(500);
            }

            assertRebuiltOnce(scenario, 40);
        }
    }

    @Test
    void quarantinesBothReplicasUntilTheThirdDecidesAndKeepsOtherPartitionsServing() {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster.getNode(3).kill();
            scenario.cluster.getDivergences().injectDivergence(1, 0);
            scenario.append(scenario.createCharge(5));
            scenario.runForMillis(DETECTION_MILLIS);

            for (int nodeId = 1; nodeId <= 2; nodeId++) {
                assertThat(getProblem(scenario, nodeId)).contains("quarantined");
                assertThat(scenario.sendOnce(createRead(scenario, 0), nodeId)).isInstanceOf(Refusal.class);
                assertThat(scenario.sendOnce(scenario.createCharge(5), nodeId)).isNotInstanceOf(Appended.class);
                assertThat(scenario.sendOnce(createRead(scenario, 2), nodeId)).isInstanceOf(Aggregates.class);
            }

            scenario.cluster.getNode(3).start();
            scenario.runForMillis(DETECTION_MILLIS);
            assertRebuiltOnce(scenario, 1);
        }
    }

    @Test
    void restartsFollowersWhoseLogsHoldTheDigestsOfADivergedOwner() {
        try (Scenario scenario = new Scenario(NO_PERIODIC_CHECKPOINTS, _ -> {})) {
            scenario.cluster.getDivergences().injectDivergence(1, 0);
            scenario.cluster.getNode(3).kill();
            appendAcrossTwoDigestCommands(scenario);

            List.of(1, 2).forEach(nodeId -> scenario.cluster.getNode(nodeId).kill());
            scenario.cluster.getNodes().forEach(SimulatedNode::start);
            scenario.runForMillis(DETECTION_MILLIS);

            assertThat(scenario.cluster.getEventCounts()).doesNotContainKey("checkpoint_transfers");
            assertServing(scenario, 1);
        }
    }

    @Test
    void letsNoCopyOutvoteAReplicaUntilTheOperatorRestartsIt() {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster.getDivergences().injectDivergence(1, 0);
            scenario.cluster.getNode(3).kill();
            appendAcrossTwoDigestCommands(scenario);
            List<SimulatedNode> disputingNodes = scenario.cluster.getNodes().subList(0, 2);
            disputingNodes.forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);

            // The restart discards the entries that node 3 lacks, so it has to copy a checkpoint.
            disputingNodes.forEach(SimulatedNode::kill);
            scenario.cluster.getNodes().forEach(SimulatedNode::start);
            scenario.runForMillis(DETECTION_MILLIS);
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                assertThat(getProblem(scenario, nodeId)).contains("no third replica has confirmed");
            }

            scenario.cluster.getNode(3).kill();
            scenario.cluster.getNode(3).start();
            scenario.runForMillis(DETECTION_MILLIS);
            assertServing(scenario, 1);
        }
    }

    private static void appendAcrossTwoDigestCommands(Scenario scenario) {
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(2 * DETECTION_MILLIS);
    }

    private static void assertRebuiltOnce(Scenario scenario, long chargeCount) {
        assertThat(scenario.cluster.getEventCounts()).containsEntry("checkpoint_transfers", 1L);
        assertServing(scenario, chargeCount);
    }

    private static void assertServing(Scenario scenario, long chargeCount) {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertThat(getProblem(scenario, nodeId)).isEmpty();
            assertThat(scenario.read(createRead(scenario, 0), nodeId).values()).endsWith(chargeCount, 5 * chargeCount);
        }
    }

    private static String getProblem(Scenario scenario, int nodeId) {
        return scenario.cluster.getNode(nodeId).getReplicaStatuses().stream()
                .filter(replica -> replica.partition() == 0)
                .findFirst()
                .orElseThrow()
                .problem();
    }

    private static ReadAggregates createRead(Scenario scenario, int partition) {
        return new ReadAggregates(false, scenario.findKey(partition), Bounds.LINEARIZABLE);
    }
}
