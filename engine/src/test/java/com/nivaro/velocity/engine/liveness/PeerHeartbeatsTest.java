package com.nivaro.velocity.engine.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer with a round trip of 2 ms gets a heartbeat every millisecond. */
class PeerHeartbeatsTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int MINUTE_MILLIS = 60_000;

    private final PeerHeartbeats heartbeats = new PeerHeartbeats(23 * MILLISECOND);
    private final ArrayDeque<Long> unansweredStamps = new ArrayDeque<>();
    private boolean sendsPeerHeartbeats;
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

    @ParameterizedTest
    @ValueSource(ints = {16, 20, 100})
    void suspectsAPeerThatRunsBehindASlowLinkAfter14MillisAndUntilItRecovers(int roundTripMillis) {
        sendsPeerHeartbeats = true;
        runForMillis(5_000, 2);
        runForMillis(13, roundTripMillis);
        assertThat(heartbeats.isSuspected()).isFalse();
        runForMillis(1, roundTripMillis);
        assertThat(heartbeats.isSuspected()).isTrue();

        runForMillis(2_000, roundTripMillis);
        assertThat(heartbeats.isSuspected()).isTrue();
        runForMillis(2, 2);
        assertThat(heartbeats.isSuspected()).isFalse();
        assertThat(suspicionCount).isOne();
    }

    @Test
    void keepsItsMarginForAPeerThatSendsNothingWhileItPauses() {
        sendsPeerHeartbeats = true;
        runForMillis(5_000, 2);
        pauseForMillis(20);
        // The peer sends again before it has read its backlog.
        runForMillis(3, 100);
        runForMillis(100, 2);

        assertThat(suspicionCount).isZero();
    }

    @Test
    void acceptsALinkThatStaysSlow() {
        runForMillis(5_000, 2);
        runForMillis(MINUTE_MILLIS, 300);

        assertThat(heartbeats.isSuspected()).isFalse();
        assertThat(suspicionCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 5_000, MINUTE_MILLIS})
    void suspectsEachLongStallOfAnOtherwiseQuietMachineExactlyOnce(int maxIntervalMillis) {
        SplittableRandom random = new SplittableRandom(1);
        runForMillis(5_000, 2);
        for (int count = 1; count <= 120; count++) {
            runForMillis(1_000 + random.nextInt(maxIntervalMillis), 2);
            pauseForMillis(45);
            assertThat(heartbeats.isSuspected()).as("count=%s", count).isTrue();
            pauseForMillis(random.nextInt(155));
        }

        assertThat(suspicionCount).isEqualTo(120);
    }

    @Test
    void keepsItsTimeoutThroughLongStallsEveryTenSeconds() {
        for (int count = 0; count < 20; count++) {
            runForMillis(10_000, 2);
            pauseForMillis(200);
        }

        assertThat(heartbeats.getTimeoutNanos()).isEqualTo(25 * MILLISECOND);
    }

    @Test
    void suspectsWithin45MillisAfterTwoQuietSecondsWhateverPrecededThem() {
        SplittableRandom random = new SplittableRandom(1);
        runForMillis(5_000, 2);
        for (int count = 0; count < 300; count++) {
            int maxPauseMillis = 10 << random.nextInt(8);
            int maxIntervalMillis = 10 << random.nextInt(8);
            for (int pauseCount = random.nextInt(40); pauseCount > 0; pauseCount--) {
                runForMillis(1 + random.nextInt(maxIntervalMillis), 2);
                pauseForMillis(random.nextInt(maxPauseMillis));
            }
            runForMillis(2_010, 2);
            assertThat(heartbeats.isSuspected()).as("count=%s", count).isFalse();
            pauseForMillis(45);
            assertThat(heartbeats.isSuspected()).as("count=%s", count).isTrue();
        }
    }

    @Test
    void suspectsTwoFaultsInARowWithin45MillisSoonAfterDenseNoise() {
        runForMillis(5_000, 2);
        for (int count = 0; count < 200; count++) {
            runForMillis(50, 2);
            pauseForMillis(60);
        }
        assertThat(heartbeats.getTimeoutNanos()).isGreaterThan(200 * MILLISECOND);

        for (int quietMillis : new int[] {2_000, 1_000}) {
            runForMillis(quietMillis, 2);
            pauseForMillis(45);
            assertThat(heartbeats.isSuspected()).isTrue();
            pauseForMillis(155);
        }
    }

    @Test
    void suspectsWithin45MillisDirectlyAfterASuspicion() {
        runForMillis(5_000, 2);
        pauseForMillis(30);
        runForMillis(10, 2);
        pauseForMillis(43);
        assertThat(suspicionCount).isOne();
        pauseForMillis(1);
        assertThat(suspicionCount).isEqualTo(2);
    }

    @Test
    void stopsSuspectingAMachineThatStallsSeveralTimesPerSecond() {
        SplittableRandom random = new SplittableRandom(1);
        runForMillis(5_000, 2);
        for (int count = 0; count < 10_000; count++) {
            runForMillis(random.nextInt(10, 500), 2);
            pauseForMillis(random.nextInt(30, 200));
        }

        assertThat(suspicionCount).as("suspicions in an hour").isLessThanOrEqualTo(8);
    }

    @Test
    void suspectsAMachineOnlyOnceWhileItsQueueGrowsAndShrinks() {
        runForMillis(5_000, 2);
        for (int count = 0; count < 600; count++) {
            runForMillis(100, 20 + Math.abs(count % 40 - 20) * 15);
        }

        assertThat(heartbeats.isSuspected()).isFalse();
        assertThat(suspicionCount).isOne();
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
        assertThat(suspicionCount).as("suspicions in an hour").isEqualTo(8);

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
            if (sendsPeerHeartbeats && roundTripMillis != Integer.MAX_VALUE) {
                heartbeats.recordPeerActivity(nowNanos);
            }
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
