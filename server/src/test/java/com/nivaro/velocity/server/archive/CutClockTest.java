package com.nivaro.velocity.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CutClockTest {
    private static final long TIME = 1_800_000_000_000L;
    private static final long HOUR = 3_600_000;

    @Test
    void continuesThroughDisputedClusterTimeAlsoAfterARestart() {
        var clock = new CutClock(0);
        assertThat(computeCut(clock, 0, 0, 0)).isZero();
        assertThat(computeCut(clock, 1000, -HOUR, 0)).isZero();
        assertThat(computeCut(clock, 2000, -HOUR, 0)).isZero();
        assertThat(computeCut(new CutClock(TIME + 2000), 9000, -HOUR, 0)).isZero();
    }

    @Test
    void followsNeitherAWrongLocalClockNorAClusterTimeThatHasBeenCorrected() {
        var clock = new CutClock(0);
        assertThat(computeCut(clock, 0, 0, HOUR)).isZero();
        assertThat(computeCut(clock, 1000, 0, 2 * HOUR)).isZero();
        assertThat(computeCut(clock, 2000, 0, -HOUR)).isZero();
        assertThat(computeCut(clock, 3000, HOUR, 0)).isEqualTo(HOUR);
        assertThat(computeCut(clock, 4000, 0, 0)).isZero();
    }

    /** Returns the error of the cut's time. */
    private static long computeCut(CutClock clock, long elapsedMillis, long clusterError, long wallError) {
        long timeMillis = TIME + elapsedMillis;
        return clock.computeCutMillis(
                        timeMillis + clusterError, timeMillis + wallError, TimeUnit.MILLISECONDS.toNanos(elapsedMillis))
                - timeMillis;
    }
}
