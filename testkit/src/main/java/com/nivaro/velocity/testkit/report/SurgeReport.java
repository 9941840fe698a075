package com.nivaro.velocity.testkit.report;

import com.nivaro.velocity.testkit.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The effect of the surge at the start of the measurement.
 *
 * @param answeredRate authorizations per second that were acknowledged during the surge
 * @param recoverySeconds from its end until {@link #RECOVERED_SECOND_COUNT} seconds in a row began, each with at most 1%
 *     of its authorizations late; null if the run ended first
 */
public record SurgeReport(
        double offeredRate, double answeredRate, @Nullable Integer recoverySeconds) {
    private static final int RECOVERED_SECOND_COUNT = 3;

    /** Returns null if the workload has no surge. */
    public static @Nullable SurgeReport summarizeSurge(Workload workload, List<ZoneMetrics> zones) {
        int surgeSeconds = (int) workload.surgeDuration().toSeconds();
        if (surgeSeconds == 0) {
            return null;
        }
        long answeredCount =
                zones.stream().mapToLong(ZoneMetrics::getSurgeAnswerCount).sum();
        Integer recoverySeconds = IntStream.rangeClosed(
                        surgeSeconds, (int) workload.duration().toSeconds() - RECOVERED_SECOND_COUNT)
                .filter(start -> IntStream.range(start, start + RECOVERED_SECOND_COUNT)
                        .allMatch(second -> isRecovered(zones, second)))
                .mapToObj(start -> start - surgeSeconds)
                .findFirst()
                .orElse(null);
        return new SurgeReport(
                workload.rate() * workload.surgeFactor(), (double) answeredCount / surgeSeconds, recoverySeconds);
    }

    private static boolean isRecovered(List<ZoneMetrics> zones, int second) {
        long count = zones.stream()
                .mapToLong(zone -> zone.getAuthorizationCount(second))
                .sum();
        long lateCount =
                zones.stream().mapToLong(zone -> zone.getLateCount(second)).sum();
        return (double) lateCount <= ZoneMetrics.MAX_INTERVAL_LATE_SHARE * (double) count;
    }
}
