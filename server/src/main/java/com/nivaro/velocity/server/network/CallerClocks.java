package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.ClockDifferences;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares callers' wall clocks with cluster time, which nothing else can show to be wrong if two zones' clocks agree. No
 * caller changes that time ({@code journal/design/caller-clocks.md}). Thread-safe.
 */
public final class CallerClocks {
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** Keeps the shards from writing one cache line in every iteration. */
    private static final long RESOLUTION_MILLIS = 100;

    /** Exceeds the interval at which an idle Java client sends its time. */
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Keeps the arithmetic on a caller's value from overflowing. */
    private static final long MAX_CALLER_MILLIS = 1L << 50;

    /** Cluster time, and the node's own clocks at that instant. */
    private record Sample(long clusterMillis, long wallMillis, long nanos) {}

    private record Report(long differenceMillis, long nanos) {}

    private final long toleranceMillis;
    private final InstantSource wallClock;

    private volatile @Nullable Sample lastSample;
    private volatile @Nullable Report lastReport;

    public CallerClocks(long toleranceMillis, InstantSource wallClock) {
        this.toleranceMillis = toleranceMillis;
        this.wallClock = wallClock;
    }

    public void updateClusterTime(long timeMillis, long nowNanos) {
        Sample previous = lastSample;
        if (previous == null || Math.abs(timeMillis - previous.clusterMillis) > RESOLUTION_MILLIS) {
            lastSample = new Sample(timeMillis, wallClock.millis(), nowNanos);
        }
    }

    /**
     * Returns the least that the caller's clock is ahead of cluster time, as a negative number if it is behind, or 0 if it
     * may be within the tolerance. The caller has read {@code callerMillis} between {@code earliestNanos} and {@code nowNanos}. A
     * delay only widens that interval, and so is never taken for a difference; nor is one wrong clock of this node. Until cluster time is
     * known, the node's wall clock stands in for it.
     */
    public long measureDifference(long callerMillis, long earliestNanos, long nowNanos) {
        long wallMillis = wallClock.millis();
        long maxAgeMillis = Math.ceilDiv(Math.max(0, nowNanos - earliestNanos), NANOS_PER_MILLI);
        Sample sample = lastSample;
        if (sample == null) {
            return findDifference(callerMillis, maxAgeMillis, wallMillis, wallMillis);
        }
        long maxElapsedMillis = Math.max(wallMillis - sample.wallMillis, (nowNanos - sample.nanos) / NANOS_PER_MILLI);
        long differenceMillis = findDifference(
                callerMillis, maxAgeMillis, sample.clusterMillis, sample.clusterMillis + Math.max(0, maxElapsedMillis));
        if (differenceMillis != 0) {
            lastReport = new Report(differenceMillis, nowNanos);
        }
        return differenceMillis;
    }

    public void addCounters(Map<String, Long> counters, long nowNanos) {
        Report report = lastReport;
        if (report != null && nowNanos - report.nanos < REPORT_NANOS) {
            counters.put(ClockDifferences.COUNTER_NAME, report.differenceMillis);
        }
    }

    /** Compares a caller's time, which is at most {@code maxAgeMillis} old, with a present between {@code minMillis} and {@code maxMillis}. */
    private long findDifference(long callerMillis, long maxAgeMillis, long minMillis, long maxMillis) {
        long boundedMillis = Math.clamp(callerMillis, 0, MAX_CALLER_MILLIS);
        long leadMillis = boundedMillis - maxMillis;
        long lagMillis = minMillis - (boundedMillis + maxAgeMillis);
        return leadMillis > toleranceMillis ? leadMillis : lagMillis > toleranceMillis ? -lagMillis : 0;
    }
}
