package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scenarios have three partitions on three nodes. Node 1 owns partition 0 at first. */
@ParameterizedClass(name = "featureLevel={0}")
@ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
class DivergenceTest {
    /** More than the interval between digest commands, and the time that a replica waits for a confirmation. */
    private static final long DETECTION_MILLIS = 7_000;

    private final int featureLevel;

    DivergenceTest(int featureLevel) {
        this.featureLevel = featureLevel;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rebuildsOnlyTheDivergedReplicaWhetherItIsTheOwnerOrAFollower(int nodeId) {
        try (Scenario scenario = Scenario.startAtFeatureLevel(featureLevel)) {
            assertThat(scenario.getOwnerId(0)).isEqualTo(1);
            scenario.cluster.getDivergences().injectDivergence(nodeId, 0);
            for (int count = 0; count < 40; count++) {
                scenario.append(scenario.createCharge(5));
                scenario.runForMillis(500);
            }

            assertRebuiltOnce(scenario, 40);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rebuildsAReplicaWhoseWindowTablesAloneAreWrong(int nodeId) {
        try (Scenario scenario = Scenario.startAtFeatureLevel(featureLevel)) {
            scenario.append(scenario.createCharge(5));
            scenario.runForMillis(100);
            scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);
            scenario.cluster.getDivergences().repeatWindowInputs(scenario.cluster.getNode(nodeId), 0);

            scenario.runForMillis(DETECTION_MILLIS);

            assertRebuiltOnce(scenario, 1);
        }
    }

    @Test
    void quarantinesAReplicaWithADamagedWindowPageBeforeAnyComparison() {
        try (Scenario scenario = Scenario.startAtFeatureLevel(featureLevel)) {
            scenario.append(scenario.createCharge(5));

            scenario.cluster.getDivergences().injectPageDamage(2, 0);
            scenario.runForMillis(100);

            assertThat(getProblem(scenario, 2)).contains("a window total in its memory is damaged");
            assertThat(scenario.sendOnce(createRead(scenario, 0), 2)).isInstanceOf(Refusal.class);
            scenario.runForMillis(2 * DETECTION_MILLIS);
            assertRebuiltOnce(scenario, 1);
        }
    }

    @Test
    void quarantinesBothReplicasUntilTheThirdDecidesAndKeepsOtherPartitionsServing() {
        try (Scenario scenario = Scenario.startAtFeatureLevel(featureLevel)) {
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

    /** A quarantine that outlasts the checkpoint interval makes node 3 copy only the two other partitions. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 2"})
    void restartsFollowersWhoseLogsHoldTheDigestsOfADivergedOwner(int intervalCount, long expectedTransferCount) {
        try (Scenario scenario = Scenario.startAtFeatureLevel(featureLevel)) {
            // The next periodic checkpoint is then due after the detection.
            scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);
            scenario.cluster.getDivergences().injectDivergence(1, 0);
            scenario.cluster.getNode(3).kill();
            appendAcrossTwoDigestCommands(scenario);
            scenario.runForMillis(
                    intervalCount * TimeUnit.NANOSECONDS.toMillis(EngineOptions.DEFAULTS.checkpointIntervalNanos()));

            List.of(1, 2).forEach(nodeId -> scenario.cluster.getNode(nodeId).kill());
            scenario.cluster.getNodes().forEach(SimulatedNode::start);
            scenario.runForMillis(DETECTION_MILLIS);

            assertThat(scenario.cluster.getEventCounts().getOrDefault("checkpoint_transfers", 0L))
                    .isEqualTo(expectedTransferCount);
            assertServing(scenario, 1);
        }
    }

    @Test
    void letsNoCopyOutvoteAReplicaUntilTheOperatorAcceptsIt() {
        try (Scenario scenario = Scenario.startAtFeatureLevel(featureLevel)) {
            storeDisputeInCheckpoints(scenario);
            // The restart discards the entries that node 3 lacks, so it has to copy a checkpoint.
            restartNodes(scenario, 1, 2, 3);
            assertDisputed(scenario, 1, 2, 3);

            restartNodes(scenario, 3);
            assertDisputed(scenario, 1, 2, 3);

            scenario.cluster.getNode(3).kill();
            scenario.cluster.getNode(3).deleteCopiedFlag(0);
            restartNodes(scenario, 3);
            assertServing(scenario, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsARestartedReplicaAndItsCopyQuarantinedWhileTheOtherIsDown(int nodeId) {
        try (Scenario scenario = Scenario.startAtFeatureLevel(featureLevel)) {
            storeDisputeInCheckpoints(scenario);
            scenario.cluster.getNode(3 - nodeId).kill();

            restartNodes(scenario, nodeId, 3);
            assertDisputed(scenario, nodeId, 3);

            scenario.cluster.getNode(3).kill();
            scenario.cluster.getNode(3).deleteCopiedFlag(0);
            restartNodes(scenario, 3 - nodeId, 3);
            assertServing(scenario, 1);
        }
    }

    /** Node 3 agrees on a sample from before its copy, and has the wrong windows of its source. */
    @Test
    void letsNoCopyOutvoteAReplicaBeforeItsWindowsHaveBeenCompared() {
        Scenario scenario = Scenario.startAtFeatureLevel(featureLevel);
        try (var _ = scenario.simulation) {
            restartNodesWithEmptyNode3(scenario);
            // This is less than the time until the next digest command.
            scenario.runForMillis(3_000);
            assertServing(scenario, 1);

            List.of(1, 3)
                    .forEach(nodeId ->
                            scenario.cluster.getDivergences().repeatWindowInputs(scenario.cluster.getNode(nodeId), 0));
            scenario.sendOnce(scenario.createCharge(5), 1);
            scenario.runForMillis(DETECTION_MILLIS);

            assertDisputed(scenario, 1, 2, 3);
        }
    }

    /** Only node 2 has a key, so neither the owner nor its copy can name it. The key is in no sliding window. */
    @Test
    void confirmsNoCopyThatLacksAKeyOfAFollower() {
        Scenario scenario = Scenario.startAtFeatureLevel(featureLevel);
        try (var _ = scenario.simulation) {
            String merchant = scenario.findKey(1);
            long now = scenario.append(scenario.simulation.workload.createCharge(merchant, merchant, 5))
                    .asOf();
            Append charge = scenario.simulation.workload.createCharge(scenario.findKey(2), merchant, 5);
            scenario.append(
                    new Append(charge.id(), charge.card(), merchant, 5, now - SimulatedCluster.LONG_WINDOW_MILLIS));
            restartNodesWithEmptyNode3(scenario);

            scenario.cluster.getDivergences().copyWindowInputs(scenario.cluster.getNode(2), 2, 0);
            scenario.runForMillis(3_000);
            assertThat(scenario.getOwnerId(0)).isEqualTo(1);
            scenario.append(scenario.createCharge(5));
            scenario.runForMillis(DETECTION_MILLIS);

            assertDisputed(scenario, 1, 2, 3);
        }
    }

    /** Node 6 replaces node 3, a copy of node 1. As a learner it agrees with those two, while node 2 is down. */
    @Test
    void letsNoFormerLearnerOutvoteAReplicaThatHasNeverConfirmedItsCopy() {
        Scenario scenario = new Scenario(
                ClusterSettings.DEFAULTS.withNodeCounts(3, 6),
                cluster -> cluster.getFeatureActivation().holdAtLevel(featureLevel));
        try (var _ = scenario.simulation) {
            appendAcrossTwoDigestCommands(scenario);
            scenario.cluster.listHolders(0).forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);
            scenario.cluster.listHolders(0).forEach(SimulatedNode::kill);
            scenario.cluster.getNode(3).getDisk().wipe();
            scenario.cluster.listHolders(0).forEach(SimulatedNode::start);
            scenario.runForMillis(3_000);
            scenario.cluster.getNode(2).kill();

            // Node 6 stays a learner while node 3 does not know of the move, and then while the owner does not hear it.
            scenario.cluster.getMetadata().setReachable(3, false);
            scenario.cluster.getMetadata().moveReplica(0, 6);
            scenario.runForMillis(1_000);
            scenario.network.cutLink(6, 1);
            scenario.runForMillis(1_000);
            scenario.cluster.getMetadata().setReachable(3, true);
            List.of(1, 3, 6).forEach(nodeId -> scenario.cluster.getDivergences().injectRecordDivergence(nodeId, 0));
            appendAcrossTwoDigestCommands(scenario);
            appendAcrossTwoDigestCommands(scenario);
            assertThat(scenario.cluster.getNode(6).getReplicaStatuses())
                    .singleElement()
                    .matches(replica -> replica.role().equals("learner"));
            scenario.network.healLink(6, 1);
            scenario.simulation.waitUntil(
                    "the move is complete",
                    () -> scenario.cluster.getMetadata().listMovingPartitions().isEmpty());

            restartNodes(scenario, 2);
            assertDisputed(scenario, 1, 2, 6);
        }
    }

    @Test
    void countsACopyAsIndependentOnceItsWindowsHaveBeenCompared() {
        try (Scenario scenario = Scenario.startAtFeatureLevel(featureLevel)) {
            for (int nodeId : List.of(3, 2)) {
                scenario.cluster.getDivergences().injectDivergence(nodeId, 0);
                for (int count = 0; count < 3; count++) {
                    scenario.append(scenario.createCharge(5));
                    scenario.runForMillis(DETECTION_MILLIS);
                }
            }

            assertThat(scenario.cluster.getEventCounts()).containsEntry("checkpoint_transfers", 2L);
            assertServing(scenario, 6);
        }
    }

    private static void restartNodesWithEmptyNode3(Scenario scenario) {
        appendAcrossTwoDigestCommands(scenario);
        scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
        scenario.runForMillis(500);
        scenario.cluster.getNodes().forEach(SimulatedNode::kill);
        scenario.cluster.getNode(3).getDisk().wipe();
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
    }

    /** Leaves node 3 down, and nodes 1 and 2 quarantined, each with a checkpoint from after the divergence. */
    private static void storeDisputeInCheckpoints(Scenario scenario) {
        scenario.cluster.getDivergences().injectDivergence(1, 0);
        scenario.cluster.getNode(3).kill();
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(100);
        scenario.cluster.getNodes().subList(0, 2).forEach(SimulatedNode::requestCheckpoints);
        scenario.runForMillis(DETECTION_MILLIS);
    }

    private static void restartNodes(Scenario scenario, Integer... nodeIds) {
        List<SimulatedNode> nodes =
                Stream.of(nodeIds).map(scenario.cluster::getNode).toList();
        nodes.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::kill);
        nodes.forEach(SimulatedNode::start);
        scenario.runForMillis(DETECTION_MILLIS);
    }

    private static void assertDisputed(Scenario scenario, int... nodeIds) {
        for (int nodeId : nodeIds) {
            assertThat(getProblem(scenario, nodeId)).contains("no third replica has confirmed");
            assertThat(scenario.sendOnce(createRead(scenario, 0), nodeId)).isInstanceOf(Refusal.class);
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
