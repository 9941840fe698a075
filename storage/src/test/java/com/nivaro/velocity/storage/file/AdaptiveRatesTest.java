package com.nivaro.velocity.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveRatesTest {
    private static final double MINIMUM = 10;
    private static final double INITIAL = 100;
    private static final double MAXIMUM = 2000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final AdaptiveRates rates = new AdaptiveRates();
    private final AdaptiveRates.Rate rate = rates.createRate(MINIMUM, INITIAL, MAXIMUM);
    private long wallMillis;

    private record Result(double meanRate, double lateShare) {}

    @Test
    void staysJustBelowTheRateThatDelaysRequests() {
        Result result = runIntervals(3000, value -> value < 500 ? 6 : 6 + (value - 500) / 5);

        assertThat(result.meanRate).isBetween(400.0, 560.0);
        assertThat(result.lateShare).isLessThan(0.005);
    }

    @Test
    void ignoresDelaysThatTheWorkDoesNotCause() {
        Result result = runIntervals(3000, _ -> random.nextInt(5) == 0 ? 30 : 6);

        assertThat(result.meanRate).isGreaterThan(MAXIMUM / 4);
    }

    @Test
    void limitsWorkThatAddsToAHighUsualLatency() {
        Result result = runIntervals(3000, value -> 25 * Math.max(1, value / 300));

        assertThat(result.meanRate).isBetween(250.0, 500.0);
    }

    @Test
    void holdsTheLimitOfANodeThatAlsoAppliesTheWorkOfTwoOthers() {
        List<AdaptiveRates> nodes = List.of(rates, new AdaptiveRates(), new AdaptiveRates());
        List<AdaptiveRates.Rate> nodeRates = nodes.stream()
                .map(node -> node.createRate(MINIMUM, INITIAL, MAXIMUM))
                .toList();
        double backlog = 0;
        int lateCount = 0;
        for (int index = 0; index < 10_000; index++) {
            double totalRate = nodeRates.stream()
                    .mapToDouble(each -> each.acquireRate(true))
                    .sum();
            // A queue grows above a total rate of 900, and drains later.
            backlog = Math.max(0, backlog + 100 * (totalRate - 900) / 1800);
            lateCount += backlog > 14 ? 1 : 0;
            for (AdaptiveRates node : nodes) {
                node.recordRequest((long) (1e6 * (backlog + random.nextDouble(4, 8))));
                node.endInterval(100L * index);
            }
        }

        assertThat(lateCount).isLessThan(100);
    }

    /** The slowest request of an interval is log-normal. A copy has the lower of two rates, and only that one limits it. */
    @ParameterizedTest
    @CsvSource({"9, 0.3", "12, 0.5", "20, 0.8"})
    void keepsACopyFastWhileBothEndsHaveUnrelatedDelays(double medianMillis, double deviation) {
        List<AdaptiveRates> nodes = List.of(rates, new AdaptiveRates());
        List<AdaptiveRates.Rate> ends =
                nodes.stream().map(node -> node.createRate(64, 384, 1024)).toList();
        double rateSum = 0;
        int intervalCount = 6000;
        for (int index = 0; index < intervalCount; index++) {
            double copyRate =
                    Math.min(ends.get(0).acquireRate(false), ends.get(1).acquireRate(false));
            ends.forEach(end -> end.acquireRate(end.acquireRate(false) <= copyRate));
            rateSum += copyRate;
            for (AdaptiveRates node : nodes) {
                node.recordRequest((long) (1e6 * medianMillis * Math.exp(random.nextGaussian(0, deviation))));
                node.endInterval(100L * index);
            }
        }

        assertThat(rateSum / intervalCount).isGreaterThan(350);
    }

    @Test
    void stopsToleratingDelaysThatEndedWhenTheWorkBegan() {
        for (int count = 0; count < 200; count++) {
            rates.recordRequest(100_000_000);
            endInterval();
        }
        DoubleUnaryOperator computeMillis = value -> Math.max(6, value / 20);
        runIntervals(300, computeMillis);

        assertThat(runIntervals(1000, computeMillis).lateShare).isZero();
    }

    @Test
    void followsLogWritesAndKeepsItsMinimum() {
        for (int count = 0; count < 5; count++) {
            rate.acquireRate(true);
            rates.recordLogWrite(100_000_000);
            endInterval();
        }

        assertThat(rate.getValue()).isEqualTo(MINIMUM);
    }

    @Test
    void growsOnlyWhileItLimitsTheWorkAndReturnsToItsInitialValue() {
        for (int count = 0; count < 100; count++) {
            rate.acquireRate(false);
            endInterval();
        }
        assertThat(rate.getValue()).isEqualTo(INITIAL);

        runIntervals(100, _ -> 1);
        assertThat(rate.getValue()).isEqualTo(MAXIMUM);

        for (int count = 0; count < 600; count++) {
            endInterval();
        }
        assertThat(rate.getValue()).isLessThan(1.1 * INITIAL);
    }

    private void endInterval() {
        wallMillis += AdaptiveRates.INTERVAL.toMillis();
        rates.endInterval(wallMillis);
    }

    /** {@code computeMillis} returns the slowest request of an interval from its rate. */
    private Result runIntervals(int intervalCount, DoubleUnaryOperator computeMillis) {
        double rateSum = 0;
        int lateCount = 0;
        for (int index = 0; index < intervalCount; index++) {
            double value = rate.acquireRate(true);
            double millis = computeMillis.applyAsDouble(value);
            rateSum += value;
            lateCount += millis > 20 ? 1 : 0;
            rates.recordRequest((long) (millis * 1e6));
            endInterval();
        }
        return new Result(rateSum / intervalCount, (double) lateCount / intervalCount);
    }
}
