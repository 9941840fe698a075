package com.nivaro.velocity.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttemptBudgetTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final AttemptBudget budget = new AttemptBudget(20, 1_000, 0);

    @ParameterizedTest
    @CsvSource({"1, 20, 21", "100, 28, 31", "2000, 190, 225", "50000, 990, 1000"})
    void savesTheAttemptsOfAboutOneSecond(int requestsPerSecond, int minAttemptCount, int maxAttemptCount) {
        for (long index = 0; index < 200L * requestsPerSecond; index++) {
            budget.recordRequest(index * SECOND_NANOS / requestsPerSecond);
        }
        assertThat(acquireAllAttempts()).isBetween(minAttemptCount, maxAttemptCount);
    }

    @Test
    void isRefilledOnlyByRequests() {
        assertThat(acquireAllAttempts()).isEqualTo(20);
        for (int second = 1; second <= 30; second++) {
            budget.recordRequest(second * SECOND_NANOS);
        }
        assertThat(acquireAllAttempts()).isEqualTo(3);
    }

    private int acquireAllAttempts() {
        int attemptCount = 0;
        while (budget.tryAcquireAttempt()) {
            attemptCount++;
        }
        return attemptCount;
    }
}
