package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.history.Response.Appended;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Counts the changes of owner of three partitions while all nodes pause at random, in simulated time. A write per
 * millisecond keeps the heartbeats at the rate of a busy shard. {@code docs/internals/simulator.md} has the arguments.
 */
final class ElectionRateBenchmark {
    private static final long SLOW_NANOS = 65 * MILLISECOND;

    private record Counts(long electionCount, long slowCount) {
        Counts addCounts(Counts other) {
            return new Counts(electionCount + other.electionCount, slowCount + other.slowCount);
        }
    }

    private ElectionRateBenchmark() {}

    static void main(String[] arguments) {
        double share = Double.parseDouble(arguments[1]);
        RandomPauses pauses = arguments[0].equals("log-normal")
                ? RandomPauses.createLogNormal(share)
                : RandomPauses.createUniform(share, Integer.parseInt(arguments[0]));
        int runCount = Integer.parseInt(arguments[2]);
        int runSeconds = Integer.parseInt(arguments[3]);
        Counts counts = IntStream.rangeClosed(1, runCount)
                .parallel()
                .mapToObj(seed -> runCluster(pauses, seed, runSeconds))
                .reduce(new Counts(0, 0), Counts::addCounts);
        System.out.printf(
                Locale.ROOT,
                "%s elections in %.1f hours; %.3f%% of the writes failed or took over %s ms%n",
                counts.electionCount(),
                runCount * runSeconds / 3600.0,
                counts.slowCount() / (10.0 * runCount * runSeconds),
                SLOW_NANOS / MILLISECOND);
    }

    private static Counts runCluster(RandomPauses pauses, int seed, int runSeconds) {
        Scenario scenario = new Scenario(ClusterSettings.DEFAULTS, seed, _ -> {});
        // The audit of the history would take far longer than the run.
        try (Simulation simulation = scenario.simulation) {
            scenario.runForMillis(3_000);
            long epochSum = scenario.sumEpochs();
            pauses.schedulePauses(scenario, seed, runSeconds);
            long[] slowCount = {0};
            for (int step = 0; step < runSeconds * 1_000; step++) {
                long sendNanos = simulation.scheduler.getNowNanos();
                simulation.clients.sendAttempt(
                        simulation.workload.createCharge("card-" + step % 1_000, "merchant", 1),
                        1 + step % 3,
                        1_000,
                        response -> {
                            boolean isSlow = simulation.scheduler.getNowNanos() - sendNanos > SLOW_NANOS;
                            slowCount[0] += isSlow || !(response instanceof Appended) ? 1 : 0;
                        });
                scenario.runForMillis(1);
            }
            return new Counts(scenario.sumEpochs() - epochSum, slowCount[0]);
        }
    }
}
