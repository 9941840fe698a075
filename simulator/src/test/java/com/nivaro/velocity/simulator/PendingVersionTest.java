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
    @Test
    void advancesTheLogTimeOfAnIdlePartitionAfterAFailover() {
        ClusterSettings settings =
                new ClusterSettings(2, 1, 5, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS).withNodeCounts(3, 6);
        try (Scenario scenario = new Scenario(settings, _ -> {})) {
            List<SimulatedNode> stoppedNodes = scenario.cluster.getNodes().subList(3, 6);
            stoppedNodes.forEach(node -> scenario.moveReplica(1, node.getId()));
            scenario.runForMillis(5_000);
            stoppedNodes.forEach(SimulatedNode::kill);
            scenario.cluster.getSchemas().commitVersion(false);
            scenario.runForMillis(2_000);
            assertThat(scenario.cluster.getEventCounts()).doesNotContainKey("schema_switches");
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

    private static long getOwnerOffset(Scenario scenario) {
        return scenario.cluster.findOwner(0).getReplicaStatuses().getFirst().offset();
    }
}
