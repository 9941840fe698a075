package com.nivaro.velocity.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.nivaro.velocity.testkit.report.LoadInterval;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServiceLimitsTest {
    private static final LoadInterval WITH_ERRORS = new LoadInterval(0, 3, 3, 3, 3);

    @ParameterizedTest
    @CsvSource({"ZONE_CUT, true, 500", "ZONE_CUT, false, 20000", "KILL_ALL, true, 30500", "KILL_ALL, false, 50000"})
    void rejectsAGapAboveTheLimit(FaultKind kind, boolean areNodesPinned, int maxGapMillis) {
        ServiceLimits.checkGap(kind, new LoadInterval(maxGapMillis, 0, 0, 0, 0), areNodesPinned);
        assertThatIllegalStateException()
                .isThrownBy(() ->
                        ServiceLimits.checkGap(kind, new LoadInterval(maxGapMillis + 1, 0, 0, 0, 0), areNodesPinned))
                .withMessageContaining("the limit is %s ms", maxGapMillis);
    }

    @Test
    void waitsForTheFirstIntervalWithoutErrors() {
        Queue<LoadInterval> intervals =
                new ArrayDeque<>(List.of(WITH_ERRORS, new LoadInterval(0, 1, 0, 0, 1), WITH_ERRORS));
        ServiceLimits.waitUntilErrorsEnd(WITH_ERRORS, intervals::remove, Duration.ofHours(1));
        assertThat(intervals).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 10, 0", "false, 1000, 10"})
    void waitsForTheFirstIntervalWithFewLateRequests(boolean areNodesPinned, long lateCount, long stalledCount) {
        Queue<LoadInterval> intervals = new ArrayDeque<>(
                List.of(WITH_ERRORS, new LoadInterval(0, lateCount, 0, stalledCount, 1000), WITH_ERRORS));
        ServiceLimits.waitUntilLatencyRecovers(WITH_ERRORS, intervals::remove, Duration.ofHours(1), areNodesPinned);
        assertThat(intervals).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 11, 0", "false, 11, 11"})
    void rejectsLateRequestsThatOutlastTheTimeout(boolean areNodesPinned, long lateCount, long stalledCount) {
        LoadInterval interval = new LoadInterval(0, lateCount, 0, stalledCount, 1000);
        assertThatIllegalStateException()
                .isThrownBy(() -> ServiceLimits.waitUntilLatencyRecovers(
                        interval, () -> interval, Duration.ofMillis(1), areNodesPinned))
                .withMessageContaining("requests are still late");
    }

    @Test
    void rejectsErrorsThatOutlastTheTimeout() {
        assertThatIllegalStateException()
                .isThrownBy(
                        () -> ServiceLimits.waitUntilErrorsEnd(WITH_ERRORS, () -> WITH_ERRORS, Duration.ofMillis(1)))
                .withMessageContaining("requests still fail");
    }
}
