package com.nivaro.velocity.server.threads;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work that changes no replicated state. An exception is logged, and ends neither the task nor the node. */
public final class PeriodicTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

    private final Runnable task;
    private boolean isFailing;

    private PeriodicTask(Runnable task) {
        this.task = task;
    }

    public static void scheduleTask(
            ScheduledExecutorService scheduler, Runnable task, Duration firstDelay, Duration interval) {
        Runnable attempt = new PeriodicTask(task)::runOnce;
        // An Error, such as a lack of heap, can have hit any thread.
        var _ = scheduler.scheduleWithFixedDelay(
                () -> FatalErrors.runOrHalt(attempt), firstDelay.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void runOnce() {
        try {
            task.run();
            isFailing = false;
        } catch (RuntimeException failure) {
            if (!isFailing) {
                LOGGER.error("a periodic task has failed, and will be repeated", failure);
            }
            isFailing = true;
        }
    }
}
