package com.nivaro.velocity.server.metrics;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rate and latency of one kind of request over the last few samples, as counters of the node's status. */
final class RecentTraffic {
    private static final int INTERVAL_COUNT = 5;

    private record Sample(long nanos, long[] bucketCounts) {}

    private final String counterPrefix;
    private final List<DurationHistogram> histograms;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private volatile Map<String, Long> counters = Map.of();

    RecentTraffic(String counterPrefix, List<DurationHistogram> histograms) {
        this.counterPrefix = counterPrefix;
        this.histograms = histograms;
    }

    /** Thread-safe. The percentiles are absent if there was no request. */
    Map<String, Long> getCounters() {
        return counters;
    }

    /** {@code nowNanos} must rise from call to call. */
    void addSample(long nowNanos) {
        long[] totals = new long[DurationHistogram.BUCKET_COUNT];
        for (DurationHistogram histogram : histograms) {
            long[] bucketCounts = histogram.getBucketCounts();
            Arrays.setAll(totals, index -> totals[index] + bucketCounts[index]);
        }
        Sample oldest = samples.size() == INTERVAL_COUNT ? samples.remove() : samples.peek();
        samples.add(new Sample(nowNanos, totals));
        if (oldest != null) {
            long[] recentCounts = new long[totals.length];
            Arrays.setAll(recentCounts, index -> totals[index] - oldest.bucketCounts()[index]);
            counters = computeCounters(recentCounts, nowNanos - oldest.nanos());
        }
    }

    private Map<String, Long> computeCounters(long[] bucketCounts, long elapsedNanos) {
        long requestCount = Arrays.stream(bucketCounts).sum();
        Map<String, Long> result = new HashMap<>();
        result.put(counterPrefix + "s_per_second", Math.round(requestCount * 1e9 / elapsedNanos));
        if (requestCount > 0) {
            result.put(counterPrefix + "_p50_nanos", DurationHistogram.estimateQuantileNanos(bucketCounts, 0.5));
            result.put(counterPrefix + "_p99_nanos", DurationHistogram.estimateQuantileNanos(bucketCounts, 0.99));
        }
        return result;
    }
}
