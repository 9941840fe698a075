package com.nivaro.velocity.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IoSchedulerTest {
    private long nowNanos;
    private final IoScheduler scheduler = new IoScheduler(() -> nowNanos);

    @Test
    void reducesTheShareWhileLogWritesAreSlowAndRestoresIt() {
        writeLog(1000, 300);
        assertThat(scheduler.getShare()).isEqualTo(1);
        writeLog(1, 10_000);
        assertThat(scheduler.getShare()).isEqualTo(0.5);
        writeLog(200, 10_000);
        assertThat(scheduler.getShare()).isLessThan(0.05);
        writeLog(7000, 300);
        assertThat(scheduler.getShare()).isEqualTo(1);
    }

    @Test
    void acceptsTheUsualLatencyOfASlowDisk() {
        writeLog(20_000, 5000);
        assertThat(scheduler.getShare()).isEqualTo(1);
        writeLog(1, 30_000);
        assertThat(scheduler.getShare()).isEqualTo(0.5);
    }

    private void writeLog(int writeCount, long durationMicros) {
        for (int count = 0; count < writeCount; count++) {
            nowNanos += durationMicros * 1000;
            scheduler.recordLogWrite(durationMicros * 1000);
        }
    }
}
