package com.nivaro.velocity.testkit.report;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** One distribution, in microseconds. Any thread records; one thread at a time collects. */
public final class SeriesRecorder {
    private static final long MAX_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int MEASURED = 0;
    private static final int PHASE_COUNT = 2;

    /** A zone usually has two client threads, which would contend for one recorder's counters. */
    private static final int STRIPE_COUNT = 2;

    private final long measurementStartNanos;
    private final long limitNanos;

    /** Indexed by {@code stripe * PHASE_COUNT + phase}, as is {@link #intervals}. */
    private final Recorder[] recorders = new Recorder[STRIPE_COUNT * PHASE_COUNT];

    private final Histogram[] intervals = new Histogram[recorders.length];
    private final AtomicLongArray lateCountByPhase = new AtomicLongArray(PHASE_COUNT);
    private final Histogram measured = createHistogram();

    SeriesRecorder(long measurementStartNanos, long limitNanos) {
        this.measurementStartNanos = measurementStartNanos;
        this.limitNanos = limitNanos;
        Arrays.setAll(recorders, _ -> new Recorder(MAX_MICROS, SIGNIFICANT_DIGITS));
        Arrays.setAll(intervals, index -> recorders[index].getIntervalHistogram());
    }

    public static Histogram createHistogram() {
        return new Histogram(MAX_MICROS, SIGNIFICANT_DIGITS);
    }

    /** Records a value of the request that was due at {@code intendedNanos}, and returns whether it is late. */
    public boolean recordValue(long intendedNanos, long valueNanos) {
        // A branch would first be taken when the measurement starts, and deoptimize the data path at that moment.
        int phase = (int) ((intendedNanos - measurementStartNanos) >>> (Long.SIZE - 1));
        int stripe = (int) (Thread.currentThread().threadId() % STRIPE_COUNT);
        recorders[stripe * PHASE_COUNT + phase].recordValue(Math.clamp(valueNanos / 1000, 0, MAX_MICROS));
        if (valueNanos <= limitNanos) {
            return false;
        }
        lateCountByPhase.incrementAndGet(phase);
        return true;
    }

    /** Adds the values since the previous call to {@code interval}, and the measured ones to the total. */
    public void collectInterval(Histogram interval) {
        for (int index = 0; index < recorders.length; index++) {
            intervals[index] = recorders[index].getIntervalHistogram(intervals[index]);
            interval.add(intervals[index]);
            if (index % PHASE_COUNT == MEASURED) {
                measured.add(intervals[index]);
            }
        }
    }

    public Histogram getMeasured() {
        return measured;
    }

    public long getMeasuredLateCount() {
        return lateCountByPhase.get(MEASURED);
    }
}
