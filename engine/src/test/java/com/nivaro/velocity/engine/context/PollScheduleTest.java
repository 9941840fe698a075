package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollScheduleTest {
    private final PollSchedule schedule = new PollSchedule(2);

    @Test
    void skipsAReplicaUntilItsDeadlineOrItsInput() {
        schedule.recordPoll(0, 100, false);
        schedule.recordPoll(1, 200, false);
        assertThat(schedule.isPollDue(0, 99)).isFalse();
        assertThat(schedule.isPollDue(0, 100)).isTrue();
        assertThat(schedule.isPollDue(1, 100)).isFalse();
        schedule.requestPoll(1);
        assertThat(schedule.isPollDue(1, 100)).isTrue();
    }

    @Test
    void keepsARequestForMaintenanceThatArrivesLateInAPoll() {
        schedule.setReplicaCount(2);
        assertThat(schedule.tryStartMaintenance(0, 0)).isTrue();
        assertThat(schedule.tryStartMaintenance(0, 1)).isFalse();
        schedule.requestMaintenance(0);
        schedule.recordPoll(0, 100, false);
        assertThat(schedule.isPollDue(0, 2)).isTrue();
        assertThat(schedule.tryStartMaintenance(0, 2)).isTrue();
    }
}
