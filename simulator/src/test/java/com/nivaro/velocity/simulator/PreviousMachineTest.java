package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.EventLookup;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 acknowledges a charge on another machine, and then returns to the disk and the marker of its first. */
class PreviousMachineTest {
    private Scenario scenario;

    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void keepsAnAcknowledgedWrite(int featureLevel) {
        scenario = Scenario.startAtFeatureLevel(featureLevel);
        SimulatedNode holder = scenario.cluster.getNode(1);
        SimulatedNode moved = scenario.cluster.getNode(2);
        SimulatedNode lagging = scenario.cluster.getNode(3);
        moved.kill();
        Runnable returnToPreviousMachine = moved.getDisk().moveToOtherMachine();
        moved.start();
        scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);
        scenario.runForMillis(10_000);
        // No election follows, so that the return shows as a lost write instead of as two owners of one epoch.
        scenario.network.isolateNode(lagging.getId());
        Append charge = scenario.createCharge(5);
        assertThat(scenario.sendOnce(charge, holder.getId())).isInstanceOf(Response.Appended.class);

        lagging.kill();
        holder.kill();
        moved.kill();
        returnToPreviousMachine.run();
        moved.start();
        scenario.network.healNode(lagging.getId());
        lagging.start();
        scenario.runForMillis(3_000);

        Response response =
                scenario.sendOnce(new ReadEvent(charge.id(), charge.card(), Bounds.LINEARIZABLE), moved.getId());
        if (response instanceof EventLookup lookup) {
            assertThat(lookup.event()).as("the acknowledged charge").isNotNull();
        }
        holder.start();
        scenario.simulation.auditHistory(ClockTolerance.NONE);
    }
}
