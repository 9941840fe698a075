package com.nivaro.velocity.simulator.cluster;

import java.util.ArrayList;
import java.util.List;

/** One clock of a machine, which can step, drift and freeze. Without a fault it shows the scheduler's time. */
public final class SimulatedClock {
    /** A larger step back than the longest pause of a node takes the clock behind its last reading, which shows. */
    private static final long MAX_HIDDEN_STEP_NANOS = 5_000 * Scheduler.MILLISECOND;

    /** Time that the clock has lost between two true instants. */
    private record Loss(long startNanos, long endNanos, long lostNanos) {}

    private final List<Loss> losses = new ArrayList<>();
    private long rateStartNanos;
    private final Scheduler scheduler;
    private final Runnable changeListener;
    private long baseTrueNanos;
    private long baseNanos;
    private double rate = 1;

    SimulatedClock(Scheduler scheduler, Runnable changeListener) {
        this.scheduler = scheduler;
        this.changeListener = changeListener;
    }

    public void stepByMillis(long millis) {
        recordStep(millis * Scheduler.MILLISECOND);
        baseNanos += millis * Scheduler.MILLISECOND;
        changeListener.run();
    }

    /** A rate of 0 freezes the clock. */
    public void setRate(double newRate) {
        endRate();
        baseNanos = getNanos();
        baseTrueNanos = scheduler.getNowNanos();
        rate = newRate;
        changeListener.run();
    }

    /** Sets the clock to the true time plus {@code offsetMillis}, at the normal rate. */
    public void setOffsetMillis(long offsetMillis) {
        endRate();
        // Only the part of the step that ends behind the true time is a loss.
        long leadNanos = getNanos() - scheduler.getNowNanos();
        recordStep(offsetMillis * Scheduler.MILLISECOND - Math.min(leadNanos, 0));
        baseTrueNanos = 0;
        baseNanos = offsetMillis * Scheduler.MILLISECOND;
        rate = 1;
        changeListener.run();
    }

    public long getTrueNanos() {
        return scheduler.getNowNanos();
    }

    /** Returns the sum of the losses that overlap a range of true time. A rate counts once it has been changed again. */
    public long getLostNanos(long fromNanos, long toNanos) {
        return losses.stream()
                .filter(loss -> loss.endNanos >= fromNanos && loss.startNanos <= toNanos)
                .mapToLong(Loss::lostNanos)
                .sum();
    }

    long getNanos() {
        return baseNanos + (long) ((double) (scheduler.getNowNanos() - baseTrueNanos) * rate);
    }

    /** Returns the true time in which the clock advances by {@code nanos}, or a minute if that is longer. */
    long toTrueDurationNanos(long nanos) {
        return (long) Math.ceil(Math.min((double) nanos / rate, 60_000.0 * Scheduler.MILLISECOND));
    }

    private void recordStep(long stepNanos) {
        if (stepNanos < 0) {
            long nowNanos = scheduler.getNowNanos();
            losses.add(new Loss(nowNanos, nowNanos, Math.min(-stepNanos, MAX_HIDDEN_STEP_NANOS)));
        }
    }

    private void endRate() {
        long nowNanos = scheduler.getNowNanos();
        if (rate < 1) {
            losses.add(new Loss(rateStartNanos, nowNanos, (long) ((double) (nowNanos - rateStartNanos) * (1 - rate))));
        }
        rateStartNanos = nowNanos;
    }
}
