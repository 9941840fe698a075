package com.nivaro.velocity.testkit.report;

import com.nivaro.velocity.testkit.ReportJson;
import com.nivaro.velocity.testkit.history.Violation;
import com.nivaro.velocity.testkit.history.ViolationKind;
import com.nivaro.velocity.testkit.scorer.FeatureChecker;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run; {@code docs/internals/load-generator.md} defines each member. Figures cover the measured interval, and
 * verification covers the whole run.
 *
 * @param violations the first few of each kind
 * @param valid whether the generator's own p99.9 send delay was within 1 ms
 * @param limitHeld whether {@code limitFailures} is empty
 * @param startTime when the measurement began, in epoch milliseconds
 */
public record LoadReport(
        long violationCount,
        Map<ViolationKind, Long> violationCountByKind,
        List<Violation> violations,
        boolean valid,
        boolean limitHeld,
        List<String> limitFailures,
        long seed,
        long startTime,
        double durationSeconds,
        double offeredRate,
        double achievedRate,
        double declinedShare,
        int clientCount,
        int connectionCount,
        Latency authorization,
        Latency read,
        Latency refund,
        Map<String, Latency> authorizationByZone,
        Latency burstAuthorization,
        Map<String, Latency> readByMode,
        Latency cardStaleness,
        Latency merchantStaleness,
        Latency sendDelay,
        double worstIntervalLateShare,
        double longestGapMs,
        int longestGapPartition,
        double longestGapStartSecond,
        Map<String, Long> errorCountByCode,
        @Nullable SurgeReport surge,
        Verification verification,
        List<Second> timeSeries) {

    /** A distribution. Failed requests are in {@code count} and in {@code lateCount}. */
    public record Latency(long count, long lateCount, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}

    /**
     * What was verified.
     *
     * @param samplingStride every key is verified if 1, every second key if 2, and so on
     * @param feedEntryCount refunds that were also compared with the outcome feed
     * @param storedChargeCount refunded charges that were read back
     * @param unknownOutcomeCount recorded writes whose outcome had to be resolved by a retry
     * @param features null without {@code verifies_features}
     * @param auditSeconds from the end of the traffic until the verdict
     */
    public record Verification(
            int samplingStride,
            long eventCount,
            long cardAnswerCount,
            long merchantAnswerCount,
            long refundCount,
            long approvedRefundCount,
            long feedEntryCount,
            long storedChargeCount,
            long unknownOutcomeCount,
            long historyBytes,
            FeatureChecker.@Nullable Counts features,
            double auditSeconds) {}

    /**
     * The authorizations that ended in one second, which is negative before the measurement.
     *
     * @param lateCount of the authorizations that were due in this second
     * @param errorCount of all kinds of request
     */
    public record Second(
            int second, long count, long lateCount, long errorCount, double p50Ms, double p999Ms, double maxMs) {}

    public String toJson() {
        return ReportJson.toJson(this);
    }

    public String toTable() {
        return ReportTable.formatReport(this);
    }
}
