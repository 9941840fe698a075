package com.nivaro.velocity.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadMeterTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final LoadMeter meter = new LoadMeter(0);
    private long requestCount;
    private long cpuNanos;
    private long nowNanos;

    @Test
    void becomesIdleAtALowerRateThanItBecomesBusy() {
        meter.recordTotals(17_000, 0, 0, SECOND_NANOS);
        assertThat(meter.isBusy()).isFalse();
        meter.recordTotals(40_000, 0, 0, 2 * SECOND_NANOS);
        assertThat(meter.isBusy()).isTrue();
        meter.recordTotals(57_000, 0, 0, 3 * SECOND_NANOS);
        assertThat(meter.isBusy()).isTrue();
        meter.recordTotals(60_000, 0, 0, 4 * SECOND_NANOS);
        assertThat(meter.isBusy()).isFalse();
    }

    @Test
    void countsTheEntriesOfAShardWithoutClients() {
        meter.recordTotals(0, 2_000_000, 0, SECOND_NANOS);
        assertThat(meter.isBusy()).isTrue();
    }

    @Test
    void keepsTheLongTickUntilTheShardHasMoreIdleTimeThanThatSaves() {
        assertThat(runLoad(100_000, 75, 5_000)).isEqualTo(LoadMeter.TICK_NANOS);
        assertThat(runLoad(100_000, 90, 5_000)).isEqualTo(LoadMeter.LONG_TICK_NANOS);
        assertThat(runLoad(100_000, 65, 5_000)).isEqualTo(LoadMeter.LONG_TICK_NANOS);
        assertThat(runLoad(100_000, 55, 5_000)).isEqualTo(LoadMeter.TICK_NANOS);
    }

    @Test
    void keepsTheShortTickThroughABriefBacklog() {
        runLoad(100_000, 70, 5_000);
        assertThat(runLoad(100_000, 100, 300)).isEqualTo(LoadMeter.TICK_NANOS);
    }

    @Test
    void ignoresTheCpuTimeOfAShardWithoutATick() {
        runLoad(10_000, 90, 5_000);
        assertThat(runLoad(100_000, 50, 100)).isEqualTo(LoadMeter.TICK_NANOS);
    }

    /** Returns the tick at the end. */
    private long runLoad(int requestsPerSecond, int cpuPercent, int durationMillis) {
        for (int step = 0; step < durationMillis / 100; step++) {
            requestCount += requestsPerSecond / 10;
            cpuNanos += SECOND_NANOS / 10 * cpuPercent / 100;
            nowNanos += SECOND_NANOS / 10;
            meter.recordTotals(requestCount, 0, cpuNanos, nowNanos);
        }
        return meter.getTickNanos();
    }
}
