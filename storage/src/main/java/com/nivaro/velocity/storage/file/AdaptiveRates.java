package com.nivaro.velocity.storage.file;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Sets the rates of a node's optional work, such as copies and backfills, by the latency that it causes. Each interval has a
 * penalty that grows with its slowest request and log write. A rate falls only by the part of it that exceeds the baseline
 * without such work, so a disk or a host that is slow by itself does not stall the work. Thread-safe, and no caller but {@link
 * #endInterval} takes a lock. Measurements: {@code journal/design/adaptive-rates.md}.
 */
public final class AdaptiveRates {
    public static final Duration INTERVAL = Duration.ofMillis(100);

    /** Shorter durations have no penalty. They leave a margin to the 20 ms that a client may wait. */
    private static final double SLOW_REQUEST_NANOS = TimeUnit.MILLISECONDS.toNanos(14);

    private static final double SLOW_LOG_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A penalty is the logarithm of the factor by which a rate falls: 1.7 for a request of 20 ms. It ends at 74 ms. */
    private static final double PENALTY_EXPONENT = 1.5;

    private static final double MAX_PENALTY = 2.5;

    /** The limits of the change in one interval. */
    private static final double MAX_FALL = Math.log(3);

    private static final double MAX_RISE = Math.log(1.5);

    /** At or below its initial value, a rate falls by at most this plus the previous interval's penalty, so one delay costs it 14%. */
    private static final double MAX_ISOLATED_FALL = 0.15;

    /** A penalty counts 1 + this × the baseline times less, because on a node with frequent delays each one says little. */
    private static final double NOISE_DAMPING = 8;

    /** The growth of a rate per interval. It rises to the maximum in 10 s without a reduction. */
    private static final double MIN_GROWTH = 0.01;

    private static final double MAX_GROWTH = 0.06;
    private static final double GROWTH_STEP = 0.0005;

    /** The factor by which work may raise the penalty that the node has without it. */
    private static final double BASELINE_TOLERANCE = 1.25;

    /** A request of about 40 ms. A higher baseline would hide any further delay. */
    private static final double MAX_BASELINE = 1.6;

    /** The weights of an interval in the baseline. */
    private static final double IDLE_WEIGHT = 0.03;

    private static final double PROBE_WEIGHT = 0.15;

    /**
     * In a probe, all work runs at its minimum, so that the baseline can be measured. It follows the wall clock, because a
     * node also has the load of its peers' work. Its first intervals only let the queues drain.
     */
    private static final long PROBE_PERIOD_MILLIS = 8000;

    private static final long PROBE_MILLIS = 900;
    private static final long PROBE_DRAIN_MILLIS = 300;

    private final List<Rate> rates = new CopyOnWriteArrayList<>();
    private final LongAccumulator slowestRequestNanos = new LongAccumulator(Math::max, 0);
    private final LongAccumulator slowestLogWriteNanos = new LongAccumulator(Math::max, 0);
    private volatile boolean isProbing;
    private double baselinePenalty;
    private long periodNumber;

    /** The rate of one kind of work, in any unit per second. */
    public final class Rate {
        private final double minimum;
        private final double initial;
        private final double maximum;
        private final AtomicBoolean isUsed = new AtomicBoolean();
        private final AtomicBoolean hasLimited = new AtomicBoolean();
        private volatile double value;
        private double growth = MAX_GROWTH;
        private double previousPenalty;

        /** The highest value at which work has waited, or the initial one. A rate that limits nothing recovers only that far. */
        private double ceiling;

        private Rate(double minimum, double initial, double maximum) {
            this.minimum = minimum;
            this.initial = initial;
            this.maximum = maximum;
            value = initial;
            ceiling = initial;
        }

        /** Returns the rate for a step of the work. It exceeds its earlier values only while it {@code isLimiting}, so that work waits for it. */
        public double acquireRate(boolean isLimiting) {
            isUsed.set(true);
            if (isLimiting) {
                hasLimited.set(true);
            }
            return isProbing ? minimum : value;
        }

        public double getValue() {
            return value;
        }

        /** Returns whether the work has run in the interval. */
        private boolean adaptValue(double excessPenalty) {
            boolean wasLimiting = hasLimited.getAndSet(false);
            if (!isUsed.getAndSet(false)) {
                // The next work meets another load.
                value *= Math.pow(initial / value, MIN_GROWTH);
                ceiling = Math.max(initial, value);
                previousPenalty = 0;
                return false;
            }
            if (!isProbing) {
                growth = excessPenalty > 0 ? MIN_GROWTH : Math.min(MAX_GROWTH, growth + GROWTH_STEP);
                double lastingPenalty = Math.min(excessPenalty, previousPenalty + MAX_ISOLATED_FALL);
                previousPenalty = Math.max(0, excessPenalty);
                double next = Math.max(computeValue(excessPenalty), Math.min(initial, computeValue(lastingPenalty)));
                ceiling = wasLimiting ? Math.max(ceiling, next) : ceiling;
                value = Math.min(next, ceiling);
            }
            return true;
        }

        private double computeValue(double penalty) {
            return Math.clamp(value * Math.exp(Math.clamp(growth - penalty, -MAX_FALL, MAX_RISE)), minimum, maximum);
        }
    }

    /** The rate keeps its {@code minimum} even on a congested node, so that the work always ends. */
    public Rate createRate(double minimum, double initial, double maximum) {
        var rate = new Rate(minimum, initial, maximum);
        rates.add(rate);
        return rate;
    }

    public Pacer createPacer(long minBytesPerSecond, long initialBytesPerSecond, long maxBytesPerSecond) {
        Rate rate = createRate((double) minBytesPerSecond, (double) initialBytesPerSecond, (double) maxBytesPerSecond);
        return new Pacer(rate::acquireRate);
    }

    public void recordRequest(long durationNanos) {
        slowestRequestNanos.accumulate(durationNanos);
    }

    public void recordLogWrite(long durationNanos) {
        slowestLogWriteNanos.accumulate(durationNanos);
    }

    /** Call it every {@link #INTERVAL}. */
    public synchronized void endInterval(long wallMillis) {
        double slowness = Math.max(
                slowestRequestNanos.getThenReset() / SLOW_REQUEST_NANOS,
                slowestLogWriteNanos.getThenReset() / SLOW_LOG_WRITE_NANOS);
        double penalty = Math.clamp(PENALTY_EXPONENT * Math.log(slowness), 0, MAX_PENALTY);
        double excessPenalty = (penalty - BASELINE_TOLERANCE * baselinePenalty) / (1 + NOISE_DAMPING * baselinePenalty);
        boolean hasWork = false;
        for (Rate rate : rates) {
            hasWork |= rate.adaptValue(excessPenalty);
        }
        long periodMillis = Math.floorMod(wallMillis, PROBE_PERIOD_MILLIS);
        if (isProbing ? periodMillis > PROBE_DRAIN_MILLIS : !hasWork) {
            double weight = isProbing ? PROBE_WEIGHT : IDLE_WEIGHT;
            baselinePenalty = Math.min(MAX_BASELINE, baselinePenalty + weight * (penalty - baselinePenalty));
        }
        if (periodNumber != wallMillis / PROBE_PERIOD_MILLIS) {
            periodNumber = wallMillis / PROBE_PERIOD_MILLIS;
            // The baseline may be too high, or too low.
            isProbing = hasWork
                    && (baselinePenalty > MIN_GROWTH || rates.stream().anyMatch(rate -> rate.value < rate.initial / 2));
        }
        isProbing &= periodMillis < PROBE_MILLIS;
    }
}
