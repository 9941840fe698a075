package com.nivaro.velocity.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The recent rates and percentiles, and the forecasts of disk and memory. */
class EstimatesTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void recentTrafficWeighsSamplesAndForgetsOldOnes() {
        DurationHistogram histogram = new DurationHistogram();
        RecentTraffic traffic = new RecentTraffic("append", List.of(histogram));
        traffic.addSample(0);
        histogram.addSample(1_200_000, 980);
        histogram.addSample(25_000_000, 20);
        traffic.addSample(2 * SECOND_NANOS);
        assertThat(traffic.getCounters())
                .isEqualTo(Map.of(
                        "appends_per_second", 500L, "append_p50_nanos", 1_255_102L, "append_p99_nanos", 25_000_000L));
        for (int second = 3; second <= 7; second++) {
            traffic.addSample(second * SECOND_NANOS);
        }
        assertThat(traffic.getCounters()).isEqualTo(Map.of("appends_per_second", 0L));
    }

    @Test
    void forecastFollowsTheLastHourThroughCompactions() {
        LongUnaryOperator freeBytes = second -> -1_000 * Math.max(second, 3_600) - (second / 60 % 2) * 50_000;
        assertThat(estimateSeconds(7_200, freeBytes)).isCloseTo(5_000, withinPercentage(2));
    }

    @Test
    void forecastIsInfiniteWithoutADeclineOrEnoughHistory() {
        assertThat(estimateSeconds(3_600, _ -> 1L << 40)).isInfinite();
        assertThat(estimateSeconds(3_600, second -> second)).isInfinite();
        assertThat(estimateSeconds(300, second -> -second)).isInfinite();
    }

    private static double estimateSeconds(int historySeconds, LongUnaryOperator freeBytesBySecond) {
        ExhaustionForecast forecast = new ExhaustionForecast();
        for (long second = 0; second < historySeconds; second++) {
            forecast.addSample(second * SECOND_NANOS, freeBytesBySecond.applyAsLong(second));
        }
        return forecast.estimateSecondsUntilUsed(5_000_000);
    }
}
