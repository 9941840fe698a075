package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bind;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.EventLookup;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PromiseScenariosTest {
    @Test
    void approvesNothingAndAnswersNothingStaleWhenAPausedOwnerResumes() {
        try (Scenario scenario = new Scenario()) {
            SimulatedClients clients = scenario.simulation.clients;
            Append charge = scenario.createCharge(100);
            scenario.append(charge);
            Refund queuedRefund = scenario.createRefund(charge);
            scenario.awaitResponse(callback -> clients.executeWrite(new Bind(queuedRefund), callback));
            // Acknowledgements from before the pause reach the old owner only after it has resumed.
            scenario.network.delayLink(2, 1, 1_500 * MILLISECOND);
            scenario.network.delayLink(3, 1, 1_500 * MILLISECOND);
            scenario.runForMillis(30);
            scenario.cluster.getNode(1).setPaused(true);

            assertThat(scenario.refund(scenario.createRefund(charge)).outcome().isApproved())
                    .isTrue();
            List<Response> responses = new ArrayList<>();
            clients.sendAttempt(queuedRefund, 1, 5_000, responses::add);
            clients.sendAttempt(
                    new ReadEvent(charge.id(), charge.card(), Bounds.LINEARIZABLE), 1, 5_000, responses::add);
            scenario.runForMillis(100);
            scenario.cluster.getNode(1).setPaused(false);
            scenario.simulation.waitUntil("the old owner answers", () -> responses.size() == 2);

            assertThat(responses.get(0)).isInstanceOf(Refusal.class);
            assertThat(((EventLookup) responses.get(1)).event().refunded()).isEqualTo(100);
            scenario.network.healNode(1);
            assertThat(scenario.refund(queuedRefund).outcome().reason()).isEqualTo("exceeds_refundable_amount");
        }
    }

    @Test
    void servesOnlyLabelledStaleReadsInAZoneThatIsCutOff() {
        try (Scenario scenario = new Scenario()) {
            Append charge = scenario.createCharge(100);
            scenario.append(charge);
            Refund refund = scenario.createRefund(charge);
            scenario.awaitResponse(callback -> scenario.simulation.clients.executeWrite(new Bind(refund), callback));
            Append refusedCharge = scenario.createCharge(1);
            ReadAggregates boundedRead = new ReadAggregates(false, charge.card(), new Bounds(2_000, List.of()));
            scenario.network.isolateNode(1);

            assertThat(scenario.sendOnce(refund, 1)).isInstanceOf(Refusal.class);
            assertThat(scenario.sendOnce(refusedCharge, 1)).isInstanceOf(Refusal.class);
            assertThat(scenario.sendOnce(new ReadAggregates(false, charge.card(), Bounds.LINEARIZABLE), 1))
                    .isInstanceOf(Refusal.class);
            scenario.append(scenario.createCharge(50));
            Aggregates stale = (Aggregates) scenario.sendOnce(boundedRead, 1);
            assertThat(stale.header().isStale()).isTrue();
            assertThat(stale.values()).endsWith(1L, 100L);
            scenario.runForMillis(2_000);
            assertThat(((Refusal) scenario.sendOnce(boundedRead, 1)).code()).isEqualTo(ErrorCode.NO_QUORUM);

            scenario.network.healNode(1);
            assertThat(scenario.append(refusedCharge).isDuplicate()).isFalse();
            assertThat(scenario.refund(refund).isReplayed()).isFalse();
        }
    }

    @Test
    void refusesATokenReadOnALaggingFollowerAndAnswersItElsewhere() {
        try (Scenario scenario = new Scenario()) {
            scenario.network.delayLink(1, 3, 2_000 * MILLISECOND);
            Append charge = scenario.createCharge(100);
            Bounds bounds = new Bounds(60_000, List.of(scenario.append(charge).position()));
            ReadAggregates read = new ReadAggregates(false, charge.card(), bounds);

            assertThat(((Refusal) scenario.sendOnce(read, 3)).code()).isEqualTo(ErrorCode.POSITION_NOT_REACHED);
            assertThat(((Aggregates) scenario.sendOnce(read, 2)).values()).endsWith(1L, 100L);
            assertThat(scenario.read(read, 3).values()).endsWith(1L, 100L);
            scenario.network.healNode(3);
        }
    }

    @Test
    void keepsMerchantTotalsExactWhenSourceAndDestinationOwnersAreKilledInMidDelivery() {
        try (Scenario scenario = new Scenario()) {
            int chargeCount = 0;
            for (int round = 0; round < 12; round++) {
                for (int index = 0; index < 10; index++, chargeCount++) {
                    scenario.simulation.clients.executeWrite(scenario.createCharge(7), _ -> {});
                    scenario.runForMillis(1);
                }
                SimulatedNode killedNode = scenario.cluster.findOwner(round % 2);
                killedNode.kill();
                scenario.runForMillis(50);
                killedNode.start();
                scenario.simulation.waitUntil("all charges are acknowledged", scenario.simulation.clients::isIdle);
            }
            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            for (int nodeId = 1; nodeId <= scenario.cluster.getNodes().size(); nodeId++) {
                assertThat(scenario.read(read, nodeId).values()).endsWith((long) chargeCount, 7L * chargeCount);
            }
        }
    }

    @Test
    void deliversDeltasThroughTheThirdZoneWhenTheLinkBetweenTwoOwnersIsCut() {
        try (Scenario scenario = new Scenario()) {
            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            scenario.network.cutLink(1, 2);
            scenario.network.cutLink(2, 1);
            for (long count = 1; count <= 5; count++) {
                scenario.sendOnce(scenario.createCharge(5), 1);
                scenario.runForMillis(1_000);
                assertThat(scenario.read(read, 3).values()).endsWith(count, 5 * count);
            }
            assertThat(List.of(scenario.getOwnerId(0), scenario.getOwnerId(1))).containsExactly(1, 2);
            scenario.network.healNode(1);
        }
    }

    @Test
    void authorizesWhileTheMerchantPartitionRefusesDeltas() {
        try (Scenario scenario = new Scenario()) {
            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            // With a second full disk, the owner, node 2, does not hand over.
            scenario.cluster.getNodes().subList(1, 3).forEach(node -> node.setFullDisk(true));
            for (long count = 1; count <= 20; count++) {
                assertThat(((Appended) scenario.sendOnce(scenario.createCharge(5), 1)).values())
                        .endsWith(count, 5 * count);
            }
            assertThat(scenario.sendOnce(read, 3)).isInstanceOf(Refusal.class);
            assertThat(List.of(scenario.getOwnerId(0), scenario.getOwnerId(1))).containsExactly(1, 2);

            scenario.cluster.getNodes().subList(1, 3).forEach(node -> node.setFullDisk(false));
            assertThat(scenario.read(read, 3).values()).endsWith(20L, 100L);
        }
    }

    @Test
    void authorizesAndCountsWhileOnlyTheMerchantOwnersDiskIsFull() {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster.findOwner(1).setFullDisk(true);
            for (long count = 1; count <= 20; count++) {
                assertThat(((Appended) scenario.sendOnce(scenario.createCharge(5), 1)).values())
                        .endsWith(count, 5 * count);
            }
            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE);
            assertThat(scenario.read(read, 3).values()).endsWith(20L, 100L);
        }
    }

    @Test
    void acceptsWritesAtAnotherNodeWhileTheOwnersDiskIsFull() {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster.findOwner(0).setFullDisk(true);
            scenario.runForMillis(500);
            assertThat(scenario.getOwnerId(0)).isNotEqualTo(1);
            assertThat(scenario.sendOnce(scenario.createCharge(5), scenario.getOwnerId(0)))
                    .isInstanceOf(Appended.class);
        }
    }

    @Test
    void refusesWritesAfterTwoLostDisksUntilTheOperatorAcceptsDataLoss() {
        try (Scenario scenario = new Scenario()) {
            scenario.append(scenario.createCharge(100));
            scenario.runForMillis(50);
            for (SimulatedNode node : scenario.cluster.getNodes().subList(0, 2)) {
                node.cutPower();
                node.getDisk().wipe();
                node.start();
            }
            scenario.runForMillis(3_000);
            Append charge = scenario.createCharge(20);
            for (int nodeId = 1; nodeId <= scenario.cluster.getNodes().size(); nodeId++) {
                assertThat(scenario.sendOnce(charge, nodeId)).isInstanceOf(Refusal.class);
            }

            for (int partition = 0; partition < ClusterSettings.DEFAULTS.partitionCount(); partition++) {
                scenario.sendOnce(new Operation.AcceptDataLoss(scenario.findKey(partition)), 1);
            }
            assertThat(scenario.append(charge).values()).endsWith(2L, 120L);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {86_400_000, -86_400_000})
    void givesTheSameAnswersWhenTheClockOfTheOwnerIsADayOff(long offsetMillis) {
        try (Scenario scenario = new Scenario(cluster -> cluster.getNode(1).setClockOffsetMillis(offsetMillis))) {
            scenario.append(scenario.createCharge(100));
            Appended answer = scenario.append(scenario.createCharge(20));

            assertThat(scenario.getOwnerId(0)).isEqualTo(1);
            assertThat(answer.values()).containsExactly(2L, 120L, 2L, 120L);
            assertThat(Scheduler.toWallMillis(scenario.simulation.scheduler.getNowNanos()) - answer.asOf())
                    .isBetween(0L, 20L);
            scenario.runForMillis(SimulatedCluster.SHORT_WINDOW_MILLIS + 20);
            for (int nodeId = 1; nodeId <= scenario.cluster.getNodes().size(); nodeId++) {
                ReadAggregates read = new ReadAggregates(false, scenario.findKey(0), Bounds.LINEARIZABLE);
                assertThat(scenario.read(read, nodeId).values()).containsExactly(0L, 0L, 2L, 120L);
            }
        }
    }
}
