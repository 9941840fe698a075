package com.nivaro.velocity.engine.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A peer with a round trip of 2 ms gets a heartbeat every millisecond. */
class PeerHeartbeatsTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int MINUTE_MILLIS = 60_000;

    private final PeerHeartbeats heartbeats = new PeerHeartbeats(23 * MILLISECOND);
    private final ArrayDeque<Long> unansweredStamps = new ArrayDeque<>();
    private long nowNanos;
    private int suspicionCount;

    @Test
    void suspectsNobodyBeforeItKnowsTheRoundTrip() {
        runForMillis(1_000, 2);
        pauseForMillis(1_000);

        assertThat(suspicionCount).isZero();
    }

    @Test
    void suspectsAtTheTimeoutAndUntilATimelyReply() {
        runForMillis(5_000, 2);
        pauseForMillis(23);
        assertThat(heartbeats.isSuspected()).isFalse();
        pauseForMillis(1);
        assertThat(heartbeats.isSuspected()).isTrue();

        runForMillis(2_000, 100);
        assertThat(heartbeats.isSuspected()).isTrue();
        runForMillis(1, 2);
        assertThat(heartbeats.isSuspected()).isFalse();
        assertThat(suspicionCount).isOne();
    }

    @Test
    void keepsItsTimeoutThroughRepeatedFailures() {
        for (int count = 0; count < 20; count++) {
            runForMillis(9_000, 2);
            pauseForMillis(1_000);
        }

        assertThat(suspicionCount).isEqualTo(20);
        assertThat(heartbeats.getTimeoutNanos()).isEqualTo(25 * MILLISECOND);
    }

    @Test
    void allowsForTheBacklogOfAPeerThatPausesForUpTo20Millis() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 3_600; count++) {
            suspicionCount = count == 60 ? 0 : suspicionCount;
            runForMillis(1 + (int) (1_000 * random.nextExponential()), 2);
            pauseForMillis(random.nextInt(1, 21) * 5 / 4);
        }

        assertThat(suspicionCount)
                .as("suspicions in the hour after the first minute")
                .isLessThanOrEqualTo(3);
    }

    @Test
    void suspectsAPeerWhoseRepliesAllComeJustBeforeTheTimeout() {
        runForMillis(5_000, 2);
        runForMillis(60, 20);
        assertThat(heartbeats.isSuspected()).isFalse();
        runForMillis(15, 20);
        assertThat(heartbeats.isSuspected()).isTrue();

        runForMillis(2_000, 20);
        runForMillis(2, 2);
        assertThat(heartbeats.isSuspected()).isFalse();
        assertThat(suspicionCount).isOne();

        runForMillis(5_000, 2);
        runForMillis(MINUTE_MILLIS, 20);
        assertThat(heartbeats.isSuspected()).isFalse();
        assertThat(suspicionCount).isEqualTo(2);
    }

    @Test
    void acceptsALinkThatStaysSlow() {
        runForMillis(5_000, 2);
        runForMillis(MINUTE_MILLIS, 300);

        assertThat(heartbeats.isSuspected()).isFalse();
        assertThat(suspicionCount).isOne();
    }

    @Test
    void stopsSuspectingAMachineThatStallsEveryFewSeconds() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 120; count++) {
            runForMillis(random.nextInt(3_000, 10_000), 2);
            pauseForMillis(random.nextInt(30, 200));
        }

        assertThat(suspicionCount).isLessThanOrEqualTo(8);
    }

    @Test
    void keepsItsTimeoutThroughAFailureEveryFewSeconds() {
        for (int count = 0; count < 20; count++) {
            runForMillis(4_000, 2);
            pauseForMillis(1_000);
        }

        assertThat(heartbeats.getTimeoutNanos()).isEqualTo(25 * MILLISECOND);
    }

    @Test
    void suspectsAMachineThatStallsEveryHalfMinuteOnlyForItsLongStalls() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 120; count++) {
            runForMillis(random.nextInt(3_000, MINUTE_MILLIS), 2);
            pauseForMillis(random.nextInt(30, 43));
        }
        assertThat(suspicionCount).as("suspicions in an hour").isLessThanOrEqualTo(8);

        runForMillis(20_000, 2);
        pauseForMillis(45);
        assertThat(heartbeats.isSuspected()).isTrue();

        runForMillis(15 * MINUTE_MILLIS, 2);
        assertThat(heartbeats.getTimeoutNanos()).isEqualTo(25 * MILLISECOND);
    }

    @Test
    void forgetsADenseSeriesOfStallsSoon() {
        runForMillis(5_000, 2);
        for (int count = 0; count < 100; count++) {
            pauseForMillis(60);
            runForMillis(1_000, 2);
        }
        runForMillis(16_000, 2);
        pauseForMillis(60);
        runForMillis(2_000, 2);

        assertThat(heartbeats.getTimeoutNanos()).isEqualTo(25 * MILLISECOND);
    }

    private void pauseForMillis(int millis) {
        runForMillis(millis, Integer.MAX_VALUE);
    }

    private void runForMillis(int millis, int roundTripMillis) {
        for (int step = 0; step < millis; step++) {
            nowNanos += MILLISECOND;
            while (!unansweredStamps.isEmpty()
                    && nowNanos - unansweredStamps.getFirst() >= roundTripMillis * MILLISECOND) {
                heartbeats.receiveReply(unansweredStamps.remove(), nowNanos, nowNanos);
            }
            suspicionCount += heartbeats.updateSuspicion(nowNanos, nowNanos) && heartbeats.isSuspected() ? 1 : 0;
            heartbeats.recordHeartbeat(nowNanos);
            unansweredStamps.add(nowNanos);
        }
    }
}
