package com.nivaro.velocity.peers;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The summary of a comparison. It is narrow, so that a round of all systems fits in 1,500 characters. */
final class ResultTable {
    private static final String ROW_FORMAT = "%-9s %1s %5s %5s %5s %5s %5s %5s %5s %3s %4s %s%n";

    private ResultTable() {}

    static String formatResults(List<StepResult> results, List<SystemName> systems, int roundCount) {
        StringBuilder text = new StringBuilder(ROW_FORMAT.formatted(
                "system", "#", "offer", "done", "p50", "p99", "p99.9", "CPUus", "wrong", "lab", "kpps", "limit"));
        results.forEach(result -> text.append(formatRow(result)));
        text.append("lab: delay line's cores; kpps: 1000 packets/s from the busiest zone; *: generator late\n");
        for (SystemName system : systems) {
            String rates = IntStream.rangeClosed(1, roundCount)
                    .mapToObj(round -> Long.toString(findSustainedRate(results, system, round)))
                    .collect(Collectors.joining(", "));
            text.append("sustained rate of %s: %s%n".formatted(system, rates));
        }
        return text.toString();
    }

    private static long findSustainedRate(List<StepResult> results, SystemName system, int round) {
        return results.stream()
                .filter(result -> result.system() == system && result.round() == round && result.isSustained())
                .mapToLong(result -> Math.round(result.offeredRate()))
                .max()
                .orElse(0);
    }

    private static String formatRow(StepResult result) {
        StepResult.Traffic traffic = result.traffic();
        return ROW_FORMAT.formatted(
                result.system(),
                result.round(),
                formatNumber(result.offeredRate() / 1000),
                formatNumber(traffic.achievedRate() / 1000),
                formatNumber(traffic.p50Ms()),
                formatNumber(traffic.p99Ms()),
                formatNumber(traffic.p999Ms()),
                formatNumber(result.getCpuMicrosPerAuthorization()),
                traffic.wrongAnswerCount(),
                formatNumber(result.usage().delayLineCores()),
                Math.round(result.usage().zonePacketRate() / 1000),
                (traffic.limitHeld() ? "held" : "miss") + (traffic.generatorLate() ? "*" : ""));
    }

    private static String formatNumber(double value) {
        return String.format(Locale.ROOT, value < 100 ? "%.1f" : "%.0f", value);
    }
}
