package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ConfirmDisks;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Response.EventLookup;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node 3 has been down for a minute when the disks of nodes 1 and 2 are copied. They then acknowledge a charge. */
class SnapshotAfterSilenceTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedNode first = scenario.cluster.getNode(1);
    private final SimulatedNode second = scenario.cluster.getNode(2);

    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void deniesNoAcknowledgedChargeAfterBothDisksAreRestored() {
        Append charge = appendAndRestore(List.of(first, second));

        for (SimulatedNode node : scenario.cluster.getNodes()) {
            assertThat(scenario.sendOnce(new ReadEvent(charge.id(), charge.card(), Bounds.LINEARIZABLE), node.getId()))
                    .isNotInstanceOf(EventLookup.class);
        }
    }

    @Test
    void keepsTheChargeOnceTheCurrentDiskIsConfirmed() {
        appendAndRestore(List.of(second));

        for (int partition = 0; partition < scenario.cluster.getLayout().getPartitionCount(); partition++) {
            scenario.sendOnce(new ConfirmDisks(scenario.findKey(partition)), first.getId());
        }
        scenario.simulation.auditHistory(ClockTolerance.NONE);
    }

    private Append appendAndRestore(List<SimulatedNode> restoredNodes) {
        scenario.cluster.getNode(3).kill();
        scenario.runForMillis(61_000);
        restoredNodes.forEach(node -> node.getDisk().takeBackup());
        Append charge = scenario.createCharge(5);
        scenario.append(charge);
        first.cutPower();
        second.cutPower();
        // A message that is still in transit would expose the copies.
        scenario.runForMillis(1_000);
        restoredNodes.forEach(node -> node.getDisk().restoreBackup());
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.runForMillis(3_000);
        assertThat(first.getReplicaStatuses())
                .isNotEmpty()
                .allMatch(replica -> replica.problem().contains("`velocity node confirm-disks 1`"));
        return charge;
    }
}
