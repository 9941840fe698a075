package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 2 lose their disks while node 3 is behind, so partitions move backwards by different amounts. */
@ParameterizedClass(name = "featureLevel={0}")
@ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
class AcceptedDataLossTest {
    private static final int PARTITION_COUNT = ClusterSettings.DEFAULTS.partitionCount();
    private static final int LAGGING_NODE_ID = 3;
    private static final int LONG_COUNT_INDEX = 2;

    private final Scenario scenario;
    private final SimulatedCluster cluster;

    AcceptedDataLossTest(int featureLevel) {
        scenario = Scenario.startAtFeatureLevel(featureLevel);
        cluster = scenario.cluster;
    }

    /** The history is not audited, since it contains lost writes. */
    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void countsNewEventsAfterTheSourceLostDeliveredDeltas() {
        Position keptPosition = appendCharges(0, 1, 2);
        scenario.network.cutLink(1, LAGGING_NODE_ID);
        Position lostPosition = appendCharges(0, 1, 5);
        scenario.runForMillis(300);
        loseDisks();
        acceptDataLoss(1);

        assertThat(isIncomplete(true, 1)).isTrue();
        assertThat(readCount(false, 0, new Bounds(0, List.of(keptPosition)), 1)).isEqualTo(2);
        assertThat(readCount(true, 1, Bounds.LINEARIZABLE, 1)).isEqualTo(7);
        assertThat(readCount(true, 1, new Bounds(0, List.of(keptPosition)), 1)).isEqualTo(7);
        assertTokenIsRefused(lostPosition);
        assertNewEventsCountOnce();

        restartFromCheckpoints();
        assertTokenIsRefused(lostPosition);
        assertThat(readCount(false, 0, new Bounds(0, List.of(keptPosition)), 1)).isEqualTo(2 + PARTITION_COUNT);
        assertThat(isIncomplete(true, 1)).isTrue();
        assertThat(isIncomplete(true, 2)).isFalse();
        assertThat(isIncomplete(false, 1)).isFalse();
    }

    @Test
    void acceptsAKeptTokenOnASecondaryKeyOnceTheUpgradeIsFinalized() {
        Position keptPosition = appendCharges(0, 1, 2);
        scenario.network.cutLink(1, LAGGING_NODE_ID);
        Position lostPosition = appendCharges(0, 2, 5);
        loseDisks();
        acceptDataLoss(1);
        assertTokenIsRefused(lostPosition);
        scenario.runForMillis(10_000);

        cluster.getFeatureActivation().activateHighestLevel();
        scenario.runForMillis(300);
        for (SimulatedNode node : cluster.getNodes()) {
            assertThat(readCount(true, 1, new Bounds(0, List.of(keptPosition)), node.getId()))
                    .isEqualTo(2);
        }
        assertTokenIsRefused(lostPosition);
    }

    /** No replica remembers the timeline of the first recovery, so the second has the same number. */
    @Test
    void refusesATokenOfAForgottenTimelineAfterEveryDiskIsRolledBackAgain() {
        cluster.getNodes().forEach(node -> node.getDisk().takeBackup());
        List<Position> lostPositions = new ArrayList<>();
        List<Response> responses = new ArrayList<>();
        for (int lossIndex = 0; lossIndex < 4; lossIndex++) {
            cluster.getNodes().forEach(SimulatedNode::cutPower);
            cluster.getNode(LAGGING_NODE_ID).getDisk().restoreBackup();
            loseDisks();
            cluster.getNode(LAGGING_NODE_ID).start();
            scenario.runForMillis(300);
            acceptDataLoss(1);
            scenario.runForMillis(300);
            acceptDataLoss(LAGGING_NODE_ID);
            Position position = appendCharges(0, 1, 1);
            appendCharges(0, 1, 30);
            for (Position lost : lostPositions) {
                responses.add(sendRead(false, 0, new Bounds(0, List.of(lost)), 1));
                responses.add(sendRead(true, 1, new Bounds(0, List.of(lost)), 1));
            }
            lostPositions.add(position);
        }
        assertThat(responses).hasOnlyElementsOfType(Refusal.class);
    }

    @Test
    void servesAfterTheDestinationLostTrimmedDeltas() {
        appendCharges(0, 1, 2);
        scenario.runForMillis(50);
        scenario.network.cutLink(2, LAGGING_NODE_ID);
        appendCharges(0, 1, 5);
        scenario.runForMillis(300);
        loseDisks();
        acceptDataLoss(1);

        assertThat(readCount(false, 0, Bounds.LINEARIZABLE, 1)).isEqualTo(7);
        assertThat(readCount(true, 1, Bounds.LINEARIZABLE, 1)).isEqualTo(2);
        assertThat(isIncomplete(true, 1)).isTrue();
        assertNewEventsCountOnce();
    }

    @Test
    void deliversSurvivingDeltasThatWereUndeliveredAtTheLoss() {
        cluster.getNodes().forEach(node -> node.setFullDisk(node.getId() != 1));
        appendCharges(0, 1, 5);
        scenario.runForMillis(50);
        loseDisks();
        acceptDataLoss(1);
        appendCharges(0, 1, 3);
        cluster.getNodes().forEach(node -> node.setFullDisk(false));

        assertThat(readCount(true, 1, Bounds.LINEARIZABLE, 1)).isEqualTo(8);
        assertThat(isIncomplete(true, 1)).isFalse();
    }

    /** The survivor cannot tell its uncommitted entries from acknowledged ones, so it keeps them all. */
    @Test
    void keepsTheSurvivorsUncommittedAttemptOfAWriteThatWasAcknowledgedInALaterEpoch() {
        int partition = LAGGING_NODE_ID - 1;
        Position committedPosition = appendCharges(partition, 1, 2);
        assertThat(scenario.getOwnerId(partition)).isEqualTo(LAGGING_NODE_ID);
        for (int peerId : List.of(1, 2)) {
            scenario.network.cutLink(peerId, LAGGING_NODE_ID);
            scenario.network.cutLink(LAGGING_NODE_ID, peerId);
        }
        Append resentCharge = createCharge(partition, 1);
        assertThat(scenario.sendOnce(resentCharge, LAGGING_NODE_ID)).isNotInstanceOf(Appended.class);
        scenario.runForMillis(300);
        int ownerId = scenario.getOwnerId(partition);
        Position lostPosition = ((Appended) scenario.sendOnce(createCharge(partition, 1), ownerId)).position();
        Appended acknowledgement = (Appended) scenario.sendOnce(resentCharge, ownerId);
        assertThat(acknowledgement.isDuplicate()).isFalse();
        Position acknowledgedPosition = acknowledgement.position();
        assertThat(acknowledgedPosition.offset()).isGreaterThan(lostPosition.offset());
        loseDisks();
        acceptDataLoss(1);

        Appended retry = scenario.append(resentCharge);
        assertThat(retry.isDuplicate()).isTrue();
        assertThat(retry.original().epoch())
                .isEqualTo(committedPosition.epoch())
                .isLessThan(acknowledgedPosition.epoch());
        assertThat(retry.original().offset()).isGreaterThan(committedPosition.offset());
        assertThat(readCount(false, partition, Bounds.LINEARIZABLE, 1)).isEqualTo(3);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("velocity.dataLossSeeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void countsNewEventsOnceAfterRepeatedLossesUnderTraffic(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int lossIndex = 0; lossIndex < 2; lossIndex++) {
            int cutStep = random.nextInt(30);
            for (int step = 0; step < 30; step++) {
                if (step == cutStep) {
                    scenario.network.cutLink(1 + random.nextInt(2), LAGGING_NODE_ID);
                } else if (random.nextInt(15) == 0) {
                    cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
                }
                int source = random.nextInt(PARTITION_COUNT);
                Append charge = createCharge(source, random.nextInt(PARTITION_COUNT));
                scenario.simulation.clients.sendAttempt(charge, scenario.getOwnerId(source), 100, _ -> {});
                scenario.runForMillis(random.nextInt(random.nextBoolean() ? 3 : 40));
            }
            loseDisks();
            if (random.nextBoolean()) {
                cluster.getNode(LAGGING_NODE_ID).kill();
                cluster.getNode(LAGGING_NODE_ID).start();
            }
            acceptDataLoss(1 + random.nextInt(2));
            assertTotalsAreExactOrIncomplete();
            assertNewEventsCountOnce();
        }
    }

    /** Every charge has one of these cards and one of these merchants. */
    private void assertTotalsAreExactOrIncomplete() {
        scenario.simulation.waitUntil("every node serves", cluster::isServing);
        long difference = 0;
        boolean hasIncompleteTotal = false;
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            difference += readCount(false, partition, Bounds.LINEARIZABLE, 1)
                    - readCount(true, partition, Bounds.LINEARIZABLE, 1);
            hasIncompleteTotal |= isIncomplete(true, partition);
        }
        assertThat(hasIncompleteTotal || difference == 0)
                .as("difference=%s", difference)
                .isTrue();
    }

    private void assertTokenIsRefused(Position position) {
        scenario.simulation.waitUntil("every node serves", cluster::isServing);
        for (SimulatedNode node : cluster.getNodes()) {
            for (int maxStalenessMillis : List.of(0, 60_000)) {
                Bounds bounds = new Bounds(maxStalenessMillis, List.of(position));
                assertThat(List.of(sendRead(false, 0, bounds, node.getId()), sendRead(true, 1, bounds, node.getId())))
                        .allMatch(response ->
                                response instanceof Refusal refusal && refusal.code() == ErrorCode.INVALID_TOKEN);
            }
        }
    }

    private void restartFromCheckpoints() {
        cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
        scenario.runForMillis(300);
        cluster.getNodes().forEach(SimulatedNode::kill);
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    private Response sendRead(boolean isMerchant, int partition, Bounds bounds, int nodeId) {
        return scenario.sendOnce(new ReadAggregates(isMerchant, scenario.findKey(partition), bounds), nodeId);
    }

    private boolean isIncomplete(boolean isMerchant, int partition) {
        return scenario.read(new ReadAggregates(isMerchant, scenario.findKey(partition), Bounds.LINEARIZABLE), 1)
                .aggregates()
                .isTimeUncertain();
    }

    private void loseDisks() {
        List<SimulatedNode> lostNodes = cluster.getNodes().subList(0, 2);
        for (SimulatedNode node : lostNodes) {
            node.cutPower();
            node.getDisk().wipe();
        }
        scenario.network.healNode(LAGGING_NODE_ID);
        lostNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(300);
    }

    private void acceptDataLoss(int nodeId) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            scenario.sendOnce(new AcceptDataLoss(scenario.findKey(partition)), nodeId);
        }
    }

    private void assertNewEventsCountOnce() {
        scenario.simulation.waitUntil("every node serves", cluster::isServing);
        for (int destination = 0; destination < PARTITION_COUNT; destination++) {
            long expectedCount = readCount(true, destination, Bounds.LINEARIZABLE, LAGGING_NODE_ID);
            for (int source = 0; source < PARTITION_COUNT; source++) {
                Bounds tokenBounds = new Bounds(60_000, List.of(appendCharges(source, destination, 1)));
                expectedCount++;
                assertThat(readCount(true, destination, tokenBounds, LAGGING_NODE_ID))
                        .isEqualTo(expectedCount);
            }
            for (SimulatedNode node : cluster.getNodes()) {
                assertThat(readCount(true, destination, Bounds.LINEARIZABLE, node.getId()))
                        .isEqualTo(expectedCount);
            }
        }
    }

    /** Returns the position of the last charge. */
    private Position appendCharges(int source, int destination, int count) {
        Position position = null;
        for (int index = 0; index < count; index++) {
            position = scenario.append(createCharge(source, destination)).position();
        }
        return position;
    }

    private Append createCharge(int source, int destination) {
        return scenario.simulation.workload.createCharge(scenario.findKey(source), scenario.findKey(destination), 1);
    }

    private long readCount(boolean isMerchant, int partition, Bounds bounds, int nodeId) {
        Aggregates answer = scenario.read(new ReadAggregates(isMerchant, scenario.findKey(partition), bounds), nodeId);
        return answer.values().get(LONG_COUNT_INDEX);
    }
}
