package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollScheduleTest {
    private final PollSchedule schedule = new PollSchedule(2);

    @Test
    void skipsAReplicaUntilItsDeadlineOrItsInput() {
        schedule.setDeadline(0, 100);
        schedule.setDeadline(1, 200);
        assertThat(schedule.isPollDue(0, 99)).isFalse();
        assertThat(schedule.isPollDue(0, 100)).isTrue();
        assertThat(schedule.isPollDue(1, 100)).isFalse();
        schedule.requestPoll(1);
        assertThat(schedule.isPollDue(1, 100)).isTrue();
    }

    @Test
    void runsMaintenanceEarlyOnRequest() {
        schedule.setReplicaCount(2);
        assertThat(schedule.tryStartMaintenance(0, 0)).isTrue();
        assertThat(schedule.tryStartMaintenance(0, 1)).isFalse();
        schedule.clearRequest(0);
        schedule.setDeadline(0, 100);
        schedule.requestMaintenance(0);
        assertThat(schedule.isPollDue(0, 2)).isTrue();
        assertThat(schedule.tryStartMaintenance(0, 2)).isTrue();
    }
}
