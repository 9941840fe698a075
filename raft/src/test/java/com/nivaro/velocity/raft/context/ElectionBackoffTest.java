package com.nivaro.velocity.raft.context;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionBackoffTest {
    private static final long MILLISECOND = 1_000_000;

    @ParameterizedTest
    @CsvSource({"10, 200", "300, 1200", "10000, 25600"})
    void growsOnlyInProportionToTheDurationOfTheFailedEpochs(long epochMillis, long expectedTimeoutMillis) {
        ElectionBackoff backoff = new ElectionBackoff(200 * MILLISECOND);
        for (int epoch = 1; epoch <= 10; epoch++) {
            backoff.advanceTime(epoch * epochMillis * MILLISECOND, false);
            backoff.recordEpochEnd(false);
        }
        assertThat(backoff.getTimeoutNanos() / MILLISECOND).isEqualTo(expectedTimeoutMillis);
    }
}
