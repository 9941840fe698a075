package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** All three replicas of partition 0 lose their disks, while the other three nodes keep running. */
class EmptyReplicaSetTest {
    private static final int PARTITION_COUNT = 6;
    private static final int LONG_COUNT_INDEX = 2;

    private final Scenario scenario = new Scenario(
            new ClusterSettings(
                            PARTITION_COUNT,
                            1,
                            Integer.MAX_VALUE,
                            RaftOptions.DEFAULTS,
                            ClusterSettings.DEFAULTS.engineOptions())
                    .withNodeCounts(6, 6),
            _ -> {});
    private final SimulatedCluster cluster = scenario.cluster;

    /** The history is not audited, since it contains lost writes. */
    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void waitsForTheOperatorAndStartsALaterTimelineEachTime() {
        List<SimulatedNode> lostNodes = cluster.listHolders(0);
        int destination = IntStream.range(0, PARTITION_COUNT)
                .filter(partition -> Collections.disjoint(cluster.listHolders(partition), lostNodes))
                .findFirst()
                .orElseThrow();
        ReadAggregates merchantRead = new ReadAggregates(true, scenario.findKey(destination), Bounds.LINEARIZABLE);
        for (long expectedCount = 1; expectedCount <= 3; expectedCount++) {
            scenario.append(scenario.simulation.workload.createCharge(scenario.findKey(0), merchantRead.key(), 1));
            assertThat(scenario.read(merchantRead, scenario.getOwnerId(destination))
                            .values()
                            .get(LONG_COUNT_INDEX))
                    .isEqualTo(expectedCount);

            lostNodes.forEach(SimulatedNode::cutPower);
            lostNodes.forEach(node -> node.getDisk().wipe());
            lostNodes.forEach(SimulatedNode::start);
            scenario.runForMillis(3_000);
            assertThat(lostNodes)
                    .allSatisfy(node -> assertThat(node.getOwners()).isEmpty());

            DataLossOperator operator = new DataLossOperator(scenario.simulation.clients, _ -> {});
            scenario.simulation.waitUntil("every node serves", cluster::isServing);
            operator.stopWatching();
        }
    }
}
