package com.nivaro.velocity.protocol;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that continues from its last reading when its source steps back, as a faulty clock source can. Timers
 * would otherwise stop for the length of the step. Internal to Velocity, and thread-safe.
 */
public final class MonotonicClock {
    /** The clock of this process. It equals {@link System#nanoTime} until that steps back. */
    public static final MonotonicClock SYSTEM = new MonotonicClock(System::nanoTime);

    /** Limits the writes to shared memory. A smaller step back is passed on. */
    private static final long RECORDING_INTERVAL_NANOS = 1_000_000;

    private final LongSupplier source;
    private final List<Runnable> stepListeners = new CopyOnWriteArrayList<>();
    private volatile long correctionNanos;

    /** A result that is at most {@link #RECORDING_INTERVAL_NANOS} before the highest one. */
    private volatile long recordedNanos;

    public MonotonicClock(LongSupplier source) {
        this.source = source;
        recordedNanos = source.getAsLong();
    }

    /** Reads {@link #SYSTEM}. */
    public static long nanoTime() {
        return SYSTEM.readNanos();
    }

    public long readNanos() {
        // In this order, a concurrent reading cannot look like a step, and no correction is added to an earlier
        // reading.
        long earlierNanos = recordedNanos;
        long currentCorrectionNanos = correctionNanos;
        long nowNanos = source.getAsLong() + currentCorrectionNanos;
        if (nowNanos - earlierNanos < 0) {
            return correctStep();
        }
        if (nowNanos - earlierNanos >= RECORDING_INTERVAL_NANOS) {
            recordedNanos = nowNanos;
        }
        return nowNanos;
    }

    /** {@code listener} runs on the thread that notices a step, and must not block. */
    public void addStepListener(Runnable listener) {
        stepListeners.add(listener);
    }

    private long correctStep() {
        long nowNanos;
        synchronized (this) {
            long earlierNanos = recordedNanos;
            nowNanos = source.getAsLong() + correctionNanos;
            if (nowNanos - earlierNanos >= 0) {
                return nowNanos;
            }
            correctionNanos += earlierNanos + RECORDING_INTERVAL_NANOS - nowNanos;
            nowNanos = earlierNanos + RECORDING_INTERVAL_NANOS;
            recordedNanos = nowNanos;
        }
        stepListeners.forEach(Runnable::run);
        return nowNanos;
    }
}
