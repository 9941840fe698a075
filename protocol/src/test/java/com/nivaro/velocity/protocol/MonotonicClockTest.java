package com.nivaro.velocity.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MonotonicClockTest {
    @Test
    void continuesFromItsLastReadingAfterItsSourceStepsBack() {
        AtomicLong source = new AtomicLong(-5);
        AtomicInteger stepCount = new AtomicInteger();
        MonotonicClock clock = new MonotonicClock(source::get);
        clock.addStepListener(stepCount::incrementAndGet);
        source.addAndGet(7_000_000);
        assertThat(clock.readNanos()).isEqualTo(source.get());
        source.addAndGet(900_000);
        long beforeNanos = clock.readNanos();

        source.addAndGet(-TimeUnit.DAYS.toNanos(1));
        long afterNanos = clock.readNanos();
        source.addAndGet(123);

        assertThat(afterNanos - beforeNanos).isBetween(0L, 1_000_000L);
        assertThat(clock.readNanos()).isEqualTo(afterNanos + 123);
        assertThat(stepCount).hasValue(1);
    }
}
