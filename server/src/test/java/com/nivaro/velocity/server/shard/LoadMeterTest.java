package com.nivaro.velocity.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadMeterTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final LoadMeter meter = new LoadMeter(0);

    @Test
    void becomesIdleAtALowerRateThanItBecomesBusy() {
        meter.recordTotals(17_000, 0, SECOND_NANOS);
        assertThat(meter.isBusy()).isFalse();
        meter.recordTotals(40_000, 0, 2 * SECOND_NANOS);
        assertThat(meter.isBusy()).isTrue();
        meter.recordTotals(57_000, 0, 3 * SECOND_NANOS);
        assertThat(meter.isBusy()).isTrue();
        meter.recordTotals(60_000, 0, 4 * SECOND_NANOS);
        assertThat(meter.isBusy()).isFalse();
    }

    @Test
    void countsTheEntriesOfAShardWithoutClients() {
        meter.recordTotals(0, 2_000_000, SECOND_NANOS);
        assertThat(meter.isBusy()).isTrue();
    }
}
