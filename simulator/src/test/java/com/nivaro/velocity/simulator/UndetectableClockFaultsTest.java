package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ExpiringAppend;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Appended;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * What still holds for a caller that sends no time, under faults that no clock of the cluster contradicts. The server's {@code
 * CallerClockTest} has the same faults with a caller that does.
 */
class UndetectableClockFaultsTest {
    private static final long DAY_MILLIS = 86_400_000;

    private Scenario scenario;

    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void answersExactlyForItsOwnTimeWhileAllClocksAreFastFromTheStart() {
        startCluster(DAY_MILLIS);
        Append charge = scenario.createCharge(5);
        Appended answer =
                scenario.append(new Append(charge.id(), charge.card(), charge.merchant(), 5, getTrueMillis()));

        assertThat(answer.asOf()).as("as_of shows the error").isGreaterThan(getTrueMillis() + DAY_MILLIS - 2_000);
        assertThat(answer.values().getFirst())
                .as("the count in the window that ends at as_of")
                .isZero();
    }

    @Test
    void refusesEventsThatCouldRepeatOnesThatHaveExpiredAtAWrongTime() {
        startCluster(DAY_MILLIS);
        assertThat(appendExpiringEvent(1, getTrueMillis() + DAY_MILLIS)).isInstanceOf(Response.Stored.class);
        scenario.runForMillis(6_000);
        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(0));
        scenario.runForMillis(1_000);

        Response response = appendExpiringEvent(2, getTrueMillis());
        assertThat(response).isInstanceOfSatisfying(Response.Refusal.class, refusal -> {
            assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID_INPUT);
            assertThat(refusal.message()).contains("an earlier retention has expired events");
        });
    }

    @Test
    void marksAReadAsStaleAfterASuspensionWhileCutOff() {
        startCluster(0);
        SimulatedNode node = scenario.cluster.getNode(3);
        scenario.runForMillis(200);
        scenario.network.isolateNode(3);
        node.getWallClock().setRate(0);
        node.getMonotonicClock().setRate(0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(5_000);
        node.getWallClock().setRate(1);
        node.getMonotonicClock().setRate(1);

        String key = scenario.findKey(0);
        assertThat(scenario.sendOnce(new ReadAggregates(false, key, new Bounds(500, List.of())), 3))
                .isInstanceOfSatisfying(Response.Aggregates.class, answer -> {
                    assertThat(answer.header().isStale()).isTrue();
                    assertThat(answer.header().asOf())
                            .as("as_of shows the lost time")
                            .isLessThan(getTrueMillis() - 4_000);
                });
        assertThat(scenario.sendOnce(new ReadAggregates(false, key, Bounds.LINEARIZABLE), 3))
                .isInstanceOf(Response.Refusal.class);
    }

    private void startCluster(long offsetMillis) {
        scenario = new Scenario(cluster -> cluster.getNodes().forEach(node -> node.setClockOffsetMillis(offsetMillis)));
    }

    private Response appendExpiringEvent(int id, long time) {
        return scenario.sendOnce(new ExpiringAppend(id, scenario.findKey(0), time), scenario.getOwnerId(0));
    }

    private long getTrueMillis() {
        return Scheduler.toWallMillis(scenario.simulation.scheduler.getNowNanos());
    }
}
