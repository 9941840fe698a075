package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TableClockTest {
    @Test
    void computesTheCompletionTimeOfAStepToANegativeTime() {
        TableClock clock = new TableClock(new TimeWindow.Sliding(1000, 1));
        clock.addEventTime(5000);

        long completionTime = assertTimeoutPreemptively(
                Duration.ofSeconds(30), () -> clock.computeCompletionTime(10_000, -1_000_000));

        assertThat(completionTime).isEqualTo(6000);
    }
}
