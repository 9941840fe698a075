package com.nivaro.velocity.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long TIMEOUT_NANOS = 2000 * MILLISECOND;

    private final LoadShedder shedder = new LoadShedder(0);
    private long nowNanos;

    @Test
    void refusesNothingThatAPauseOrASlowLinkHasDelayed() {
        runIterations(1000, false);
        assertThat(isRefused(1900)).isFalse();

        runIterations(1000, true);
        nowNanos += 1500 * MILLISECOND;
        runIterations(300, true);
        assertThat(isRefused(1500)).isFalse();
    }

    @Test
    void acceptsAStandingQueueOfLessThanHalfTheTimeout() {
        runIterations(10_000, true);
        assertThat(isRefused(900)).isFalse();
    }

    @Test
    void keepsTheQueueShortFromTheFirstRefusalUntilTheOverloadHasEnded() {
        runIterations(1000, true);
        assertThat(isRefused(1100)).isTrue();
        for (int round = 0; round < 10; round++) {
            runIterations(500, true);
            assertThat(isRefused(100)).isTrue();
            assertThat(isRefused(55)).isFalse();
        }

        runIterations(500, false);
        assertThat(isRefused(100)).isTrue();
        runIterations(600, false);
        assertThat(isRefused(100)).isFalse();
    }

    private void runIterations(int millis, boolean hasUnreadInput) {
        for (int count = 0; count < millis; count++) {
            nowNanos += MILLISECOND;
            shedder.recordIteration(nowNanos, MILLISECOND, hasUnreadInput);
        }
    }

    private boolean isRefused(long delayMillis) {
        return shedder.shouldRefuse(delayMillis * MILLISECOND, TIMEOUT_NANOS, nowNanos);
    }
}
