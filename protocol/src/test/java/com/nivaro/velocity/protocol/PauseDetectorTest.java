package com.nivaro.velocity.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
    private static final long MILLISECOND = 1_000_000;

    private final PauseDetector detector = new PauseDetector();

    @Test
    void reportsAPauseUntilItsInputHasBeenRead() {
        assertThat(detector.getMaxDelayNanos(0)).isZero();
        detector.recordActivity(0, 10 * MILLISECOND);
        assertThat(detector.getMaxDelayNanos(59 * MILLISECOND)).isZero();
        assertThat(detector.getMaxDelayNanos(410 * MILLISECOND)).isEqualTo(400 * MILLISECOND);

        detector.recordActivity(410 * MILLISECOND, 500 * MILLISECOND);
        assertThat(detector.getMaxDelayNanos(509 * MILLISECOND)).isEqualTo(400 * MILLISECOND);
        assertThat(detector.getMaxDelayNanos(510 * MILLISECOND)).isZero();
    }

    @Test
    void addsThePausesThatBeginBeforeTheInputHasBeenRead() {
        detector.recordActivity(0, 0);
        for (long millis : new long[] {5_000, 5_700, 9_000, 9_700}) {
            long nowNanos = millis * MILLISECOND;
            assertThat(detector.getMaxDelayNanos(nowNanos)).isEqualTo(nowNanos);
            detector.recordActivity(nowNanos, nowNanos);
            assertThat(detector.getMaxDelayNanos(nowNanos)).isEqualTo(nowNanos);
        }
    }

    @Test
    void forgetsALongPauseAlthoughShortOnesKeepFollowing() {
        detector.recordActivity(0, 0);
        for (long millis = 3_000; millis < 10_000; millis += 100) {
            detector.recordActivity(millis * MILLISECOND, millis * MILLISECOND);
            assertThat(detector.getMaxDelayNanos(millis * MILLISECOND) / MILLISECOND)
                    .as("millis=%s", millis)
                    .isEqualTo(millis <= 5_000 ? millis : 100 + (millis - 5_100) % 400);
        }
    }
}
