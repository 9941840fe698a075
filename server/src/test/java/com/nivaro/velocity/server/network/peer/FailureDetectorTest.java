package com.nivaro.velocity.server.network.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class FailureDetectorTest {
    private static final int STEP_MILLIS = 5;
    private static final long STEP_NANOS = STEP_MILLIS * 1_000_000L;

    private final FailureDetector detector = new FailureDetector();

    @Test
    void suspectsAPeerWithRegularMessagesOnceAndEarly() {
        receiveInput(4_000, STEP_MILLIS);
        assertThat(measureTimeoutMillis()).isBetween(40, 60);
        assertThat(countSuspicions(1_000)).isZero();
    }

    @Test
    void waitsLongerAfterADelayAndForgetsItWithinMinutes() {
        receiveInput(4_000, 60);
        assertThat(measureTimeoutMillis()).isGreaterThan(200);
        receiveInput(120_000, STEP_MILLIS);
        assertThat(measureTimeoutMillis()).isBetween(40, 60);
    }

    @Test
    void learnsNothingFromAnOutageOrTheDelaysAfterIt() {
        receiveInput(4_000, STEP_MILLIS);
        assertThat(detector.isReachable()).isTrue();
        assertThat(countSuspicions(300)).isOne();
        assertThat(detector.isReachable()).isFalse();
        receiveInput(2_000, 100);
        assertThat(detector.isReachable()).isTrue();
        receiveInput(2_000, STEP_MILLIS);
        assertThat(measureTimeoutMillis()).isBetween(40, 60);
    }

    private void receiveInput(int durationMillis, int intervalMillis) {
        for (int millis = 0; millis < durationMillis; millis += intervalMillis) {
            countSuspicions(intervalMillis - STEP_MILLIS);
            detector.recordInput();
            detector.advanceTime(STEP_NANOS);
        }
    }

    private int countSuspicions(int silenceMillis) {
        int suspicionCount = 0;
        for (int millis = 0; millis < silenceMillis; millis += STEP_MILLIS) {
            suspicionCount += detector.advanceTime(STEP_NANOS) ? 1 : 0;
        }
        return suspicionCount;
    }

    private int measureTimeoutMillis() {
        int millis = STEP_MILLIS;
        while (!detector.advanceTime(STEP_NANOS) && detector.isReachable()) {
            millis += STEP_MILLIS;
        }
        return millis;
    }
}
