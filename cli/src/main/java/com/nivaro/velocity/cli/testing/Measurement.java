package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.testkit.faults.FaultBenchmarkReport;
import com.nivaro.velocity.testkit.os.HostProbe;
import com.nivaro.velocity.testkit.report.LoadReport;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code benchmark} at one rate, as {@code --json} writes it.
 *
 * @param setup the cluster and the network
 * @param host null if no measured second has ended
 * @param faults null without {@code --faults}
 */
record Measurement(
        String setup,
        LoadReport load,
        HostProbe.@Nullable Interval host,
        ResourceMonitor.Summary resources,
        @Nullable FaultBenchmarkReport faults) {
    boolean hasFailed() {
        return load.violationCount() > 0 || (faults != null && faults.failure() != null);
    }

    boolean holdsRate() {
        return load.limitHeld() && load.valid() && !hasFailed();
    }

    String describeVerdict() {
        if (load.violationCount() > 0) {
            return "wrong answers";
        }
        return (load.limitHeld() ? "limit held" : "limit missed") + (load.valid() ? "" : "; generator late");
    }

    /** Returns the parts of the generator's report that decide whether the run counts. */
    String formatVerdicts() {
        return String.format(
                Locale.ROOT,
                "p99.9 ms     %s, burst cards %.1f; worst 10 s %.3f%% late; errors %s%n"
                        + "Generator    %s, send delay p99.9 %.2f ms; %s connections; %s violations after an audit of %.0f s%n",
                load.authorizationByZone().entrySet().stream()
                        .map(zone -> String.format(
                                Locale.ROOT,
                                "zone %s %.1f",
                                zone.getKey(),
                                zone.getValue().p999Ms()))
                        .collect(Collectors.joining(", ")),
                load.burstAuthorization().p999Ms(),
                100 * load.worstIntervalLateShare(),
                load.errorCountByCode().values().stream()
                        .mapToLong(Long::longValue)
                        .sum(),
                load.valid() ? "valid" : "INVALID",
                load.sendDelay().p999Ms(),
                load.connectionCount(),
                load.violationCount(),
                load.verification().auditSeconds());
    }
}
