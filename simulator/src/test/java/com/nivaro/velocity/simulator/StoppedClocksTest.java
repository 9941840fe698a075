package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both clocks of node 1 stop while its last sample of node 3, which is down, is still valid. */
class StoppedClocksTest {
    @ParameterizedTest
    @ValueSource(longs = {2_500, 8_000})
    void givesNoUnlabelledAnswerAsOfTheStoppedTime(long stoppedMillis) {
        Scenario scenario = new Scenario();
        try (var _ = scenario.simulation) {
            scenario.runForMillis(200);
            scenario.cluster.getNode(3).kill();
            scenario.runForMillis(500);
            SimulatedNode node = scenario.cluster.getNode(1);
            node.getWallClock().setRate(0);
            node.getMonotonicClock().setRate(0);
            scenario.runForMillis(stoppedMillis);

            ReadAggregates read = new ReadAggregates(false, scenario.findKey(0), Bounds.LINEARIZABLE);
            assertThat(scenario.sendOnce(read, 1) instanceof Aggregates answer
                            && !answer.aggregates().isTimeUncertain())
                    .as("an answer without a label")
                    .isFalse();

            node.getWallClock().setRate(1);
            node.getMonotonicClock().setRate(1);
            scenario.cluster.getNode(3).start();
            scenario.runForMillis(3_000);
            assertThat(scenario.read(read, 1).header().asOf())
                    .isGreaterThan(Scheduler.toWallMillis(scenario.simulation.scheduler.getNowNanos()) - 1_100);
        }
    }
}
