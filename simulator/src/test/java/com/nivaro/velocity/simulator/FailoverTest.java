package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 1 owns partition 0, and fails. All times are simulated, with about 1 ms between zones. */
class FailoverTest {
    private static final int SEED_COUNT = 9;

    /** One sync in twenty takes up to 8 ms, and an election waits for three syncs in turn. */
    private static final long MAX_EXCESS_NANOS = 16 * MILLISECOND;

    enum Fault {
        REPORTED_EXIT(12),
        PAUSE(34),
        ISOLATION(34),
        INBOUND_CUT(35),
        OUTBOUND_CUT(34),
        SLOW_INBOUND_LINKS(26);

        final long medianGapMillis;

        Fault(long medianGapMillis) {
            this.medianGapMillis = medianGapMillis;
        }
    }

    @ParameterizedTest
    @EnumSource
    void answersTheWritesOfBothFollowersSoonAfterAFault(Fault fault) {
        long[] gaps = IntStream.rangeClosed(1, SEED_COUNT)
                .mapToLong(seed -> measureGapNanos(fault, seed))
                .sorted()
                .toArray();

        assertThat(gaps[SEED_COUNT / 2]).isLessThan(fault.medianGapMillis * MILLISECOND);
        assertThat(gaps[SEED_COUNT - 1]).isLessThan(fault.medianGapMillis * MILLISECOND + MAX_EXCESS_NANOS);
    }

    @Test
    void replacesAnOwnerWhoseLinksAreSlowerByLessThanTheTimeout() {
        try (Scenario scenario = startScenario(1)) {
            scenario.network.delayLink(2, 1, 18 * MILLISECOND);
            scenario.network.delayLink(3, 1, 18 * MILLISECOND);
            scenario.runForMillis(150);

            assertThat(scenario.getOwnerId(0)).isNotEqualTo(1);
            assertThat(scenario.sumEpochs())
                    .as("three first epochs and one election")
                    .isEqualTo(4);
            scenario.network.healAllNodes();
        }
    }

    @Test
    void keepsTheOwnerThatOneFollowerSuspects() {
        try (Scenario scenario = startScenario(1)) {
            long epochSum = scenario.sumEpochs();
            scenario.network.delayLink(2, 1, 60 * MILLISECOND);
            scenario.runForMillis(2_000);

            assertThat(scenario.sumEpochs()).isEqualTo(epochSum);
            scenario.network.healAllNodes();
        }
    }

    @Test
    void electsNobodyAfterAStallOfAllLinks() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            try (Scenario scenario = startScenario(seed)) {
                long epochSum = scenario.sumEpochs();
                for (int step = 0; step < 90; step++) {
                    // Everything that is sent in 60 ms arrives within 3 ms at their end.
                    for (int link = 0; link < 9; link++) {
                        long delayMillis = step < 10 || step >= 70 ? 0 : 70 - step + (link + seed) % 4;
                        scenario.network.delayLink(1 + link / 3, 1 + link % 3, delayMillis * MILLISECOND);
                    }
                    scenario.simulation.clients.executeWrite(scenario.createCharge(1), _ -> {});
                    scenario.runForMillis(1);
                }

                assertThat(scenario.sumEpochs()).isEqualTo(epochSum);
            }
        }
    }

    @Test
    void refusesARefundAtAnOwnerThatResumesAfterAShortPause() {
        try (Scenario scenario = startScenario(1)) {
            Append charge = scenario.createCharge(100);
            scenario.append(charge);
            injectFault(scenario, Fault.REPORTED_EXIT);
            scenario.runForMillis(15);
            assertThat(scenario.getOwnerId(0)).isNotEqualTo(1);
            scenario.network.isolateNode(1);
            scenario.cluster.getNode(1).setPaused(false);

            assertThat(scenario.sendOnce(scenario.createRefund(charge), 1)).isInstanceOf(Refusal.class);
            scenario.network.healAllNodes();
        }
    }

    @Test
    void electsNobodyWhilePausesOfUpTo20MillisTakeOnePercentOfTheTime() {
        assertThat(countElections(20, 1, 60)).isZero();
    }

    @Test
    void electsNobodyWhileThosePausesTakeFivePercentOfTheTime() {
        assertThat(countElections(20, 5, 30)).isZero();
    }

    @Test
    void stopsElectingOnceLongerPausesRecur() {
        try (Scenario scenario = startScenario(1)) {
            RandomPauses.createUniform(0.15, 80).schedulePauses(scenario, 1, 45);
            scenario.runForMillis(15_000);
            long epochSum = scenario.sumEpochs();
            scenario.runForMillis(31_000);

            assertThat(scenario.sumEpochs() - epochSum).isLessThanOrEqualTo(3);
        }
    }

    @Test
    void detectsTheNextFaultAsSoonAsTheFirst() {
        try (Scenario scenario = startScenario(1)) {
            scenario.runForMillis(5_000);
            for (int pauseMillis : new int[] {100, 1_000, 100}) {
                scenario.cluster.getNode(1).setPaused(true);
                scenario.runForMillis(60);
                assertThat(scenario.getOwnerId(0)).isNotEqualTo(1);
                scenario.runForMillis(pauseMillis - 60);
                scenario.cluster.getNode(1).setPaused(false);
                scenario.runForMillis(7_000);
                scenario.simulation.waitUntil("ownership returns", () -> scenario.getOwnerId(0) == 1);
            }
        }
    }

    @Test
    void replacesAPausedOwnerWithin65MillisSoonAfterAllNodesHaveStalled() {
        try (Scenario scenario = startScenario(1)) {
            RandomPauses.createUniform(0.3, 150).schedulePauses(scenario, 1, 12);
            scenario.runForMillis(14_300);
            int ownerId = scenario.getOwnerId(0);
            scenario.cluster.getNode(ownerId).setPaused(true);
            // An idle shard sends its next heartbeat within 20 ms.
            scenario.runForMillis(20 + 65);

            assertThat(scenario.getOwnerId(0)).isNotEqualTo(ownerId);
            scenario.cluster.getNode(ownerId).setPaused(false);
        }
    }

    private static Scenario startScenario(int seed) {
        Scenario scenario = new Scenario(ClusterSettings.DEFAULTS, seed, _ -> {});
        scenario.runForMillis(3_000);
        return scenario;
    }

    private static void injectFault(Scenario scenario, Fault fault) {
        SimulatedNode node = scenario.cluster.getNode(1);
        for (int peerId = 2; peerId <= 3; peerId++) {
            switch (fault) {
                case REPORTED_EXIT -> {
                    node.setPaused(true);
                    int receiverId = peerId;
                    scenario.simulation.scheduler.schedule(MILLISECOND, () -> node.reportExit(receiverId));
                }
                case PAUSE -> node.setPaused(true);
                case ISOLATION -> scenario.network.isolateNode(1);
                case INBOUND_CUT -> scenario.network.cutLink(peerId, 1);
                case OUTBOUND_CUT -> scenario.network.cutLink(1, peerId);
                case SLOW_INBOUND_LINKS -> scenario.network.delayLink(peerId, 1, 80 * MILLISECOND);
            }
        }
    }

    /** Returns the longest time without an answer. No write is sent twice. */
    private static long measureGapNanos(Fault fault, int seed) {
        try (Scenario scenario = startScenario(seed)) {
            List<Response> responses = new ArrayList<>();
            List<Long> answerNanos = new ArrayList<>();
            for (int step = 0; step < 60; step++) {
                if (step == 10) {
                    injectFault(scenario, fault);
                }
                scenario.simulation.clients.sendAttempt(scenario.createCharge(1), 2 + step % 2, 1_000, response -> {
                    responses.add(response);
                    if (response instanceof Appended) {
                        answerNanos.add(scenario.simulation.scheduler.getNowNanos());
                    }
                });
                // While node 1 takes the writes of its own zone, the followers' logs keep growing.
                scenario.simulation.clients.sendAttempt(scenario.createCharge(1), 1, 100, _ -> {});
                scenario.runForMillis(1);
            }
            scenario.runForMillis(150);
            assertThat(scenario.sumEpochs())
                    .as("three first epochs and one election")
                    .isEqualTo(4);
            // A follower that knows its link to be down does not take a write.
            assertThat(responses)
                    .hasSize(60)
                    .allMatch(response -> !(response instanceof Refusal refusal)
                            || (refusal.code() == ErrorCode.NOT_OWNER && refusal.ownerNodeId() == 1));
            scenario.network.healAllNodes();
            scenario.cluster.getNode(1).setPaused(false);
            scenario.runForMillis(300);
            // The last answers are those whose lookups were slow.
            return IntStream.range(1, answerNanos.size() - 5)
                    .mapToLong(index -> answerNanos.get(index) - answerNanos.get(index - 1))
                    .max()
                    .orElseThrow();
        }
    }

    private static long countElections(int maxPauseMillis, int percent, int durationSeconds) {
        try (Scenario scenario = startScenario(1)) {
            long epochSum = scenario.sumEpochs();
            RandomPauses.createUniform(percent / 100.0, maxPauseMillis).schedulePauses(scenario, 1, durationSeconds);
            scenario.runForMillis(1_000L * (durationSeconds + 1));
            return scenario.sumEpochs() - epochSum;
        }
    }
}
