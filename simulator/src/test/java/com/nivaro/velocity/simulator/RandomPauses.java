package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/** Pauses each node independently, for {@code share} of its time. */
record RandomPauses(double share, double meanNanos, ToLongFunction<SplittableRandom> lengthNanos) {
    /** Each pause takes 1 ms to {@code maxMillis}. */
    static RandomPauses createUniform(double share, int maxMillis) {
        return new RandomPauses(
                share,
                (1 + maxMillis) / 2.0 * MILLISECOND,
                random -> random.nextLong(MILLISECOND, maxMillis * MILLISECOND + 1));
    }

    /** As on virtual machines that share their host: a median of 5.5 ms, and up to 380 ms. */
    static RandomPauses createLogNormal(double share) {
        double medianNanos = 5.5 * MILLISECOND;
        return new RandomPauses(
                share,
                medianNanos * Math.exp(0.5),
                random -> Math.min(380 * MILLISECOND, (long) (medianNanos * Math.exp(random.nextGaussian()))));
    }

    void schedulePauses(Scenario scenario, long seed, int durationSeconds) {
        SplittableRandom random = new SplittableRandom(seed);
        double meanIntervalNanos = meanNanos * (1 - share) / share;
        long endNanos = durationSeconds * 1_000L * MILLISECOND;
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            for (long nanos = 0; nanos < endNanos; ) {
                nanos += (long) (random.nextExponential() * meanIntervalNanos);
                if (nanos < endNanos) {
                    scenario.simulation.scheduler.schedule(nanos, () -> node.setPaused(true));
                    nanos += lengthNanos.applyAsLong(random);
                    scenario.simulation.scheduler.schedule(nanos, () -> node.setPaused(false));
                }
            }
        }
    }
}
