package com.nivaro.velocity.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long TIMEOUT_NANOS = 20 * MILLISECOND;

    private final ConcurrencyLimit limit = new ConcurrencyLimit(0);
    private long nowNanos;

    /** Starts 1,000 requests, ends those that get a permit after {@code latencyMillis}, and returns their number. */
    private int runRound(int latencyMillis) {
        nowNanos += MILLISECOND;
        List<ConcurrencyLimit.Permit> permits = Stream.generate(() -> limit.new Permit(nowNanos, TIMEOUT_NANOS))
                .limit(1000)
                .filter(permit -> permit.tryAcquire(nowNanos))
                .toList();
        nowNanos += latencyMillis * MILLISECOND;
        for (ConcurrencyLimit.Permit permit : permits) {
            if (latencyMillis * MILLISECOND < TIMEOUT_NANOS) {
                permit.releaseAfterAnswer(nowNanos);
            } else {
                permit.releaseAfterFailure(/* isTimeout= */ true, nowNanos);
            }
        }
        return permits.size();
    }

    @Test
    void halvesOncePerTimeoutDownToTheMinimum() {
        assertThat(Stream.generate(() -> runRound(20)).limit(12))
                .containsExactly(1000, 500, 250, 125, 63, 32, 16, 8, 4, 2, 1, 1);
    }

    @Test
    void risesQuicklyOnlyWhileAnswersArePrompt() {
        runRound(20);

        assertThat(List.of(runRound(15), runRound(5), runRound(5), runRound(5))).containsExactly(500, 508, 762, 1000);
    }

    @Test
    void endsAfterASecondInWhichItHeldNothingBack() {
        runRound(20);
        nowNanos += 900 * MILLISECOND;
        assertThat(runRound(15)).isEqualTo(500);
        nowNanos += 900 * MILLISECOND;
        assertThat(runRound(15)).isEqualTo(508);
        nowNanos += 1000 * MILLISECOND;
        assertThat(runRound(15)).isEqualTo(1000);
    }

    @Test
    void ignoresFailuresThatAreNotTimeouts() {
        ConcurrencyLimit.Permit permit = limit.new Permit(0, TIMEOUT_NANOS);
        permit.tryAcquire(0);
        permit.releaseAfterFailure(/* isTimeout= */ false, 0);

        assertThat(runRound(5)).isEqualTo(1000);
    }
}
