package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.ClusterClock.Reading;
import com.nivaro.velocity.engine.context.ClusterClock.Sample;
import com.nivaro.velocity.engine.context.WallClockStep.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The local node is in zone 0. */
class ClusterClockTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final ClusterClock clock = new ClusterClock();
    private long trueMillis = 1_800_000_000_000L;
    private long wallErrorMillis;
    private long monotonicMillis;
    private long requestNumber;

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
    void ignoresOneWrongClockEvenWhenItIsHeardFirst(long errorMillis) {
        addSample(1, errorMillis);
        assertThat(clock.isKnown()).isFalse();

        addSample(2, 0);
        advanceMillis(40);
        assertThat(clock.getTimeMillis()).isEqualTo(trueMillis);
        assertThat(clock.findProblem(trueMillis)).isNull();
    }

    @Test
    void forgetsASampleThatItsZoneHasOutrunWhileBothLocalClocksAreStopped() {
        addSample(1, 0);

        assertThat(clock.discardOutdatedSample(1, trueMillis + 1_000)).isFalse();
        advanceMillis(0);
        assertThat(clock.isKnown()).isTrue();

        assertThat(clock.discardOutdatedSample(1, trueMillis + 1_001)).isTrue();
        advanceMillis(0);
        assertThat(clock.isKnown()).isFalse();
    }

    @Test
    void needsTwoZones() {
        advanceMillis(10_000);
        assertThat(clock.isKnown()).isFalse();

        addSample(1, 3);
        assertThat(clock.getTimeMillis()).isEqualTo(trueMillis);

        advanceMillis(1_001);
        assertThat(clock.isKnown()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {900, DAY_MILLIS})
    void leadsByAtMostTheExtrapolationLimitWhenBothLocalClocksStep(long stepMillis) {
        runForMillis(100, 0, 0);
        wallErrorMillis += stepMillis;
        monotonicMillis += stepMillis;
        advanceMillis(0);
        assertThat(clock.getTimeMillis()).isLessThanOrEqualTo(trueMillis + 100);
    }

    @Test
    void forgetsTheFastClockOfAStoppedZone() {
        runForMillis(100, 0, DAY_MILLIS);
        advanceMillis(30_000);
        for (int count = 0; count < 10; count++) {
            advanceMillis(50);
            addSample(1, DAY_MILLIS);
        }
        assertThat(clock.getTimeMillis()).isEqualTo(trueMillis);
        assertThat(clock.isDisputed()).isTrue();
    }

    @Test
    void ignoresRepliesThatWereQueuedDuringAPause() {
        Reading request = readClocks();
        advanceMillis(60_000);
        clock.addSample(1, new Sample(1, request, readClocks(), request.wallMillis(), false, new Report(0, 0)));
        advanceMillis(0);
        assertThat(clock.isKnown()).isFalse();
    }

    @Test
    void followsClocksThatStayBehind() {
        runForMillis(100, 0, 0);
        long logTime = trueMillis;
        runForMillis(500, -5_000, -5_000);
        assertThat(clock.getTimeMillis()).isEqualTo(trueMillis - 5_000);
        assertThat(clock.findProblem(logTime)).contains("log time is ahead");
        assertThat(clock.refutes(logTime)).isFalse();

        wallErrorMillis = -5_000;
        runForMillis(100, -5_000, -5_000);
        assertThat(clock.refutes(logTime)).isTrue();
    }

    @Test
    void keepsTheTimeOfThePeerThatDidNotJump() {
        runForMillis(100, 0, 0);
        wallErrorMillis = DAY_MILLIS;
        runForMillis(5_000, DAY_MILLIS, 0);
        assertThat(clock.getTimeMillis()).isEqualTo(trueMillis);
        assertThat(clock.isDisputed()).isTrue();
        assertThat(clock.observesJump()).isTrue();
    }

    @Test
    void followsThePeersAfterBothLocalClocksWereSuspended() {
        runForMillis(100, 0, 0);
        trueMillis += DAY_MILLIS;
        wallErrorMillis = -DAY_MILLIS;
        runForMillis(500, 0, 0);
        assertThat(clock.getTimeMillis()).isEqualTo(trueMillis);
        assertThat(clock.isDisputed()).isFalse();
    }

    @Test
    void ignoresASlowClockWhoseEarlierCorrectionItHasDisputed() {
        runForMillis(100, -DAY_MILLIS, 0);
        // Zone 2 is unreachable while the clock of zone 1 is corrected.
        advanceMillis(2_000);
        for (int count = 0; count < 10; count++) {
            advanceMillis(50);
            addSample(1, 0, new Report(DAY_MILLIS, 0));
        }
        assertThat(clock.isDisputed()).isTrue();

        runForMillis(1_000, -DAY_MILLIS, 0);

        assertThat(clock.isDisputed()).isFalse();
        assertThat(clock.getTimeMillis()).isEqualTo(trueMillis);
    }

    private void runForMillis(long millis, long firstPeerErrorMillis, long secondPeerErrorMillis) {
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 50) {
            advanceMillis(50);
            addSample(1, firstPeerErrorMillis);
            addSample(2, secondPeerErrorMillis);
        }
    }

    private void addSample(int zoneIndex, long errorMillis) {
        addSample(zoneIndex, errorMillis, new Report(0, 0));
    }

    private void addSample(int zoneIndex, long errorMillis, Report step) {
        clock.addSample(
                zoneIndex,
                new Sample(++requestNumber, readClocks(), readClocks(), trueMillis + errorMillis, false, step));
        advanceMillis(0);
    }

    private void advanceMillis(long millis) {
        trueMillis += millis;
        monotonicMillis += millis;
        clock.update(readClocks().wallMillis(), readClocks().nanos());
    }

    private Reading readClocks() {
        return new Reading(trueMillis + wallErrorMillis, monotonicMillis * 1_000_000);
    }
}
