package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Write;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** More writes arrive for partition 0 than one of its owner's queues can drain. */
class WriteOverloadTest {
    private static final long TIMEOUT_MILLIS = 2_000;
    private static final int DURATION_SECONDS = 8;

    @Test
    void answersAsManyWritesAsTheDisksCanLookUp() {
        try (Scenario scenario = createScenario(RaftOptions.DEFAULTS)) {
            List<Append> charges = storeCharges(scenario, 4_000);
            setLookupNanos(scenario, 5 * MILLISECOND);

            int[] answerCounts = countAnswersBySecond(scenario, 500, charges::get);

            setLookupNanos(scenario, 0);
            assertThat(Arrays.stream(answerCounts, 3, DURATION_SECONDS).sum())
                    .as("of 1,000 lookups")
                    .isGreaterThan(900);
        }
    }

    @Test
    void answersWritesThatAllWaitForOneRecord() {
        try (Scenario scenario = createScenario(RaftOptions.DEFAULTS)) {
            Append charge = storeCharges(scenario, 1).getFirst();
            setLookupNanos(scenario, 40 * MILLISECOND);

            int[] answerCounts = countAnswersBySecond(scenario, 500, _ -> charge);

            setLookupNanos(scenario, 0);
            assertThat(answerCounts[DURATION_SECONDS - 1]).as("of 25 lookups").isGreaterThan(18);
        }
    }

    @Test
    void answersAsManyWritesAsTheLinksCanReplicate() {
        RaftOptions.SizeLimits limits = RaftOptions.DEFAULTS.sizeLimits();
        RaftOptions options = RaftOptions.DEFAULTS.withSizeLimits(
                new RaftOptions.SizeLimits(128, 256, limits.applyBytes(), limits.tailBytes(), limits.backlogBytes()));
        try (Scenario scenario = createScenario(options)) {
            List.of(2, 3).forEach(nodeId -> scenario.network.delayLink(1, nodeId, 20 * MILLISECOND));

            int[] answerCounts = countAnswersBySecond(scenario, 2_000, _ -> scenario.createCharge(1));

            scenario.network.healAllNodes();
            assertThat(answerCounts[DURATION_SECONDS - 1]).isGreaterThan(answerCounts[1] * 8 / 10);
        }
    }

    @Test
    void refusesNothingAfterAStallOfAllDisksFor80Millis() {
        try (Scenario scenario = createScenario(RaftOptions.DEFAULTS)) {
            List<Append> charges = storeCharges(scenario, 4_000);
            // The lookups keep the disk 90% busy, so the backlog of the stall takes 720 ms to drain.
            setLookupNanos(scenario, 450_000);
            List<Response> responses = new ArrayList<>();

            for (int index = 0; index < charges.size(); index++) {
                if (index == 1_000) {
                    scenario.cluster.getNodes().forEach(node -> node.getDisk().stallFor(80 * MILLISECOND));
                }
                scenario.simulation.clients.sendAttempt(charges.get(index), 1, TIMEOUT_MILLIS, responses::add);
                scenario.runForMillis(index % 2);
            }
            scenario.simulation.waitUntil("every write is answered", () -> responses.size() == charges.size());

            setLookupNanos(scenario, 0);
            assertThat(responses).noneMatch(Refusal.class::isInstance);
        }
    }

    @Test
    void queuesMoreThanTheFixedLimitIfThePartitionCommitsThatWithinTheQueueingDelay() {
        assertThat(countRefusalsWithStall(150)).isZero();
        assertThat(countRefusalsWithStall(600)).isPositive();
    }

    /** Sends 500 writes per second to a partition whose fixed limit is 100 ms of them. */
    private static long countRefusalsWithStall(long stallMillis) {
        EngineOptions options = EngineOptions.DEFAULTS.withMaxPendingRequests(50);
        try (Scenario scenario =
                new Scenario(new ClusterSettings(2, 1, Integer.MAX_VALUE, RaftOptions.DEFAULTS, options), _ -> {})) {
            int writeCount = 1_500;
            List<Response> responses = new ArrayList<>();
            for (int index = 0; index < writeCount; index++) {
                if (index == 1_100) {
                    scenario.cluster.getNodes().forEach(node -> node.getDisk().stallFor(stallMillis * MILLISECOND));
                }
                scenario.simulation.clients.sendAttempt(scenario.createCharge(1), 1, TIMEOUT_MILLIS, responses::add);
                scenario.runForMillis(2);
            }
            scenario.simulation.waitUntil("every write is answered", () -> responses.size() == writeCount);
            return responses.stream().filter(Refusal.class::isInstance).count();
        }
    }

    /** Sends {@code ratePerSecond} attempts to the owner, and counts the answers that arrive within the timeout. */
    private static int[] countAnswersBySecond(Scenario scenario, int ratePerSecond, IntFunction<Write> writeByIndex) {
        int[] answerCounts = new int[2 * DURATION_SECONDS];
        long startNanos = scenario.simulation.scheduler.getNowNanos();
        int sentCount = 0;
        for (int millis = 0; millis < DURATION_SECONDS * 1_000; millis++) {
            while (sentCount < millis * ratePerSecond / 1_000) {
                long sentNanos = scenario.simulation.scheduler.getNowNanos();
                scenario.simulation.clients.sendAttempt(
                        writeByIndex.apply(sentCount++), scenario.getOwnerId(0), TIMEOUT_MILLIS, response -> {
                            long nowNanos = scenario.simulation.scheduler.getNowNanos();
                            if (!(response instanceof Refusal)
                                    && nowNanos - sentNanos <= TIMEOUT_MILLIS * MILLISECOND) {
                                answerCounts[(int) ((nowNanos - startNanos) / (1_000 * MILLISECOND))]++;
                            }
                        });
            }
            scenario.runForMillis(1);
        }
        scenario.runForMillis(TIMEOUT_MILLIS + 100);
        return answerCounts;
    }

    private static Scenario createScenario(RaftOptions raftOptions) {
        EngineOptions engineOptions = EngineOptions.DEFAULTS.withCheckpointIntervalNanos(100 * MILLISECOND);
        return new Scenario(new ClusterSettings(2, 1, Integer.MAX_VALUE, raftOptions, engineOptions), _ -> {});
    }

    private static void setLookupNanos(Scenario scenario, long nanos) {
        scenario.cluster.getNodes().forEach(node -> node.getDisk().setLookupNanos(nanos));
    }

    /** Returns charges that a checkpoint has moved to the disks, so that a repetition needs a lookup. */
    private static List<Append> storeCharges(Scenario scenario, int count) {
        List<Append> charges = new ArrayList<>();
        List<Response> responses = new ArrayList<>();
        while (charges.size() < count) {
            charges.add(scenario.createCharge(1));
            scenario.simulation.clients.executeWrite(charges.getLast(), responses::add);
        }
        scenario.simulation.waitUntil("every charge is stored", () -> responses.size() == count);
        scenario.runForMillis(1_000);
        return charges;
    }
}
