package com.nivaro.velocity.testkit.report;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** One distribution since the start of the run, in microseconds. Thread-safe. */
public final class SeriesRecorder {
    /** A latency that nodes on shared CPUs do not reach continuously. */
    public static final long STALL_MILLIS = 500;

    private static final long MAX_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int MEASURED = 0;
    private static final int UNMEASURED = 1;

    private final long measurementStartNanos;
    private final long limitNanos;
    private final Histogram[] histogramByPhase = {
        new AtomicHistogram(MAX_MICROS, SIGNIFICANT_DIGITS), new AtomicHistogram(MAX_MICROS, SIGNIFICANT_DIGITS)
    };
    private final AtomicLongArray lateCountByPhase = new AtomicLongArray(histogramByPhase.length);

    SeriesRecorder(long measurementStartNanos, long limitNanos) {
        this.measurementStartNanos = measurementStartNanos;
        this.limitNanos = limitNanos;
    }

    public static Histogram createHistogram() {
        return new Histogram(MAX_MICROS, SIGNIFICANT_DIGITS);
    }

    boolean isLate(long valueNanos) {
        return valueNanos > limitNanos;
    }

    /** Records a value of the request that was due at {@code intendedNanos}. {@link #getCount} rises last. */
    public void recordValue(long intendedNanos, long valueNanos) {
        // A branch would first be taken when the measurement starts, and deoptimize the data path at that moment.
        int phase = (int) ((intendedNanos - measurementStartNanos) >>> (Long.SIZE - 1));
        if (isLate(valueNanos)) {
            lateCountByPhase.incrementAndGet(phase);
        }
        histogramByPhase[phase].recordValue(Math.clamp(valueNanos / 1000, 0, MAX_MICROS));
    }

    /** Adds the values of all phases to {@code total}. */
    public void addValuesTo(Histogram total) {
        total.add(histogramByPhase[UNMEASURED]);
        total.add(histogramByPhase[MEASURED]);
    }

    /** Returns the number of values of all phases. */
    long getCount() {
        return histogramByPhase[UNMEASURED].getTotalCount() + histogramByPhase[MEASURED].getTotalCount();
    }

    public Histogram getMeasured() {
        return histogramByPhase[MEASURED];
    }

    public long getMeasuredStalledCount() {
        return getMeasured().getCountBetweenValues(TimeUnit.MILLISECONDS.toMicros(STALL_MILLIS), MAX_MICROS);
    }

    public long getMeasuredLateCount() {
        return lateCountByPhase.get(MEASURED);
    }
}
