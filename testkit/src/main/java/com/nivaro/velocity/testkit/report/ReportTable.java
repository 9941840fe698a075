package com.nivaro.velocity.testkit.report;

import com.nivaro.velocity.testkit.report.LoadReport.Latency;
import com.nivaro.velocity.testkit.report.LoadReport.Verification;
import com.nivaro.velocity.testkit.scorer.FeatureChecker;
import com.nivaro.velocity.testkit.scorer.FeatureFreshness;
import java.util.Formatter;
import java.util.Locale;

/** Formats a {@link LoadReport} for a terminal, with the verdicts last. */
final class ReportTable {
    private ReportTable() {}

    static String formatReport(LoadReport report) {
        Formatter out = new Formatter(Locale.ROOT);
        out.format("%-26s %13s %11s %9s %9s %9s %9s%n", "", "count", "late", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
        addRow(out, "authorization", report.authorization());
        report.authorizationByZone().forEach((zone, latency) -> addRow(out, "  from zone " + zone, latency));
        addRow(out, "  burst cards", report.burstAuthorization());
        addRow(out, "read", report.read());
        report.readByMode().forEach((mode, latency) -> addRow(out, "  " + mode.replace('_', ' '), latency));
        addRow(out, "refund", report.refund());
        addRow(out, "card staleness", report.cardStaleness());
        addRow(out, "merchant staleness", report.merchantStaleness());
        addRow(out, "send delay", report.sendDelay());
        out.format(
                "%nRate         %,.0f/s offered, %,.0f/s acknowledged, for %.0f s on %s connections of %s clients%n",
                report.offeredRate(),
                report.achievedRate(),
                report.durationSeconds(),
                report.connectionCount(),
                report.clientCount());
        if (report.declinedShare() > 0) {
            out.format("Declined     %.2f%%%n", 100 * report.declinedShare());
        }
        out.format("Errors       %s%n", report.errorCountByCode().isEmpty() ? "none" : report.errorCountByCode());
        out.format("Worst 10 s   %.3f%% late%n", 100 * report.worstIntervalLateShare());
        out.format(
                "Longest gap  %.1f ms without an acknowledgement from partition %s, at %.1f s%n",
                report.longestGapMs(), report.longestGapPartition(), report.longestGapStartSecond());
        SurgeReport surge = report.surge();
        if (surge != null) {
            out.format(
                    "Surge        %,.0f/s offered, %,.0f/s acknowledged; latency %s%n",
                    surge.offeredRate(),
                    surge.answeredRate(),
                    surge.recoverySeconds() == null
                            ? "did not recover"
                            : "recovered after %s s".formatted(surge.recoverySeconds()));
        }
        out.format("Generator    %s%n", report.valid() ? "valid" : "invalid: p99.9 of its send delay is above 1 ms");
        out.format(
                "Limit        %s%n",
                report.limitHeld() ? "held" : "missed: " + String.join("; ", report.limitFailures()));
        addVerification(out, report);
        return out.toString();
    }

    private static void addVerification(Formatter out, LoadReport report) {
        Verification verified = report.verification();
        out.format(
                "Verified     %s: %,d events, %,d card answers, %,d merchant answers%n",
                verified.samplingStride() == 1 ? "every key" : "hot keys and 1 in " + verified.samplingStride(),
                verified.eventCount(),
                verified.cardAnswerCount(),
                verified.merchantAnswerCount());
        out.format(
                "             every refund: %,d, of which %,d approved; %,d writes had an unknown outcome%n",
                verified.refundCount(), verified.approvedRefundCount(), verified.unknownOutcomeCount());
        out.format(
                "             read back: %,d feed entries, %,d refunded charges; the audit took %.0f s%n",
                verified.feedEntryCount(), verified.storedChargeCount(), verified.auditSeconds());
        FeatureChecker.Counts features = verified.features();
        if (features != null) {
            out.format(
                    "             features: %,d answers exactly, %,d within bounds, %,d missing; %,d verdicts%n",
                    features.exactCount(), features.boundedCount(), features.missingCount(), features.verdictCount());
            FeatureFreshness.Summary secondary = features.secondaryKeys();
            if (secondary != null) {
                out.format(
                        "             secondary keys: %.3f%% missing; staleness p50 %d, p99.9 %d, max %d ms%n",
                        100 * secondary.missingShare(), secondary.p50Ms(), secondary.p999Ms(), secondary.maxMs());
            }
        }
        report.violations().forEach(violation -> out.format("  %s%n", violation));
        out.format(
                "Violations   %,d%s%n",
                report.violationCount(), report.violationCount() == 0 ? "" : " " + report.violationCountByKind());
    }

    private static void addRow(Formatter out, String name, Latency latency) {
        out.format(
                "%-26s %,13d %,11d %9.2f %9.2f %9.2f %9.2f%n",
                name,
                latency.count(),
                latency.lateCount(),
                latency.p50Ms(),
                latency.p99Ms(),
                latency.p999Ms(),
                latency.maxMs());
    }
}
