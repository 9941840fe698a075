package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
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

/** The known issues of {@code docs/develop/clocks.md}: faults that no clock of the cluster contradicts while they last. */
class UndetectableClockFaultsTest {
    private static final long DAY_MILLIS = 86_400_000;

    private Scenario scenario;

    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    @ExpectedToFail(message = "the answer is labelled or counts the event")
    void labelsAnswersWhileAllClocksAreFastFromTheStart() {
        startCluster(DAY_MILLIS);
        Append charge = scenario.createCharge(5);
        Appended answer =
                scenario.append(new Append(charge.id(), charge.card(), charge.merchant(), 5, getTrueMillis()));

        assertThat(answer.aggregates().isTimeUncertain() || answer.values().getFirst() == 1)
                .as("the answer is labelled or counts the event")
                .isTrue();
    }

    @Test
    @ExpectedToFail(message = "the append after the repair")
    void acceptsEventsAfterEventsOfAWrongTimeHaveExpired() {
        startCluster(DAY_MILLIS);
        assertThat(appendExpiringEvent(1, getTrueMillis() + DAY_MILLIS)).isInstanceOf(Response.Stored.class);
        scenario.runForMillis(6_000);
        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(0));
        scenario.runForMillis(1_000);

        Response response = appendExpiringEvent(2, getTrueMillis());
        if (response instanceof Response.Refusal refusal) {
            // Any other refusal must not pass for the expected failure.
            assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID_INPUT);
            assertThat(refusal.message()).contains("an earlier retention has expired events");
        }
        assertThat(response).as("the append after the repair").isInstanceOf(Response.Stored.class);
    }

    @Test
    @ExpectedToFail(message = "the read beyond its bound")
    void refusesAStaleReadAfterASuspensionWhileCutOff() {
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

        assertThat(scenario.sendOnce(new ReadAggregates(false, scenario.findKey(0), new Bounds(500, List.of())), 3))
                .as("the read beyond its bound")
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
