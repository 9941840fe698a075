package com.nivaro.velocity.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long DAY_MILLIS = 86_400_000;
    private static final long SECOND_NANOS = 1_000_000_000;

    private final ClusterClock clock = new ClusterClock(0);

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
    void ignoresOneWrongClockEvenWhenItIsHeardFirst(long errorMillis) {
        clock.addSample(0, NOW_MILLIS + errorMillis, 0);
        clock.addSample(1, NOW_MILLIS, 0);
        assertThat(clock.isKnown()).isFalse();

        clock.addSample(2, NOW_MILLIS, 0);
        assertThat(clock.getTimeMillis(SECOND_NANOS)).isEqualTo(NOW_MILLIS + 1_000);
    }

    @Test
    void needsTwoZones() {
        clock.addSample(0, NOW_MILLIS, 10 * SECOND_NANOS);
        assertThat(clock.isKnown()).isFalse();

        clock.addSample(1, NOW_MILLIS + 3, 10 * SECOND_NANOS);
        assertThat(clock.getTimeMillis(10 * SECOND_NANOS)).isEqualTo(NOW_MILLIS);
    }

    @Test
    void ignoresSamplesThatWereQueuedDuringAPause() {
        addSamples(NOW_MILLIS, 0);
        addSamples(NOW_MILLIS + 100, 60 * SECOND_NANOS);
        assertThat(clock.getTimeMillis(60 * SECOND_NANOS)).isEqualTo(NOW_MILLIS + 60_000);
    }

    @Test
    void followsClocksThatStayBehind() {
        addSamples(NOW_MILLIS, 0);
        addSamples(NOW_MILLIS - 4_000, SECOND_NANOS);
        addSamples(NOW_MILLIS - 3_000, 2 * SECOND_NANOS);
        assertThat(clock.getTimeMillis(2 * SECOND_NANOS)).isEqualTo(NOW_MILLIS - 3_000);
    }

    private void addSamples(long wallMillis, long nowNanos) {
        for (int zoneIndex = 0; zoneIndex < 3; zoneIndex++) {
            clock.addSample(zoneIndex, wallMillis, nowNanos);
        }
    }
}
