package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.context.ClusterClock;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.processor.state.TimeSteps;

/**
 * Computes how far the {@link RetentionHorizon} must stay behind cluster time, so that only elapsed time expires events
 * ({@code journal/bugs/clocks/expiry-under-wrong-clocks.md}). Every replica measures, so a change of owner loses no time.
 */
public final class HorizonLag {
    /** The horizon gains one part in this many on elapsed time, which covers the drift of a monotonic clock. */
    private static final long DRIFT_DIVISOR = 1_000;

    /** Exceeds the error of cluster time. */
    private static final long MIN_CHANGE_MILLIS = 2_000;

    private final ClusterClock clock;

    /** A value of the horizon that was supported when elapsed time was {@link #baseElapsedMillis}, or 0. */
    private long baseTime;

    private long baseElapsedMillis;

    public HorizonLag(ClusterClock clock) {
        this.clock = clock;
    }

    /** Follows the applied state and the clock. */
    public void update(TimeSteps steps, long logTime) {
        RetentionHorizon horizon = steps.getHorizon();
        long time = horizon.getTime(logTime);
        // The peers have measured the time since the last entry, which this replica has not if it started later.
        if (logTime > 0
                && clock.getTimeMillis() > logTime
                && clock.getTimeMillis() - logTime <= clock.getPeerContinuityMillis()) {
            time += clock.getTimeMillis() - logTime;
        }
        if (horizon.getLagMillis() > 0) {
            time = Math.max(time, steps.findCatchUpTime());
        }
        if (time > getSupportedTime()) {
            setBaseTime(time);
        }
        if (isTimeCertain(logTime) && getSupportedTime() > clock.getTimeMillis()) {
            setBaseTime(clock.getTimeMillis());
        }
    }

    /** Returns the lag that the owner must log before its next entry, which is the current one if none is due. */
    long computeLagMillis(RetentionHorizon horizon, long logTime) {
        if (logTime == 0) {
            return 0;
        }
        long lagMillis = horizon.getLagMillis();
        long supportedLagMillis = Math.max(0, clock.getTimeMillis() - getSupportedTime());
        // Reads may already have seen the events expire that this leaves out.
        long requiredLagMillis = Math.min(
                supportedLagMillis,
                clock.getTimeMillis() - horizon.getTime(logTime) - RetentionHorizon.MAX_UNLOGGED_MILLIS);
        if (requiredLagMillis > lagMillis + MIN_CHANGE_MILLIS) {
            return requiredLagMillis;
        }
        boolean canShrink = supportedLagMillis == 0 || supportedLagMillis < lagMillis - MIN_CHANGE_MILLIS;
        return canShrink && (isTimeCertain(logTime) || clock.refutes(logTime)) ? supportedLagMillis : lagMillis;
    }

    private boolean isTimeCertain(long logTime) {
        return clock.isKnown() && clock.findProblem(logTime) == null;
    }

    private long getSupportedTime() {
        long elapsedMillis = clock.getElapsedMillis() - baseElapsedMillis;
        return baseTime == 0 ? 0 : baseTime + elapsedMillis + elapsedMillis / DRIFT_DIVISOR;
    }

    private void setBaseTime(long time) {
        baseTime = time;
        baseElapsedMillis = clock.getElapsedMillis();
    }
}
