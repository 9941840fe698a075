package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes 1 and 2 lose their disks while node 3 is behind, so partitions move backwards by different amounts. */
class AcceptedDataLossTest {
    private static final int PARTITION_COUNT = ClusterSettings.DEFAULTS.partitionCount();
    private static final int LAGGING_NODE_ID = 3;
    private static final int LONG_COUNT_INDEX = 2;

    private final Scenario scenario = new Scenario();
    private final SimulatedCluster cluster = scenario.cluster;

    /** The history is not audited, since it contains lost writes. */
    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void countsNewEventsAfterTheSourceLostDeliveredDeltas() {
        appendCharges(0, 1, 2);
        scenario.network.cutLink(1, LAGGING_NODE_ID);
        Position lostPosition = appendCharges(0, 1, 5);
        scenario.runForMillis(300);
        loseDisks();
        acceptDataLoss(1);

        assertThat(readCount(false, 0, new Bounds(0, List.of(lostPosition)), 1)).isEqualTo(2);
        assertThat(readCount(true, 1, Bounds.LINEARIZABLE, 1)).isEqualTo(7);
        assertNewEventsCountOnce();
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
            assertNewEventsCountOnce();
        }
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
