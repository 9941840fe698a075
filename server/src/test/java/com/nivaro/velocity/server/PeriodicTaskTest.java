package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.threads.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("restarts all periodic tasks of the process")
final class PeriodicTaskTest {
    @Test
    void restartsItsScheduleAfterAStepOfTheClock() throws ReflectiveOperationException, InterruptedException {
        CountDownLatch runs = new CountDownLatch(2);
        try (var scheduler = Executors.newSingleThreadScheduledExecutor()) {
            // A step back by a day postpones the next run like this delay.
            PeriodicTask.scheduleTask(scheduler, runs::countDown, Duration.ofDays(1), Duration.ofMillis(1));

            var listeners =
                    (List<?>) PrivateFields.readField(MonotonicClock.class, "stepListeners", MonotonicClock.SYSTEM);
            listeners.forEach(listener -> ((Runnable) listener).run());

            assertThat(runs.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }
}
