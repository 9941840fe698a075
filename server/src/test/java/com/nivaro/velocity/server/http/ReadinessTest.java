package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReadinessTest {
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, false",
        "1, 0, 0, false",
        "5, 20, 0, false",
        "2, 2000, 1000, true",
        "3, 30000, 0, true",
        "9, 2000, 60000, false"
    })
    void delaysTheStopOnlyWhileProbesArePeriodic(
            int probeCount, long intervalMillis, long silenceMillis, boolean expectsDelay) {
        Readiness readiness = new Readiness(() -> true, () -> nowNanos);
        for (int index = 0; index < probeCount; index++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(intervalMillis);
            assertThat(readiness.answerProbe()).isTrue();
        }
        nowNanos += TimeUnit.MILLISECONDS.toNanos(silenceMillis);
        assertThat(readiness.beginStop()).isEqualTo(expectsDelay);
        assertThat(readiness.answerProbe()).isFalse();
    }
}
