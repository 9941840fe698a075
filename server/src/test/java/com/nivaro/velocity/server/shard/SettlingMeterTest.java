package com.nivaro.velocity.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SettlingMeterTest {
    private static final long MILLISECOND = 1_000_000;

    private final SettlingMeter meter = new SettlingMeter(0);
    private long nowNanos;

    @Test
    void settlesOnceIterationsAreShortAndIgnoresLaterOverload() {
        runIterations(3000, 10);
        assertThat(meter.isSettling()).isTrue();
        runIterations(1000, 1);
        assertThat(meter.isSettling()).isFalse();
        runIterations(3000, 10);
        assertThat(meter.isSettling()).isFalse();
    }

    @Test
    void settlesAgainOnlyIfACatchUpMakesIterationsLong() {
        runIterations(1000, 1);
        meter.recordCatchUp(nowNanos);
        runIterations(100, 1);
        assertThat(meter.isSettling()).isFalse();

        meter.recordCatchUp(nowNanos);
        runIterations(20, 10);
        assertThat(meter.isSettling()).isTrue();
    }

    @Test
    void settlesOnAShardThatStaysOverloaded() {
        runIterations(21_000, 10);
        assertThat(meter.isSettling()).isFalse();
    }

    private void runIterations(int totalMillis, int iterationMillis) {
        for (int millis = 0; millis < totalMillis; millis += iterationMillis) {
            nowNanos += iterationMillis * MILLISECOND;
            meter.recordIteration(nowNanos, iterationMillis * MILLISECOND);
        }
    }
}
