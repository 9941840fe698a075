package com.nivaro.velocity.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallMeterTest {
    private final StallMeter meter = new StallMeter();
    private long nowNanos = 1_000_000_000;
    private long cpuNanos;

    @Test
    void countsNeitherSleepNorWork() {
        for (int count = 0; count < 500; count++) {
            runIteration(10, 0);
            runIteration(40, 40);
        }
        assertThat(meter.getStallPercent()).isZero();
    }

    @Test
    void reportsRepeatedStallsAndForgetsThem() {
        for (int count = 0; count < 200; count++) {
            runIteration(30, 0);
            runIteration(20, 20);
        }
        assertThat(meter.getStallPercent()).isBetween(35, 45);
        for (int count = 0; count < 800; count++) {
            runIteration(10, 1);
        }
        assertThat(meter.getStallPercent()).isZero();
    }

    @Test
    void limitsTheWeightOfOneLongPause() {
        runIteration(1, 1);
        runIteration(60_000, 0);
        assertThat(meter.getStallPercent()).isEqualTo(10);
    }

    private void runIteration(long elapsedMillis, long cpuMillis) {
        nowNanos += elapsedMillis * 1_000_000;
        cpuNanos += cpuMillis * 1_000_000;
        assertThat(meter.recordIteration(nowNanos, cpuNanos, Long.MAX_VALUE)).isEqualTo(nowNanos + 10_000_000);
    }
}
