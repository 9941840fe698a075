package com.nivaro.velocity.testkit.load;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** One distribution, in microseconds. Any thread records; one thread at a time collects. */
final class SeriesRecorder {
    private static final long MAX_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int MEASURED = 0;

    private final long measurementStartNanos;
    private final long limitNanos;
    private final Recorder[] recorderByPhase = {createRecorder(), createRecorder()};
    private final Histogram[] intervalByPhase = {
        recorderByPhase[0].getIntervalHistogram(), recorderByPhase[1].getIntervalHistogram()
    };
    private final AtomicLongArray lateCountByPhase = new AtomicLongArray(2);
    private final Histogram measured = createHistogram();

    SeriesRecorder(long measurementStartNanos, long limitNanos) {
        this.measurementStartNanos = measurementStartNanos;
        this.limitNanos = limitNanos;
    }

    static Histogram createHistogram() {
        return new Histogram(MAX_MICROS, SIGNIFICANT_DIGITS);
    }

    private static Recorder createRecorder() {
        return new Recorder(MAX_MICROS, SIGNIFICANT_DIGITS);
    }

    /** Records a value of the request that was due at {@code intendedNanos}, and returns whether it is late. */
    boolean recordValue(long intendedNanos, long valueNanos) {
        // A branch would first be taken when the measurement starts, and deoptimize the data path at that moment.
        int phase = (int) ((intendedNanos - measurementStartNanos) >>> (Long.SIZE - 1));
        recorderByPhase[phase].recordValue(Math.clamp(valueNanos / 1000, 0, MAX_MICROS));
        if (valueNanos <= limitNanos) {
            return false;
        }
        lateCountByPhase.incrementAndGet(phase);
        return true;
    }

    /** Adds the values since the previous call to {@code interval}, and the measured ones to the total. */
    void collectInterval(Histogram interval) {
        for (int phase = 0; phase < recorderByPhase.length; phase++) {
            intervalByPhase[phase] = recorderByPhase[phase].getIntervalHistogram(intervalByPhase[phase]);
            interval.add(intervalByPhase[phase]);
        }
        measured.add(intervalByPhase[MEASURED]);
    }

    Histogram getMeasured() {
        return measured;
    }

    long getMeasuredLateCount() {
        return lateCountByPhase.get(MEASURED);
    }
}
