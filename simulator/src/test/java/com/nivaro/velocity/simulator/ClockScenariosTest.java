package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 owns the card's partition, and node 2 the merchant's. */
class ClockScenariosTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Scenario scenario = new Scenario();

    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void countsEventsAfterBothClocksOfAnOwnerStepUnderTraffic() {
        scenario.simulation.workload.scheduleOperations(200, 200 * Scheduler.MILLISECOND);
        scenario.runForMillis(100);
        getNode(1).getWallClock().stepByMillis(DAY_MILLIS);
        getNode(1).getMonotonicClock().stepByMillis(DAY_MILLIS);
        scenario.runForMillis(2_000);

        assertThat(scenario.append(createTimedCharge()).values()).containsExactly(1L, 5L, 1L, 5L);
        auditHistory();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
    void labelsReadsAndRefusesUntimedEventsWhileTheOnlyTwoClocksDisagree(long errorMillis) {
        getNode(3).setClockOffsetMillis(DAY_MILLIS);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(500);
        getNode(3).kill();
        scenario.runForMillis(2_000);
        getNode(2).setClockOffsetMillis(errorMillis);
        scenario.runForMillis(11_000);

        assertThat(readCard(1).aggregates().isTimeUncertain()).isTrue();
        assertRefusedForTime(scenario.createCharge(5));
        if (errorMillis > 0) {
            assertThat(scenario.append(createTimedCharge()).values()).containsExactly(1L, 5L, 2L, 10L);
        } else {
            assertRefusedForTime(createTimedCharge());
        }
        assertThat(listProblems()).anyMatch(problem -> problem.contains("clocks disagree"));

        getNode(3).setClockOffsetMillis(0);
        getNode(3).start();
        scenario.runForMillis(1_000);
        assertThat(readCard(1).aggregates().isTimeUncertain()).isFalse();
        auditHistory();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void keepsLogTimeWhenTwoClocksJumpAndTheThirdDoesNot(int correctNodeId) {
        scenario.append(scenario.createCharge(5));
        scenario.simulation.workload.scheduleOperations(300, 1_200 * Scheduler.MILLISECOND);
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.setClockOffsetMillis(node.getId() == correctNodeId ? 0 : DAY_MILLIS);
            scenario.runForMillis(400);
        }

        assertThat(scenario.append(createTimedCharge()).values()).containsExactly(1L, 5L, 2L, 10L);
        assertThat(listProblems()).anyMatch(problem -> problem.contains("clocks disagree"));
        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(0));
        auditHistory();
    }

    @Test
    void reportsAndRepairsALogTimeThatIsAhead() {
        scenario.append(scenario.createCharge(5));
        long lostMillis = getTrueMillis();
        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(DAY_MILLIS));
        scenario.runForMillis(200);
        assertThat(scenario.append(createTimedCharge()).values()).containsOnly(0L);
        scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
        getNode(1).setClockOffsetMillis(0);
        getNode(2).setClockOffsetMillis(0);
        scenario.runForMillis(500);

        assertThat(listProblems()).anyMatch(problem -> problem.contains("log time is ahead"));
        assertThat(readCard(2).aggregates().isTimeUncertain()).isTrue();
        assertRefusedForTime(createTimedCharge());

        getNode(3).setClockOffsetMillis(0);
        scenario.runForMillis(500);
        scenario.append(createTimedCharge());
        scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
        scenario.runForMillis(100);
        scenario.cluster.getNodes().forEach(SimulatedNode::kill);
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.runForMillis(2_000);
        scenario.append(createTimedCharge());

        assertThat(getTrueMillis()).isLessThan(lostMillis + SimulatedCluster.LONG_WINDOW_MILLIS);
        assertThat(listProblems()).anyMatch(problem -> problem.contains("log time was set back"));
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            Aggregates merchant =
                    scenario.read(new ReadAggregates(true, scenario.findKey(1), Bounds.LINEARIZABLE), nodeId);
            for (Aggregates answer : List.of(readCard(nodeId), merchant)) {
                assertThat(answer.header().asOf()).isBetween(getTrueMillis() - 100, getTrueMillis());
                assertThat(answer.values()).containsExactly(1L, 5L, 2L, 10L);
                assertThat(answer.aggregates().isTimeUncertain()).isTrue();
            }
        }
    }

    @Test
    void servesNoStaleReadOnAFrozenMonotonicClock() {
        scenario.runForMillis(200);
        scenario.network.isolateNode(3);
        getNode(3).getMonotonicClock().setRate(0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(800);

        ReadAggregates read = new ReadAggregates(false, scenario.findKey(0), new Bounds(500, List.of()));
        assertThat(scenario.sendOnce(read, 3)).isInstanceOf(Refusal.class);
    }

    @Test
    void servesNoStaleReadWhenACorrectionOfTheWallClockHidesAFrozenMonotonicClock() {
        getNode(3).setClockOffsetMillis(5_000);
        scenario.runForMillis(1_000);
        scenario.network.isolateNode(3);
        getNode(3).setPaused(true);
        getNode(3).getMonotonicClock().setRate(0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(800);
        getNode(3).getMonotonicClock().setRate(1);
        getNode(3).setClockOffsetMillis(0);
        getNode(3).setPaused(false);

        ReadAggregates read = new ReadAggregates(false, scenario.findKey(0), new Bounds(500, List.of()));
        assertThat(scenario.sendOnce(read, 3)).isInstanceOf(Refusal.class);
    }

    @Test
    void refusesReadsAtOnceAfterTheMonotonicClockStepsBack() {
        getNode(3).getMonotonicClock().stepByMillis(-DAY_MILLIS);

        assertThat(scenario.sendOnce(new ReadAggregates(false, scenario.findKey(0), Bounds.LINEARIZABLE), 3))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.message()).contains("restart the node"));
    }

    private void auditHistory() {
        scenario.simulation.auditHistory(new ClockTolerance(true, 0, 2, 0));
    }

    private void assertRefusedForTime(Append charge) {
        Response response = scenario.sendOnce(charge, scenario.getOwnerId(0));
        assertThat(response).isInstanceOfSatisfying(Refusal.class, refusal -> {
            assertThat(refusal.code()).isEqualTo(ErrorCode.NO_QUORUM);
            assertThat(refusal.message()).contains("cluster time");
        });
    }

    private Append createTimedCharge() {
        Append charge = scenario.createCharge(5);
        return new Append(charge.id(), charge.card(), charge.merchant(), charge.amount(), getTrueMillis());
    }

    private Aggregates readCard(int nodeId) {
        return scenario.read(new ReadAggregates(false, scenario.findKey(0), Bounds.LINEARIZABLE), nodeId);
    }

    private List<String> listProblems() {
        return getNode(1).getReplicaStatuses().stream()
                .map(ShardStatus.Replica::problem)
                .toList();
    }

    private long getTrueMillis() {
        return Scheduler.toWallMillis(scenario.simulation.scheduler.getNowNanos());
    }

    private SimulatedNode getNode(int nodeId) {
        return scenario.cluster.getNode(nodeId);
    }
}
