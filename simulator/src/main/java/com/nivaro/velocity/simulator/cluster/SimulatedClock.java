package com.nivaro.velocity.simulator.cluster;

/** One clock of a machine, which can step, drift and freeze. Without a fault it shows the scheduler's time. */
public final class SimulatedClock {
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
        baseNanos += millis * Scheduler.MILLISECOND;
        changeListener.run();
    }

    /** A rate of 0 freezes the clock. */
    public void setRate(double newRate) {
        baseNanos = getNanos();
        baseTrueNanos = scheduler.getNowNanos();
        rate = newRate;
        changeListener.run();
    }

    /** Sets the clock to the true time plus {@code offsetMillis}, at the normal rate. */
    public void setOffsetMillis(long offsetMillis) {
        baseTrueNanos = 0;
        baseNanos = offsetMillis * Scheduler.MILLISECOND;
        rate = 1;
        changeListener.run();
    }

    long getNanos() {
        return baseNanos + (long) ((double) (scheduler.getNowNanos() - baseTrueNanos) * rate);
    }

    /** Returns the true time in which the clock advances by {@code nanos}, or a minute if that is longer. */
    long toTrueDurationNanos(long nanos) {
        return (long) Math.ceil(Math.min((double) nanos / rate, 60_000.0 * Scheduler.MILLISECOND));
    }
}
