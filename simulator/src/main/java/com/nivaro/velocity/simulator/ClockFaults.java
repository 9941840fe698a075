package com.nivaro.velocity.simulator;

import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedClock;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import java.util.List;
import java.util.SplittableRandom;

/** Steps, drifts and freezes the wall clock, the monotonic clock or both of one node. */
final class ClockFaults {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long[] STEPS_MILLIS = {500, -500, 5_000, -5_000, DAY_MILLIS, -DAY_MILLIS};
    private static final double[] RATES = {0, 0, 0.5, 0.9, 1.1, 2, 100};

    private static final long MAX_EXTRAPOLATION_MILLIS = 100;

    /** A node compares its monotonic clock with its wall clock, whose resolution is 1 ms. */
    private static final long UNDETECTED_LOSS_MILLIS = 4;

    private final SimulatedNode node;
    private final SplittableRandom random;
    private long firstFaultNanos = ClockTolerance.NEVER;
    private long firstLossNanos = ClockTolerance.NEVER;
    private boolean hadMonotonicFault;

    ClockFaults(SimulatedNode node, SplittableRandom random) {
        this.node = node;
        this.random = random;
    }

    /** Sets the wall clock a day off for good. */
    void offsetWallClock() {
        boolean isSlow = random.nextBoolean();
        recordFault(isSlow);
        node.setClockOffsetMillis(isSlow ? -DAY_MILLIS : DAY_MILLIS);
    }

    /** Returns the action that corrects the wall clock. */
    Runnable stepClocks() {
        long millis = STEPS_MILLIS[random.nextInt(STEPS_MILLIS.length)];
        pickClocks(millis < 0).forEach(clock -> clock.stepByMillis(millis));
        return this::correctClocks;
    }

    /** Returns the action that ends the drift or the freeze. */
    Runnable changeClockRates() {
        double rate = RATES[random.nextInt(RATES.length)];
        pickClocks(rate < 1).forEach(clock -> clock.setRate(rate));
        return this::correctClocks;
    }

    void resetRates() {
        node.getWallClock().setRate(1);
        node.getMonotonicClock().setRate(1);
    }

    /** Must follow {@link #resetRates}. */
    ClockTolerance getTolerance() {
        return new ClockTolerance(
                firstFaultNanos,
                firstLossNanos,
                hadMonotonicFault ? MAX_EXTRAPOLATION_MILLIS : 0,
                node.getId(),
                this::computeUndetectableLossNanos);
    }

    /** A node that hears no peer cannot measure the time that its two clocks lose together. */
    private long computeUndetectableLossNanos(long fromNanos, long toNanos) {
        return Math.min(
                node.getMonotonicClock().getLostNanos(fromNanos, toNanos),
                node.getWallClock().getLostNanos(fromNanos, toNanos) + UNDETECTED_LOSS_MILLIS * Scheduler.MILLISECOND);
    }

    private void recordFault(boolean isWallClockSlow) {
        long nowNanos = node.getWallClock().getTrueNanos();
        firstFaultNanos = Math.min(firstFaultNanos, nowNanos);
        firstLossNanos = isWallClockSlow ? Math.min(firstLossNanos, nowNanos) : firstLossNanos;
    }

    private void correctClocks() {
        resetRates();
        if (random.nextBoolean()) {
            node.setClockOffsetMillis(0);
        }
    }

    private List<SimulatedClock> pickClocks(boolean isSlow) {
        List<SimulatedClock> clocks = switch (random.nextInt(3)) {
            case 0 -> List.of(node.getWallClock());
            case 1 -> List.of(node.getMonotonicClock());
            default -> List.of(node.getWallClock(), node.getMonotonicClock());
        };
        recordFault(isSlow && clocks.contains(node.getWallClock()));
        hadMonotonicFault |= clocks.contains(node.getMonotonicClock());
        return clocks;
    }
}
