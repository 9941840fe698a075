package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bind;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 3 hold every partition at first. Nodes 4 to 6 are spares in the same three zones. */
class MoveScenariosTest {
    @Test
    void movesEveryReplicaAwayAndBackWithoutAnUnknownOutcome() {
        try (Scenario scenario = createScenario()) {
            for (int firstNodeId : new int[] {4, 1}) {
                for (int index = 0; index < 9; index++) {
                    scenario.cluster.getMetadata().moveReplica(index / 3, firstNodeId + index % 3);
                }
                while (!scenario.cluster.getMetadata().isSettled()) {
                    scenario.append(scenario.createCharge(1));
                }
                assertThat(scenario.getOwnerId(0)).isEqualTo(firstNodeId);
            }
            assertThat(scenario.simulation.clients.getHistory().getExchanges())
                    .noneMatch(exchange -> exchange.response() instanceof Refusal refusal
                            && refusal.code() == ErrorCode.OUTCOME_UNKNOWN);
        }
    }

    @Test
    void replacesADeadOwnerWithTheTwoRemainingVoters() {
        try (Scenario scenario = createScenario()) {
            Append charge = scenario.createCharge(100);
            scenario.append(charge);
            scenario.cluster.getNode(1).setDestroyed(true);
            for (int partition = 0; partition < 3; partition++) {
                scenario.cluster.getMetadata().moveReplica(partition, 4);
            }
            scenario.simulation.waitUntil("the node is replaced", () -> !scenario.cluster.hasDestroyedHolder());
            scenario.cluster.getMetadata().removeNode(1);

            scenario.cluster.getNode(2).kill();
            assertThat(scenario.refund(scenario.createRefund(charge)).outcome().isApproved())
                    .isTrue();
            scenario.cluster.getNode(2).start();
        }
    }

    @Test
    void verifiesARestartThroughAVoterThatHasMissedItsPromotion() {
        try (Scenario scenario = createScenario()) {
            scenario.cluster.getMetadata().moveReplica(0, 6);
            runAtJointConfiguration(scenario, scenario.cluster.getNode(6)::kill);
            scenario.simulation.waitUntil(
                    "node 3 has deleted its replica",
                    () -> scenario.cluster.getNode(3).getReplicaStatuses().stream()
                            .noneMatch(replica -> replica.partition() == 0));
            scenario.network.isolateNode(6);
            List.of(1, 2).forEach(nodeId -> scenario.cluster.getNode(nodeId).kill());
            List.of(2, 6).forEach(nodeId -> scenario.cluster.getNode(nodeId).start());
            scenario.runForMillis(1_000);
            assertThat(scenario.cluster.getNode(6).getReplicaStatuses())
                    .singleElement()
                    .matches(replica -> replica.role().equals("learner"));
            scenario.network.healNode(6);

            assertThat(scenario.append(scenario.createCharge(100)).values()).contains(100L);
            scenario.cluster.getNode(1).start();
        }
    }

    @Test
    void copiesTheCheckpointFromTheReplicaInTheSameZone() {
        try (Scenario scenario = createScenario()) {
            scenario.append(scenario.createCharge(100));
            scenario.runForMillis(300);
            scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(100);
            // The owner restarts without the entries before its checkpoint.
            scenario.cluster.getNodes().forEach(SimulatedNode::kill);
            scenario.cluster.getNodes().forEach(SimulatedNode::start);
            scenario.cluster.getMetadata().moveReplica(0, 5);
            awaitMoves(scenario);

            assertThat(scenario.cluster.getEventCounts())
                    .containsEntry("checkpoint_transfers", 1L)
                    .containsEntry("same_zone_transfers", 1L);
        }
    }

    @Test
    void approvesOneRefundWhenTheOldOwnerIsPausedThroughTheMove() {
        try (Scenario scenario = createScenario()) {
            SimulatedClients clients = scenario.simulation.clients;
            Append charge = scenario.createCharge(100);
            scenario.append(charge);
            Refund queuedRefund = scenario.createRefund(charge);
            scenario.awaitResponse(callback -> clients.executeWrite(new Bind(queuedRefund), callback));
            scenario.cluster.getMetadata().moveReplica(0, 4);
            runAtJointConfiguration(scenario, () -> scenario.cluster.getNode(1).setPaused(true));
            scenario.network.isolateNode(1);
            List<Response> responses = new ArrayList<>();
            clients.sendAttempt(queuedRefund, 1, 5_000, responses::add);

            assertThat(scenario.refund(scenario.createRefund(charge)).outcome().isApproved())
                    .isTrue();
            scenario.simulation.waitUntil(
                    "the move is complete", () -> !scenario.cluster.getLayout().isMoving(0));
            clients.sendAttempt(
                    new ReadEvent(charge.id(), charge.card(), Bounds.LINEARIZABLE), 1, 5_000, responses::add);
            scenario.runForMillis(5);
            scenario.cluster.getNode(1).setPaused(false);
            scenario.simulation.waitUntil("the old owner answers", () -> responses.size() == 2);

            assertThat(responses)
                    .allMatch(response -> response instanceof Refusal refusal
                            && refusal.code().isRetryable());
            scenario.network.healNode(1);
            assertThat(scenario.refund(queuedRefund).outcome().reason()).isEqualTo("exceeds_refundable_amount");
        }
    }

    @Test
    void acknowledgesNothingInACutZoneThatHoldsTheOldAndTheNewReplica() {
        try (Scenario scenario = createScenario()) {
            Append charge = scenario.createCharge(100);
            scenario.cluster.getMetadata().moveReplica(0, 4);
            runAtJointConfiguration(
                    scenario, () -> scenario.network.splitNodes(id -> SimulatedCluster.getZoneIndex(id) == 0));

            ReadAggregates read = new ReadAggregates(false, charge.card(), Bounds.LINEARIZABLE);
            assertThat(scenario.sendOnce(read, 4)).isInstanceOf(Refusal.class);
            assertThat(scenario.sendOnce(charge, 1)).isInstanceOf(Refusal.class);
            scenario.append(scenario.createCharge(1));
            scenario.network.healAllNodes();
        }
    }

    @Test
    void provesNoReadOfALearnerThroughADeposedOwner() {
        try (Scenario scenario = createScenario()) {
            // The move waits for node 5, so node 4 stays a learner.
            scenario.cluster.getNode(5).kill();
            scenario.cluster.getMetadata().moveReplica(0, 4);
            scenario.cluster.getMetadata().moveReplica(0, 5);
            Append charge = scenario.createCharge(100);
            ReadAggregates read = new ReadAggregates(false, charge.card(), Bounds.LINEARIZABLE);
            scenario.read(read, 4);
            scenario.network.splitNodes(id -> SimulatedCluster.getZoneIndex(id) == 0);
            List.of(1, 4).forEach(nodeId -> scenario.cluster.getNode(nodeId).setPaused(true));
            scenario.append(charge);
            List.of(1, 4).forEach(nodeId -> scenario.cluster.getNode(nodeId).setPaused(false));

            assertThat(scenario.sendOnce(read, 4)).isInstanceOf(Refusal.class);
            scenario.network.healAllNodes();
            scenario.cluster.getNode(5).start();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void completesTheMoveAfterADiskIsLostInTheJointConfiguration(int nodeId) {
        try (Scenario scenario = createScenario()) {
            Append charge = scenario.createCharge(100);
            scenario.append(charge);
            SimulatedNode node = scenario.cluster.getNode(nodeId);
            scenario.cluster.getMetadata().moveReplica(0, 4);
            runAtJointConfiguration(scenario, node::cutPower);
            node.getDisk().wipe();
            node.start();
            awaitMoves(scenario);

            assertThat(scenario.read(new ReadAggregates(false, charge.card(), Bounds.LINEARIZABLE), 4)
                            .values())
                    .contains(100L);
        }
    }

    @Test
    void doesNotLetAnOwnerWithAnOldMapRepeatACancelledMove() {
        try (Scenario scenario = createScenario()) {
            scenario.network.isolateNode(6);
            scenario.cluster.getMetadata().moveReplica(0, 6);
            scenario.runForMillis(200);
            List.of(2, 3, 6).forEach(nodeId -> scenario.cluster.getMetadata().setReachable(nodeId, nodeId == 3));
            scenario.cluster.getMetadata().moveReplica(0, 3);
            scenario.simulation.waitUntil(
                    "the move is cancelled", () -> !scenario.cluster.getLayout().isMoving(0));
            scenario.runForMillis(50);

            scenario.network.healNode(6);
            scenario.cluster.getNode(1).kill();
            scenario.runForMillis(1_000);
            assertThat(scenario.getOwnerId(0)).isEqualTo(2);
            assertThat(scenario.cluster.getNode(6).getReplicaStatuses())
                    .extracting(ShardStatus.Replica::role)
                    .containsExactly("learner");
            assertThat(scenario.cluster.getLayout().getReplicas(0))
                    .extracting(NodeAddress::id)
                    .containsExactly(1, 2, 3);
            scenario.cluster.getNode(1).start();
            List.of(2, 6).forEach(nodeId -> scenario.cluster.getMetadata().setReachable(nodeId, true));
        }
    }

    @Test
    void keepsServingFromTheOldReplicaWhileTheMetadataGroupIsDown() {
        try (Scenario scenario = createScenario()) {
            scenario.cluster.getMetadata().moveReplica(1, 6);
            runAtJointConfiguration(scenario, () -> setMetadataReachable(scenario, false));
            scenario.runForMillis(500);
            Append charge = scenario.createCharge(100);
            scenario.append(charge);

            for (int nodeId : new int[] {3, 6}) {
                assertThat(scenario.sendOnce(new ReadAggregates(true, charge.merchant(), Bounds.LINEARIZABLE), nodeId))
                        .isInstanceOfSatisfying(
                                Aggregates.class,
                                answer -> assertThat(answer.values()).contains(100L));
            }
            setMetadataReachable(scenario, true);
        }
    }

    static Scenario createScenario() {
        return new Scenario(ClusterSettings.DEFAULTS.withNodeCounts(3, 6), _ -> {});
    }

    private static void setMetadataReachable(Scenario scenario, boolean isReachable) {
        scenario.cluster
                .getNodes()
                .forEach(node -> scenario.cluster.getMetadata().setReachable(node.getId(), isReachable));
    }

    /** Runs {@code action} just after the owner has sent the first configuration of a move. */
    private static void runAtJointConfiguration(Scenario scenario, Runnable action) {
        AtomicInteger configurationCount = new AtomicInteger();
        scenario.simulation.clients.setConfigurationListener(_ -> {
            if (configurationCount.getAndIncrement() == 0) {
                scenario.simulation.scheduler.schedule(0, action);
            }
        });
        scenario.simulation.waitUntil("the owner appends a configuration", () -> configurationCount.get() > 0);
    }

    private static void awaitMoves(Scenario scenario) {
        scenario.simulation.waitUntil("every move is complete", scenario.cluster.getMetadata()::isSettled);
    }
}
