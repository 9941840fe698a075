package com.nivaro.velocity.testkit.load;

import static com.nivaro.velocity.testkit.report.Series.ORDINARY_AUTHORIZATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.report.DueCounts;
import com.nivaro.velocity.testkit.report.GapTracker;
import com.nivaro.velocity.testkit.report.LoadReport.Latency;
import com.nivaro.velocity.testkit.report.Series;
import com.nivaro.velocity.testkit.report.SeriesRecorder;
import com.nivaro.velocity.testkit.report.SurgeReport;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricsTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;
    private static final long START_NANOS = 2500 * MILLISECOND;

    private final ZoneMetrics metrics =
            new ZoneMetrics(Workload.load(null, Map.of("ramp_up", "2s", "warmup", "500ms", "duration", "30s")));

    private void recordAuthorization(long intendedNanos, long latencyNanos) {
        metrics.recordSend(ORDINARY_AUTHORIZATION, intendedNanos, intendedNanos + latencyNanos - 1);
        metrics.recordAnswer(ORDINARY_AUTHORIZATION, intendedNanos, intendedNanos + latencyNanos);
    }

    private Latency summarizeAuthorizations() {
        SeriesRecorder recorder = metrics.getRecorder(ORDINARY_AUTHORIZATION);

        return ReportBuilder.summarizeHistogram(recorder.getMeasured(), recorder.getMeasuredLateCount());
    }

    @Test
    void countsNoGapAfterAnEarlyEndOfTheTraffic() {
        GapTracker gaps = new GapTracker(1, SECOND, 600 * SECOND);
        gaps.recordAcknowledgement(0, 2 * SECOND);
        gaps.endMeasurement(5 * SECOND);
        gaps.endMeasurement(9 * SECOND);
        assertThat(gaps.findLongestGap()).isEqualTo(new GapTracker.Gap(0, 2 * SECOND, 3 * SECOND));
        assertThat(gaps.getDurationNanos()).isEqualTo(4 * SECOND);
    }

    @Test
    void reportsTheAnswersDuringASurgeAndTheSecondsUntilLatencyStaysLow() {
        Workload workload =
                Workload.load(null, Map.of("ramp_up", "0s", "warmup", "0s", "duration", "10s", "surge_duration", "2s"));
        ZoneMetrics zone = new ZoneMetrics(workload);
        for (int second = 0; second < 10; second++) {
            long latencyNanos = second <= 2 || second == 4 ? 100 * MILLISECOND : MILLISECOND;
            zone.recordSend(ORDINARY_AUTHORIZATION, second * SECOND, second * SECOND);
            zone.recordAcknowledgement(second * SECOND + latencyNanos);
            zone.recordAnswer(ORDINARY_AUTHORIZATION, second * SECOND, second * SECOND + latencyNanos);
        }
        assertThat(SurgeReport.summarizeSurge(workload, List.of(zone))).isEqualTo(new SurgeReport(500_000, 1, 3));
    }

    @Test
    void measuresFromTheIntendedTimeAndExcludesTheWarmUp() {
        recordAuthorization(0, SECOND);
        recordAuthorization(START_NANOS - 1, SECOND);
        recordAuthorization(START_NANOS, 20 * MILLISECOND);
        recordAuthorization(START_NANOS + 30 * SECOND - 1, 20 * MILLISECOND + 1);
        Latency latency = summarizeAuthorizations();
        assertThat(latency.count()).isEqualTo(2);
        assertThat(latency.lateCount()).isEqualTo(1);
        assertThat(latency.maxMs()).isCloseTo(20, withinPercentage(0.1));
        assertThat(metrics.getPendingCount()).isZero();
    }

    @Test
    void countsAFastRefusalAsATimeout() {
        metrics.recordSend(ORDINARY_AUTHORIZATION, START_NANOS, START_NANOS);
        metrics.recordError(ORDINARY_AUTHORIZATION, ErrorCode.OVERLOADED, START_NANOS, START_NANOS + 1);
        Latency latency = summarizeAuthorizations();
        assertThat(latency.lateCount()).isEqualTo(1);
        assertThat(latency.p50Ms()).isCloseTo(2000, withinPercentage(0.1));
        assertThat(metrics.getMeasuredErrorCount(ErrorCode.OVERLOADED).sum()).isEqualTo(1);
    }

    @Test
    void findsTheWorstIntervalAcrossTenSecondBoundaries() {
        for (int second = 0; second < 30; second++) {
            recordAuthorization(START_NANOS + second * SECOND, second == 9 || second == 18 ? SECOND : MILLISECOND);
        }
        assertThat(ReportBuilder.findWorstIntervalLateShare(List.of(metrics), 30))
                .isEqualTo(0.2);
    }

    @Test
    void attributesLateRequestsToTheTickInWhichTheyWereDue() {
        for (int tick = 0; tick < 30; tick++) {
            recordAuthorization(
                    START_NANOS + tick * ZoneMetrics.TICK_NANOS, tick == 9 || tick == 10 ? 5 * SECOND : MILLISECOND);
        }
        metrics.recordError(Series.REFUND, ErrorCode.NO_QUORUM, START_NANOS + SECOND, START_NANOS + 3 * SECOND);
        assertThat(DueCounts.countRequests(List.of(metrics), 0, 10)).isEqualTo(new DueCounts(10, 1, 0, 0));
        assertThat(DueCounts.countRequests(List.of(metrics), 10, 30)).isEqualTo(new DueCounts(20, 1, 1, 1));
        assertThat(DueCounts.findWorstSecondLateShare(List.of(metrics), 0, 30)).isEqualTo(0.2);
    }

    @Test
    void appliesTheLimitToEachZoneToBurstsAndToIntervals() {
        Latency held = new Latency(1000, 1, 0, 0, 0, 0);
        Latency missed = new Latency(1000, 2, 0, 0, 0, 0);
        assertThat(ReportBuilder.findLimitFailures(Map.of("a", held), held, 0.01))
                .isEmpty();
        assertThat(ReportBuilder.findLimitFailures(Map.of("a", held, "b", missed), missed, 0.02))
                .containsExactly("0.20% late from zone b", "0.20% late on burst cards", "2.00% late in the worst 10 s");
    }

    @Test
    void findsTheGapOfAPartitionThatNeverRecovers() {
        GapTracker gaps = new GapTracker(2, 10 * SECOND, 20 * SECOND);
        for (long second : List.of(1L, 11L, 14L, 17L, 25L)) {
            gaps.recordAcknowledgement(0, second * SECOND);
        }
        gaps.recordAcknowledgement(1, 13 * SECOND);
        gaps.recordAcknowledgement(1, 16 * SECOND);
        assertThat(gaps.findLongestGap()).isEqualTo(new GapTracker.Gap(1, 16 * SECOND, 4 * SECOND));
    }

    @Test
    void reportsEachGapInTheIntervalsThatItOverlaps() {
        GapTracker gaps = new GapTracker(1, 0, 20 * SECOND);
        gaps.recordAcknowledgement(0, 5 * SECOND);
        assertThat(gaps.finishInterval(6 * SECOND)).isEqualTo(5 * SECOND);
        assertThat(gaps.finishInterval(7 * SECOND)).isEqualTo(2 * SECOND);
        gaps.recordAcknowledgement(0, 8 * SECOND);
        assertThat(gaps.finishInterval(8 * SECOND)).isEqualTo(3 * SECOND);
        assertThat(gaps.finishInterval(8 * SECOND)).isZero();
    }
}
