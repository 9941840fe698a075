package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.report.LoadReport.Second;
import com.nivaro.velocity.testkit.report.Series;
import com.nivaro.velocity.testkit.report.SeriesRecorder;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import com.nivaro.velocity.testkit.workload.RunClock;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.HdrHistogram.Histogram;

/** Collects the histograms every second, prints a line of progress and builds the time series. */
public final class ProgressMonitor {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** How long after its timeout the client may take to complete a request. */
    private static final Duration COMPLETION_MARGIN = Duration.ofSeconds(30);

    private final Workload workload;
    private final RunClock clock;
    private final List<ZoneMetrics> zones;
    private final PrintStream out;
    private final IntFunction<String> lineSuffix;
    private final Histogram authorizations = SeriesRecorder.createHistogram();
    private final Histogram earlierAuthorizations = SeriesRecorder.createHistogram();
    private final List<Second> seconds = new ArrayList<>();
    private long previousErrorCount;

    public ProgressMonitor(
            Workload workload,
            RunClock clock,
            List<ZoneMetrics> zones,
            PrintStream out,
            IntFunction<String> lineSuffix) {
        this.workload = workload;
        this.clock = clock;
        this.zones = zones;
        this.out = out;
        this.lineSuffix = lineSuffix;
    }

    void monitorTraffic(BooleanSupplier isSendingDone, Runnable housekeeping) throws InterruptedException {
        monitorTraffic(isSendingDone, housekeeping, COMPLETION_MARGIN);
    }

    /**
     * Runs until sending has ended and no request is pending, and calls {@code housekeeping} about every 20 ms. Throws if
     * a request is pending {@code completionMargin} after its timeout.
     */
    public void monitorTraffic(BooleanSupplier isSendingDone, Runnable housekeeping, Duration completionMargin)
            throws InterruptedException {
        long startNanos = workload.getMeasurementStartNanos();
        long deadlineNanos = workload.getEndNanos()
                + 2 * workload.timeout().toNanos()
                + workload.maxAttemptCount() * workload.attemptTimeout().toNanos()
                + completionMargin.toNanos();
        int second = (int) Math.floorDiv(-startNanos, SECOND_NANOS);
        while (!isSendingDone.getAsBoolean() || getPendingCount() > 0) {
            housekeeping.run();
            long nowNanos = clock.getNanos();
            if (nowNanos > deadlineNanos) {
                throw new IllegalStateException(
                        "%s requests were not completed after their timeout".formatted(getPendingCount()));
            }
            long secondEndNanos = startNanos + (second + 1) * SECOND_NANOS;
            if (nowNanos >= secondEndNanos) {
                printSecond(collectSecond(second++));
            } else {
                clock.sleepUntil(Math.min(secondEndNanos, nowNanos + POLL_NANOS));
            }
        }
        collectSecond(second);
    }

    /** Returns the time series, whose late counts are final only after the traffic has ended. */
    List<Second> getTimeSeries() {
        return seconds.stream()
                .map(entry -> new Second(
                        entry.second(),
                        entry.count(),
                        zones.stream()
                                .mapToLong(zone -> zone.getLateCount(entry.second()))
                                .sum(),
                        entry.errorCount(),
                        entry.p50Ms(),
                        entry.p999Ms(),
                        entry.maxMs()))
                .toList();
    }

    private long getPendingCount() {
        return zones.stream().mapToLong(ZoneMetrics::getPendingCount).sum();
    }

    private Second collectSecond(int second) {
        authorizations.reset();
        for (ZoneMetrics zone : zones) {
            Series.getAuthorizations()
                    .forEach(series -> zone.getRecorder(series).addValuesTo(authorizations));
        }
        authorizations.subtract(earlierAuthorizations);
        earlierAuthorizations.add(authorizations);
        long errorCount = zones.stream().mapToLong(ZoneMetrics::getErrorCount).sum();
        LoadReport.Latency latency = ReportBuilder.summarizeHistogram(authorizations, 0);
        Second entry = new Second(
                second,
                latency.count(),
                /* lateCount= */ 0,
                errorCount - previousErrorCount,
                latency.p50Ms(),
                latency.p999Ms(),
                latency.maxMs());
        previousErrorCount = errorCount;
        seconds.add(entry);
        return entry;
    }

    private void printSecond(Second entry) {
        // One write, so that lines of other threads do not end up inside this one.
        out.println(String.format(
                Locale.ROOT,
                "%7s %,10d/s  p50 %7.2f ms  p99.9 %7.2f ms  max %7.2f ms  errors %,d%s",
                entry.second() < 0 ? "warm-up" : (entry.second() + 1) + " s",
                entry.count(),
                entry.p50Ms(),
                entry.p999Ms(),
                entry.maxMs(),
                entry.errorCount(),
                lineSuffix.apply(entry.second())));
    }
}
