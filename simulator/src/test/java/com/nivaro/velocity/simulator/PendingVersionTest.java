package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Partition 0 is on nodes 1 to 3. Partition 1 is on nodes 4 to 6, whose outage keeps a schema version pending. */
class PendingVersionTest {
    private static final ClusterSettings SETTINGS =
            new ClusterSettings(2, 1, 5, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS).withNodeCounts(3, 6);

    @Test
    void advancesTheLogTimeOfAnIdlePartitionEverySecondUntilTheSwitch() {
        try (Scenario scenario = new Scenario(SETTINGS, _ -> {})) {
            List<SimulatedNode> stoppedNodes = commitVersionDuringOutage(scenario);
            for (int interval = 0; interval < 6; interval++) {
                long offset = getOwnerOffset(scenario);
                scenario.runForMillis(1_100);
                assertThat(getOwnerOffset(scenario) - offset).isBetween(1L, 4L);
            }

            stoppedNodes.forEach(SimulatedNode::start);
            scenario.simulation.waitUntil("no schema version is pending", scenario.cluster.getSchemas()::isSettled);
        }
    }

    @Test
    void advancesTheLogTimeOfAnIdlePartitionAfterAFailover() {
        try (Scenario scenario = new Scenario(SETTINGS, _ -> {})) {
            List<SimulatedNode> stoppedNodes = commitVersionDuringOutage(scenario);
            long offset = getOwnerOffset(scenario);

            SimulatedNode owner = scenario.cluster.findOwner(0);
            owner.kill();
            scenario.runForMillis(1_000);
            assertThat(getOwnerOffset(scenario)).isGreaterThan(offset);

            owner.start();
            stoppedNodes.forEach(SimulatedNode::start);
            scenario.simulation.waitUntil("no schema version is pending", scenario.cluster.getSchemas()::isSettled);
        }
    }

    /** Returns the stopped nodes. */
    private static List<SimulatedNode> commitVersionDuringOutage(Scenario scenario) {
        List<SimulatedNode> stoppedNodes = scenario.cluster.getNodes().subList(3, 6);
        stoppedNodes.forEach(node -> scenario.moveReplica(1, node.getId()));
        scenario.runForMillis(5_000);
        stoppedNodes.forEach(SimulatedNode::kill);
        scenario.cluster.getSchemas().commitVersion(false);
        scenario.runForMillis(2_000);
        assertThat(scenario.cluster.getEventCounts()).doesNotContainKey("schema_switches");
        return stoppedNodes;
    }

    private static long getOwnerOffset(Scenario scenario) {
        return scenario.cluster.findOwner(0).getReplicaStatuses().getFirst().offset();
    }
}
