package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import org.junit.jupiter.api.Test;

/** The card's partition is on nodes 4 to 6. The merchant's is on nodes 1 to 3, whose slow disks delay its deltas. */
class SecondaryKeyReadTest {
    @Test
    void waitsOnlyForTheDeltasOfItsOwnKey() {
        try (Scenario scenario = createScenarioWithSlowDestination()) {
            scenario.append(scenario.createCharge(5));

            assertThat(scenario.sendOnce(createRead(scenario.findKey(1, 1)), 3)).isInstanceOf(Aggregates.class);
            assertThat(scenario.sendOnce(createRead(scenario.findKey(1)), 3)).isInstanceOf(Refusal.class);

            setDestinationSyncMillis(scenario, 0);
            assertThat(scenario.read(createRead(scenario.findKey(1)), 3).values())
                    .endsWith(1L, 5L);
        }
    }

    @Test
    void waitsForADeltaThatPrecedesTheListedFingerprints() {
        try (Scenario scenario = createScenarioWithSlowDestination()) {
            String merchant = scenario.findKey(1, 1);
            scenario.append(scenario.simulation.workload.createCharge(scenario.findKey(0), merchant, 7));
            for (int index = 0; index < 200; index++) {
                scenario.simulation.clients.executeWrite(scenario.createCharge(5), _ -> {});
            }
            scenario.runForMillis(20);

            assertThat(scenario.sendOnce(createRead(merchant), 3)).isInstanceOf(Refusal.class);

            setDestinationSyncMillis(scenario, 0);
            assertThat(scenario.read(createRead(merchant), 3).values()).endsWith(1L, 7L);
        }
    }

    private static Scenario createScenarioWithSlowDestination() {
        Scenario scenario = MoveScenariosTest.createScenario();
        for (int nodeId = 4; nodeId <= 6; nodeId++) {
            scenario.moveReplica(0, nodeId);
        }
        scenario.runForMillis(5_000);
        setDestinationSyncMillis(scenario, 250);
        return scenario;
    }

    private static void setDestinationSyncMillis(Scenario scenario, long millis) {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            scenario.cluster.getNode(nodeId).getDisk().setExtraSyncNanos(millis * MILLISECOND);
        }
    }

    private static ReadAggregates createRead(String merchant) {
        return new ReadAggregates(true, merchant, Bounds.LINEARIZABLE);
    }
}
