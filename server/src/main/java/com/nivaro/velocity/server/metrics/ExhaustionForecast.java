package com.nivaro.velocity.server.metrics;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Extrapolates the decline of free disk space or memory, by least squares over the last hour. Thread-safe. */
final class ExhaustionForecast {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_SAMPLE_COUNT = Duration.ofHours(1).toNanos() / SAMPLE_INTERVAL_NANOS;

    /** The log's growth to its limit after a start, or one compaction, would dominate a shorter history. */
    private static final long MIN_SAMPLE_COUNT = Duration.ofMinutes(10).toNanos() / SAMPLE_INTERVAL_NANOS;

    private record Sample(long nanos, long freeBytes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /** Ignores a sample that follows the previous one by less than 10 s. */
    synchronized void addSample(long nowNanos, long freeBytes) {
        if (samples.isEmpty() || nowNanos - samples.getLast().nanos() >= SAMPLE_INTERVAL_NANOS) {
            samples.add(new Sample(nowNanos, freeBytes));
            if (samples.size() > MAX_SAMPLE_COUNT) {
                samples.remove();
            }
        }
    }

    /** Returns infinity if the free space does not decline, or the history is too short. */
    synchronized double estimateSecondsUntilUsed(long remainingBytes) {
        if (samples.size() < MIN_SAMPLE_COUNT) {
            return Double.POSITIVE_INFINITY;
        }
        Sample first = samples.getFirst();
        double meanNanos = samples.stream()
                .mapToDouble(sample -> (double) (sample.nanos() - first.nanos()))
                .average()
                .orElseThrow();
        double covariance = 0;
        double variance = 0;
        for (Sample sample : samples) {
            double seconds = (sample.nanos() - first.nanos() - meanNanos) / 1e9;
            covariance += seconds * (first.freeBytes() - sample.freeBytes());
            variance += seconds * seconds;
        }
        return covariance > 0 ? Math.max(0, remainingBytes) * variance / covariance : Double.POSITIVE_INFINITY;
    }
}
