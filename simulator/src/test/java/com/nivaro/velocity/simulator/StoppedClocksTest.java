package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both clocks of node 1 stop while its last sample of node 3, which is down, is still valid. */
class StoppedClocksTest {
    @Test
    void servesNoStaleReadAfterASuspensionThatOnlyOnePeerShows() {
        Scenario scenario = new Scenario();
        try (var _ = scenario.simulation) {
            scenario.runForMillis(200);
            scenario.cluster.getNode(3).kill();
            scenario.runForMillis(500);
            ReadAggregates read = new ReadAggregates(false, scenario.findKey(0), new Bounds(1_000, List.of()));
            assertThat(scenario.sendOnce(read, 1)).isInstanceOf(Aggregates.class);
            SimulatedNode node = scenario.cluster.getNode(1);
            node.setPaused(true);
            node.getWallClock().setRate(0);
            node.getMonotonicClock().setRate(0);
            scenario.runForMillis(1_500);
            // The node still reads what node 2 sent during the suspension.
            scenario.network.isolateNode(1);
            node.getWallClock().setRate(1);
            node.getMonotonicClock().setRate(1);
            node.setPaused(false);
            scenario.runForMillis(1);

            assertThat(scenario.sendOnce(read, 1)).isInstanceOf(Refusal.class);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1_300, 1_800, 2_500, 8_000})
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
