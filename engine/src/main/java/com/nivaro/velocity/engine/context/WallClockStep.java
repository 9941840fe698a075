package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * Measures how far the local wall clock has moved ahead of the monotonic clock. The step counts until the wall clock goes
 * back, or until {@link ClusterClock} accepts it ({@code journal/bugs/clocks/simultaneous-clock-step.md}).
 */
final class WallClockStep {
    /** The two clocks may drift apart by one part in this many. */
    private static final long DRIFT_DIVISOR = 10_000;

    /**
     * The state of one node's wall clock.
     *
     * @param stepMillis the size of the step that has not been accepted, or 0
     * @param ageMillis the monotonic time since {@link #isStepped} changed, the clock went back or the shard started
     */
    record Report(long stepMillis, long ageMillis) {

        static Report read(ByteReader reader) {
            return new Report(reader.readVarLong(), reader.readVarLong());
        }

        void write(ByteWriter writer) {
            writer.writeVarLong(stepMillis).writeVarLong(ageMillis);
        }

        boolean isStepped() {
            return stepMillis > ClusterClock.JUMP_MILLIS;
        }

        /** Returns whether this clock ran continuously while {@code other} stepped. */
        boolean wasContinuousDuring(Report other) {
            return !isStepped()
                    && other.stepMillis - stepMillis > ClusterClock.AGREEMENT_MILLIS
                    && ageMillis > other.ageMillis;
        }
    }

    private boolean hasReading;
    private long nowMillis;
    private long offsetMillis;

    /** The accepted difference between the wall and the monotonic clock, as of {@link #acceptedAtMillis}. */
    private long acceptedOffsetMillis;

    private long acceptedAtMillis;
    private long changedAtMillis;
    private long stepMillis;

    void update(long wallMillis, long nowNanos) {
        boolean wasStepped = isStepped();
        nowMillis = Math.floorDiv(nowNanos, 1_000_000);
        offsetMillis = wallMillis - nowMillis;
        stepMillis = offsetMillis - acceptedOffsetMillis - (nowMillis - acceptedAtMillis) / DRIFT_DIVISOR;
        if (!hasReading || stepMillis < -ClusterClock.JUMP_MILLIS) {
            hasReading = true;
            acceptStep();
        } else if (stepMillis < 0) {
            acceptOffset();
        }
        if (isStepped() != wasStepped) {
            changedAtMillis = nowMillis;
        }
    }

    /** Takes the last reading of the wall clock as correct. */
    void acceptStep() {
        acceptOffset();
        changedAtMillis = nowMillis;
    }

    boolean isStepped() {
        return stepMillis > ClusterClock.JUMP_MILLIS;
    }

    long getStepMillis() {
        return stepMillis;
    }

    Report getReport() {
        return new Report(stepMillis, Math.max(0, nowMillis - changedAtMillis));
    }

    private void acceptOffset() {
        acceptedOffsetMillis = offsetMillis;
        acceptedAtMillis = nowMillis;
        stepMillis = 0;
    }
}
