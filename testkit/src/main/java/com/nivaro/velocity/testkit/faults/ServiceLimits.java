package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.report.LoadInterval;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Limits the effect of a fault on the traffic. Each check throws {@link IllegalStateException} on a violation. */
final class ServiceLimits {
    private static final Duration MAX_PINNED_GAP = Duration.ofMillis(500);

    /** Nodes that share their CPUs can be descheduled for seconds, so this limit detects only a hang. */
    private static final Duration MAX_UNPINNED_GAP = Duration.ofSeconds(20);

    private static final Duration MAJORITY_RESTART_TIME = Duration.ofSeconds(30);

    private ServiceLimits() {}

    static void checkGap(FaultKind kind, LoadInterval effect, boolean areNodesPinned) {
        Duration maxGap = (areNodesPinned ? MAX_PINNED_GAP : MAX_UNPINNED_GAP)
                .plus(kind.stopsMajority() ? MAJORITY_RESTART_TIME : Duration.ZERO);
        if (effect.longestGapMs() > maxGap.toMillis()) {
            throw new IllegalStateException("a partition acknowledged no authorization for %s ms; the limit is %s ms"
                    .formatted(Math.round(effect.longestGapMs()), maxGap.toMillis()));
        }
    }

    /**
     * Waits for an interval without a failed request.
     *
     * @param nextInterval blocks for one further interval of traffic, and returns it
     */
    static void waitUntilErrorsEnd(LoadInterval effect, Supplier<LoadInterval> nextInterval, Duration timeout) {
        waitWhile(interval -> interval.errorCount() > 0, "requests still fail", effect, nextInterval, timeout);
    }

    /** Waits for an interval in which at most 1% of the requests are late, or stalled if the nodes share their CPUs. */
    static void waitUntilLatencyRecovers(
            LoadInterval effect, Supplier<LoadInterval> nextInterval, Duration timeout, boolean areNodesPinned) {
        waitWhile(
                interval -> isDegraded(interval, areNodesPinned),
                "requests are still late",
                effect,
                nextInterval,
                timeout);
    }

    static boolean isDegraded(LoadInterval interval, boolean areNodesPinned) {
        return (areNodesPinned ? interval.lateCount() : interval.stalledCount())
                > ZoneMetrics.MAX_INTERVAL_LATE_SHARE * (double) interval.requestCount();
    }

    private static void waitWhile(
            Predicate<LoadInterval> isDegraded,
            String symptom,
            LoadInterval effect,
            Supplier<LoadInterval> nextInterval,
            Duration timeout) {
        long startNanos = System.nanoTime();
        for (LoadInterval interval = effect; isDegraded.test(interval); interval = nextInterval.get()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new IllegalStateException(
                        "%s %s s after the recovery: %s".formatted(symptom, timeout.toSeconds(), interval));
            }
        }
    }
}
