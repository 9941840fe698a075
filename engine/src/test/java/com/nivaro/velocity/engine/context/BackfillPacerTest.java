package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackfillPacerTest {
    @ParameterizedTest
    @CsvSource({"1, 10", "9, 10", "20, 20", "50, 110", "5000, 6000"})
    void pausesForTwiceTheExcessDurationOfABatchWithinLimits(long durationMillis, long expectedStartMillis) {
        BackfillPacer pacer = new BackfillPacer(0);
        pacer.recordStart(0);
        pacer.recordCompletion(0, TimeUnit.MILLISECONDS.toNanos(durationMillis));

        assertThat(pacer.getNextBatchNanos()).isEqualTo(TimeUnit.MILLISECONDS.toNanos(expectedStartMillis));
    }
}
