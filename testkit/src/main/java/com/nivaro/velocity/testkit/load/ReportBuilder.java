package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.history.History;
import com.nivaro.velocity.testkit.history.RefundTable;
import com.nivaro.velocity.testkit.history.ViolationLog;
import com.nivaro.velocity.testkit.report.GapTracker;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.report.LoadReport.Latency;
import com.nivaro.velocity.testkit.report.LoadReport.Second;
import com.nivaro.velocity.testkit.report.LoadReport.Verification;
import com.nivaro.velocity.testkit.report.Series;
import com.nivaro.velocity.testkit.report.SeriesRecorder;
import com.nivaro.velocity.testkit.report.SurgeReport;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import com.nivaro.velocity.testkit.scorer.FeatureChecker;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Turns the measurements and the checked history of a finished run into a {@link LoadReport}. */
public final class ReportBuilder {
    /** A p99.9 is within its limit if at most this share of the values is late. */
    private static final double MAX_LATE_SHARE = 0.001;

    private static final int INTERVAL_SECONDS = 10;

    private final RunContext context;
    private final Dispatcher dispatcher;
    private final List<ZoneMetrics> zones;

    ReportBuilder(RunContext context, Dispatcher dispatcher) {
        this.context = context;
        this.dispatcher = dispatcher;
        this.zones = dispatcher.metricsBySender();
    }

    LoadReport buildReport(
            List<Second> timeSeries,
            long unknownOutcomeCount,
            FeatureChecker.@Nullable Counts featureCounts,
            double auditSeconds) {
        Workload workload = context.workload();
        ViolationLog violations = context.history().getViolations();
        long startNanos = workload.getMeasurementStartNanos();
        double durationSeconds = dispatcher.gaps().getDurationNanos() / 1e9;
        Latency authorization = summarizeSeries(zones, Series.getAuthorizations());
        Map<String, Latency> authorizationByZone =
                summarizeZones(dispatcher.clients().getZones(), zones);
        Latency burst = summarizeSeries(Series.BURST_AUTHORIZATION);
        Latency sendDelay = summarizeSeries(Series.SEND_DELAY);
        double worstIntervalLateShare = findWorstIntervalLateShare(zones, (int) Math.ceil(durationSeconds));
        List<String> limitFailures = findLimitFailures(authorizationByZone, burst, worstIntervalLateShare);
        GapTracker.Gap gap = dispatcher.gaps().findLongestGap();
        long acknowledgedCount =
                authorization.count() - sumOverZones(zones, ZoneMetrics::getMeasuredFailedAuthorizationCount);
        return new LoadReport(
                violations.getCount(),
                violations.getCountByKind(),
                violations.getExamples(),
                isSendDelayValid(sendDelay),
                limitFailures.isEmpty(),
                limitFailures,
                workload.seed(),
                context.clock().toWallMillis(startNanos),
                durationSeconds,
                workload.rate(),
                acknowledgedCount / durationSeconds,
                (double) sumOverZones(zones, ZoneMetrics::getMeasuredDeclineCount)
                        / (double) Math.max(1, acknowledgedCount),
                dispatcher.clients().getClientCount(),
                dispatcher.clients().getConnectionCount(),
                authorization,
                summarizeSeries(zones, Series.getReads()),
                summarizeSeries(Series.REFUND),
                authorizationByZone,
                burst,
                summarizeReadModes(),
                summarizeSeries(Series.CARD_STALENESS),
                summarizeSeries(Series.MERCHANT_STALENESS),
                sendDelay,
                worstIntervalLateShare,
                gap.lengthNanos() / 1e6,
                gap.partition(),
                (gap.startNanos() - startNanos) / 1e9,
                countErrors(),
                SurgeReport.summarizeSurge(workload, zones),
                summarizeVerification(unknownOutcomeCount, featureCounts, auditSeconds),
                timeSeries);
    }

    static Latency summarizeHistogram(Histogram micros, long lateCount) {
        return new Latency(
                micros.getTotalCount(),
                lateCount,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    /** Slides the interval by one second. A run shorter than the interval is one interval. */
    public static double findWorstIntervalLateShare(List<ZoneMetrics> zones, int secondCount) {
        double worstShare = 0;
        for (int start = 0; start <= Math.max(0, secondCount - INTERVAL_SECONDS); start++) {
            long count = 0;
            long lateCount = 0;
            for (int second = start; second < start + INTERVAL_SECONDS; second++) {
                for (ZoneMetrics zone : zones) {
                    count += zone.getAuthorizationCount(second);
                    lateCount += zone.getLateCount(second);
                }
            }
            worstShare = Math.max(worstShare, (double) lateCount / Math.max(1, count));
        }
        return worstShare;
    }

    public static List<String> findLimitFailures(
            Map<String, Latency> authorizationByZone, Latency burst, double worstIntervalLateShare) {
        List<String> failures = new ArrayList<>();
        authorizationByZone.forEach((zone, latency) -> {
            if (latency.count() == 0) {
                failures.add("no authorization from zone " + zone);
            }
            addLimitFailure(failures, "from zone " + zone, getLateShare(latency), MAX_LATE_SHARE);
        });
        addLimitFailure(failures, "on burst cards", getLateShare(burst), MAX_LATE_SHARE);
        addLimitFailure(failures, "in the worst 10 s", worstIntervalLateShare, ZoneMetrics.MAX_INTERVAL_LATE_SHARE);
        return failures;
    }

    public static boolean isSendDelayValid(Latency sendDelay) {
        return sendDelay.count() > 0 && getLateShare(sendDelay) <= MAX_LATE_SHARE;
    }

    private static void addLimitFailure(List<String> failures, String scope, double lateShare, double maxShare) {
        if (lateShare > maxShare) {
            failures.add(String.format(Locale.ROOT, "%.2f%% late %s", 100 * lateShare, scope));
        }
    }

    private static double getLateShare(Latency latency) {
        return (double) latency.lateCount() / Math.max(1, latency.count());
    }

    /** The metrics at index i belong to the zone at i modulo the number of zones. */
    public static Map<String, Latency> summarizeZones(List<String> zoneNames, List<ZoneMetrics> metricsBySender) {
        Map<String, Latency> latencyByZone = new LinkedHashMap<>();
        for (int zoneIndex = 0; zoneIndex < zoneNames.size(); zoneIndex++) {
            List<ZoneMetrics> metrics = IntStream.iterate(
                            zoneIndex, index -> index < metricsBySender.size(), index -> index + zoneNames.size())
                    .mapToObj(metricsBySender::get)
                    .toList();
            latencyByZone.put(zoneNames.get(zoneIndex), summarizeSeries(metrics, Series.getAuthorizations()));
        }
        return latencyByZone;
    }

    private Map<String, Latency> summarizeReadModes() {
        Map<String, Latency> latencyByMode = new LinkedHashMap<>();
        for (Series series : Series.getReads()) {
            latencyByMode.put(series.name().toLowerCase(Locale.ROOT), summarizeSeries(series));
        }
        return latencyByMode;
    }

    private Latency summarizeSeries(Series series) {
        return summarizeSeries(zones, Set.of(series));
    }

    public static Latency summarizeSeries(List<ZoneMetrics> zones, Set<Series> seriesSet) {
        Histogram total = SeriesRecorder.createHistogram();
        long lateCount = 0;
        for (ZoneMetrics zone : zones) {
            for (Series series : seriesSet) {
                total.add(zone.getRecorder(series).getMeasured());
                lateCount += zone.getRecorder(series).getMeasuredLateCount();
            }
        }
        return summarizeHistogram(total, lateCount);
    }

    private Map<String, Long> countErrors() {
        Map<String, Long> countByCode = new TreeMap<>();
        for (ErrorCode code : ErrorCode.values()) {
            long count =
                    sumOverZones(zones, zone -> zone.getMeasuredErrorCount(code).sum());
            if (count > 0) {
                countByCode.put(code.getExternalName(), count);
            }
        }
        return countByCode;
    }

    private Verification summarizeVerification(
            long unknownOutcomeCount, FeatureChecker.@Nullable Counts featureCounts, double auditSeconds) {
        History history = context.history();
        RefundTable refunds = history.getRefunds();
        return new Verification(
                context.keys().getSamplingStride(),
                history.getEvents().getRowCount(),
                history.getCardAnswerCount(),
                history.getMerchantAnswerCount(),
                refunds.getRowCount(),
                refunds.streamRows().parallel().filter(refunds::isApproved).count(),
                refunds.countFeedEntries(),
                refunds.countStoredCharges(),
                unknownOutcomeCount,
                history.getByteCount(),
                featureCounts,
                auditSeconds);
    }

    private static long sumOverZones(List<ZoneMetrics> zones, ToLongFunction<ZoneMetrics> counter) {
        return zones.stream().mapToLong(counter).sum();
    }
}
