package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.BackgroundWork;
import com.nivaro.velocity.engine.host.FakeShardHost;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class BackfillPacerTest {
    private static final long MILLISECOND = 1_000_000;

    private final BackfillPacer pacer = new BackfillPacer(new FakeShardHost(), 0);

    @Test
    void keepsTheRateOfItsHostAlthoughItIsPolledOncePerMillisecond() {
        assertThat(runSteps(0, 1000))
                .isCloseTo((long) BackgroundWork.BACKFILL.initialRate, Percentage.withPercentage(1));
    }

    @Test
    void savesNoRateWhileIdle() {
        assertThat(runSteps(1000, 1001)).isLessThan((long) (0.003 * BackgroundWork.BACKFILL.initialRate));
    }

    private long runSteps(long startMillis, long endMillis) {
        long eventCount = 0;
        for (long nowNanos = startMillis * MILLISECOND; nowNanos < endMillis * MILLISECOND; nowNanos += MILLISECOND) {
            for (; pacer.isStepDue(nowNanos); eventCount += 10) {
                pacer.chargeEvents(10, nowNanos);
            }
        }
        return eventCount;
    }
}
