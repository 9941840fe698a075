package com.nivaro.velocity.server.threads;

import com.nivaro.velocity.protocol.MonotonicClock;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work that changes no replicated state. An exception is logged, and ends neither the task nor the node. */
public final class PeriodicTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

    /** Each is kept alive by the queue of its scheduler. */
    private static final Set<PeriodicTask> TASKS =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    static {
        // A scheduler uses the system's clock, and would wait until that has made up for the step.
        MonotonicClock.SYSTEM.addStepListener(() -> List.copyOf(TASKS).forEach(PeriodicTask::restartSchedule));
    }

    private final ScheduledExecutorService scheduler;
    private final Runnable task;
    private final Duration interval;
    private final AtomicReference<@Nullable Future<?>> schedule = new AtomicReference<>();
    private boolean isFailing;

    private PeriodicTask(ScheduledExecutorService scheduler, Runnable task, Duration interval) {
        this.scheduler = scheduler;
        this.task = task;
        this.interval = interval;
    }

    public static void scheduleTask(
            ScheduledExecutorService scheduler, Runnable task, Duration firstDelay, Duration interval) {
        PeriodicTask periodicTask = new PeriodicTask(scheduler, task, interval);
        periodicTask.startSchedule(firstDelay);
        TASKS.add(periodicTask);
    }

    private void startSchedule(Duration firstDelay) {
        // An Error, such as a lack of heap, can have hit any thread.
        Future<?> previous = schedule.getAndSet(scheduler.scheduleWithFixedDelay(
                () -> FatalErrors.runOrHalt(this::runOnce),
                firstDelay.toNanos(),
                interval.toNanos(),
                TimeUnit.NANOSECONDS));
        if (previous != null) {
            previous.cancel(false);
        }
    }

    private void restartSchedule() {
        try {
            startSchedule(interval);
        } catch (RejectedExecutionException stopped) {
            TASKS.remove(this);
        }
    }

    private synchronized void runOnce() {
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
