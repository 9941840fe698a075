package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 owns the card's partition, and node 2 the merchant's. */
@ParameterizedClass(name = "featureLevel={0}")
@ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
class ClockScenariosTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Scenario scenario;

    ClockScenariosTest(int featureLevel) {
        scenario = Scenario.startAtFeatureLevel(featureLevel);
    }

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
            Append charge = createTimedCharge();
            Appended answer = (Appended) scenario.sendOnce(charge, 3 - scenario.getOwnerId(0));
            assertThat(answer.values()).containsExactly(1L, 5L, 2L, 10L);
            assertThat(answer.aggregates().isTimeUncertain()).isTrue();
            assertThat(scenario.append(charge).aggregates().isTimeUncertain()).isTrue();
        } else {
            assertRefusedForTime(createTimedCharge());
        }
        assertThat(listProblems()).anyMatch(problem -> problem.contains("clocks disagree"));
        assertThat(getNode(scenario.getOwnerId(0)).reportsRefusedWrites()).isTrue();

        getNode(3).setClockOffsetMillis(0);
        getNode(3).start();
        scenario.runForMillis(1_000);
        assertThat(scenario.cluster.getNodes()).noneMatch(SimulatedNode::reportsRefusedWrites);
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

    @ParameterizedTest
    @ValueSource(longs = {0, 400})
    void disputesAStepOfAllClocksAndLosesNothing(long intervalMillis) {
        scenario.append(scenario.createCharge(5));
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.setClockOffsetMillis(DAY_MILLIS);
            scenario.runForMillis(intervalMillis);
        }
        scenario.runForMillis(1_000);
        restartNode(2);
        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(DAY_MILLIS - 10_000));
        scenario.runForMillis(1_000);

        assertThat(scenario.append(createTimedCharge()).aggregates().isTimeUncertain())
                .isTrue();

        assertRefusedForTime(scenario.createCharge(5));
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertThat(readCard(nodeId).values()).isEqualTo(List.of(1L, 5L, 2L, 10L));
            assertThat(readCard(nodeId).aggregates().isTimeUncertain()).isTrue();
        }
        assertThat(listProblems()).anyMatch(problem -> problem.contains("clocks have stepped ahead"));

        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(0));
        scenario.runForMillis(500);
        auditHistory();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followsAStepOfAllClocksAfterTheDisputeOrTwoRestarts(boolean restartsNodes) {
        scenario.runForMillis(200);
        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(2_500));
        scenario.runForMillis(restartsNodes ? 1_000 : 48_000);
        assertThat(readCard(1).aggregates().isTimeUncertain()).isTrue();
        if (restartsNodes) {
            restartNode(2);
            restartNode(3);
        }
        scenario.runForMillis(3_000);

        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertThat(readCard(nodeId).aggregates().isTimeUncertain()).isFalse();
            assertThat(readCard(nodeId).header().asOf()).isGreaterThan(getTrueMillis() + 2_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsAtOnceTheCorrectionOfSlowClocksThatAnotherZoneConfirms(boolean isZoneDown) {
        scenario.runForMillis(200);
        if (isZoneDown) {
            getNode(3).kill();
        }
        getNode(2).setClockOffsetMillis(-DAY_MILLIS);
        getNode(3).setClockOffsetMillis(-DAY_MILLIS);
        scenario.runForMillis(2_000);
        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(0));
        scenario.runForMillis(500);

        assertThat(scenario.sendOnce(scenario.createCharge(5), 1)).isInstanceOf(Appended.class);
        assertThat(readCard(2).aggregates().isTimeUncertain()).isFalse();
    }

    @Test
    void labelsTheStaleReadsOfACutOffReplicaWhoseLogTimeIsAhead() {
        restartWithClockOffset(DAY_MILLIS);
        scenario.append(createTimedCharge());
        getNode(1).setClockOffsetMillis(0);
        getNode(2).setClockOffsetMillis(0);
        scenario.runForMillis(1_000);
        scenario.network.isolateNode(2);
        scenario.runForMillis(2_000);

        ReadAggregates read = new ReadAggregates(false, scenario.findKey(0), new Bounds(60_000, List.of()));
        assertThat(scenario.read(read, 2).aggregates().isTimeUncertain()).isTrue();
    }

    @Test
    void answersAsOfTheTrueTimeWhileBothClocksOfANodeAreStopped() {
        scenario.runForMillis(200);
        getNode(1).getWallClock().setRate(0);
        getNode(1).getMonotonicClock().setRate(0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(8_000);

        assertThat(readCard(1).header().asOf()).isGreaterThan(getTrueMillis() - 1_000);
    }

    @Test
    void reportsAndRepairsALogTimeThatIsAhead() {
        scenario.append(scenario.createCharge(5));
        long lostMillis = getTrueMillis();
        restartWithClockOffset(DAY_MILLIS);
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
    void keepsServingAndElectingAfterMonotonicClocksStepBack() {
        getNode(2).getMonotonicClock().stepByMillis(-DAY_MILLIS);
        getNode(3).getMonotonicClock().stepByMillis(-DAY_MILLIS);
        assertThat(scenario.sendOnce(new ReadAggregates(false, scenario.findKey(0), Bounds.LINEARIZABLE), 3))
                .isInstanceOf(Aggregates.class);

        getNode(1).cutPower();
        assertThat(scenario.append(scenario.createCharge(5)).values()).containsExactly(1L, 5L, 1L, 5L);
    }

    @Test
    void servesNoStaleReadAfterASuspensionThatAPeersClockShows() {
        scenario.runForMillis(200);
        getNode(3).setPaused(true);
        getNode(3).getWallClock().setRate(0);
        getNode(3).getMonotonicClock().setRate(0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(300);
        // The node still reads what its peers sent during the suspension.
        scenario.network.isolateNode(3);
        getNode(3).getWallClock().setRate(1);
        getNode(3).getMonotonicClock().setRate(1);
        getNode(3).setPaused(false);
        scenario.runForMillis(1);

        ReadAggregates read = new ReadAggregates(false, scenario.findKey(0), new Bounds(200, List.of()));
        assertThat(scenario.sendOnce(read, 3)).isInstanceOf(Refusal.class);
    }

    private void auditHistory() {
        scenario.simulation.auditHistory(new ClockTolerance(0, 0, 0, 2, (_, _) -> 0));
    }

    private void restartNode(int nodeId) {
        getNode(nodeId).kill();
        getNode(nodeId).start();
        scenario.runForMillis(1_000);
    }

    /** No monotonic clock shows a step that happens while all nodes are down. */
    private void restartWithClockOffset(long offsetMillis) {
        scenario.cluster.getNodes().forEach(SimulatedNode::kill);
        scenario.cluster.getNodes().forEach(node -> node.setClockOffsetMillis(offsetMillis));
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);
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
