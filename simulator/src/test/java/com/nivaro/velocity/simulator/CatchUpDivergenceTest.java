package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 takes a checkpoint between two comparisons of the digests, and then misses its peers' log. */
class CatchUpDivergenceTest {
    private final Scenario scenario = new Scenario(
            new ClusterSettings(1, 1, 0, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS).withRealStore(), _ -> {});

    @BeforeEach
    void storeEvents() {
        appendCharges(600);
        takeCheckpoints();
    }

    @AfterEach
    void auditHistory() {
        scenario.close();
    }

    @Test
    void keepsRecordsThatItsPeersHaveApplied() {
        missLog();
        catchUp();

        assertThat(scenario.cluster.getEventCounts()).containsEntry("transfers_of_records", 1L);
    }

    @Test
    void replacesRecordsThatHaveDivergedSinceTheLastComparison() {
        scenario.cluster.getDivergences().injectRecordDivergence(3, 0);
        missLog();
        catchUp();

        assertThat(scenario.cluster.getEventCounts()).doesNotContainKey("transfers_of_records");
    }

    private void missLog() {
        appendCharges(2);
        scenario.runForMillis(50);
        scenario.cluster.getNode(3).requestCheckpoints();
        scenario.runForMillis(100);
        assertThat(scenario.cluster.getNode(3).getReplicaStatuses().getFirst().problem())
                .isEmpty();
        scenario.cluster.getNode(3).kill();
        appendCharges(10);
        takeCheckpoints();
        // The peers then have neither the log nor any digest in memory.
        scenario.cluster.getNodes().subList(0, 2).forEach(SimulatedNode::cutPower);
        scenario.cluster.getNodes().subList(0, 2).forEach(SimulatedNode::start);
    }

    private void catchUp() {
        scenario.cluster.getNode(3).start();
        scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);
        assertThat(scenario.cluster.getEventCounts()).containsEntry("checkpoint_transfers", 1L);
    }

    private void appendCharges(int count) {
        for (int index = 0; index < count; index++) {
            scenario.append(scenario.simulation.workload.createCharge("card-" + index, "merchant", 5));
        }
    }

    private void takeCheckpoints() {
        scenario.cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(SimulatedNode::requestCheckpoints);
        scenario.runForMillis(500);
    }
}
