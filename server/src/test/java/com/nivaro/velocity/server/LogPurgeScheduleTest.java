package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LogPurgeScheduleTest {
    private static final long DAY = LogPurgeSchedule.INTERVAL_NANOS;
    private static final long LIMIT_BYTES = 100;

    private final LogPurgeSchedule schedule = new LogPurgeSchedule(0);

    @Test
    void purgesABusyLogOnlyAfterAStart() {
        assertThat(schedule.tryStartPurge(DAY / 2 - 1, 1000, LIMIT_BYTES)).isFalse();
        assertThat(schedule.tryStartPurge(DAY, 1000, LIMIT_BYTES)).isTrue();
        assertThat(schedule.tryStartPurge(2 * DAY, 2000, LIMIT_BYTES)).isFalse();
    }

    @Test
    void purgesAQuietLogEveryDay() {
        for (int day = 1; day <= 3; day++) {
            assertThat(schedule.tryStartPurge(day * DAY, day * LIMIT_BYTES, LIMIT_BYTES))
                    .isTrue();
            assertThat(schedule.tryStartPurge(day * DAY + 1, day * LIMIT_BYTES, LIMIT_BYTES))
                    .isFalse();
        }
    }
}
