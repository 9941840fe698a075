package com.nivaro.velocity.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A thread-safe histogram of durations. Unlike the Prometheus client's, it takes weighted samples, and a writer never
 * shares a lock with a scrape.
 */
public final class DurationHistogram {
    private static final double NANOS_PER_SECOND = 1e9;

    /** Six buckets per decade from 100 us to 70 s, and one for the rest. */
    private static final long[] UPPER_BOUNDS_NANOS = LongStream.iterate(
                    10_000, scale -> scale <= 1_000_000_000, scale -> scale * 10)
            .flatMap(scale -> LongStream.of(10, 15, 20, 30, 50, 70).map(step -> step * scale))
            .toArray();

    private static final double[] UPPER_BOUNDS_SECONDS = DoubleStream.concat(
                    Arrays.stream(UPPER_BOUNDS_NANOS).mapToDouble(nanos -> nanos / NANOS_PER_SECOND),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    static final int BUCKET_COUNT = UPPER_BOUNDS_SECONDS.length;

    private final AtomicLongArray counts = new AtomicLongArray(BUCKET_COUNT);
    private final DoubleAdder sumNanos = new DoubleAdder();

    /** Interpolates linearly inside a bucket, as PromQL does. {@code bucketCounts} must not be all zero. */
    static long estimateQuantileNanos(long[] bucketCounts, double quantile) {
        double remainingCount = quantile * Arrays.stream(bucketCounts).sum();
        long lowerBound = 0;
        for (int index = 0; index < UPPER_BOUNDS_NANOS.length; index++) {
            if (remainingCount <= bucketCounts[index]) {
                return lowerBound
                        + Math.round((UPPER_BOUNDS_NANOS[index] - lowerBound) * remainingCount / bucketCounts[index]);
            }
            remainingCount -= bucketCounts[index];
            lowerBound = UPPER_BOUNDS_NANOS[index];
        }
        return lowerBound;
    }

    public void addSample(long durationNanos) {
        addSample(durationNanos, 1);
    }

    void addSample(long durationNanos, long weight) {
        int index = Arrays.binarySearch(UPPER_BOUNDS_NANOS, durationNanos);
        counts.addAndGet(index < 0 ? -index - 1 : index, weight);
        sumNanos.add((double) durationNanos * weight);
    }

    long[] getBucketCounts() {
        return IntStream.range(0, BUCKET_COUNT).mapToLong(counts::get).toArray();
    }

    HistogramDataPointSnapshot createDataPoint(Labels labels) {
        return HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, getBucketCounts()))
                .sum(sumNanos.sum() / NANOS_PER_SECOND)
                .labels(labels)
                .build();
    }
}
