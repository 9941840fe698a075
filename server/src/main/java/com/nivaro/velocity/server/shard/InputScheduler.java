package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.protocol.MonotonicClock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Shares a shard's time among the connections that have used up a time slice, in round robin. Replication and other
 * clients run between its passes. Confined to the shard's thread.
 */
final class InputScheduler {
    /** How long one connection's requests may run without interruption. */
    static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long PASS_NANOS = 2 * TIME_SLICE_NANOS;

    private final Queue<Runnable> continuations = new ArrayDeque<>();
    private boolean isScheduled;

    void addContinuation(Runnable continuation, ScheduledExecutorService loop) {
        continuations.add(continuation);
        schedulePass(loop);
    }

    boolean hasContinuations() {
        return !continuations.isEmpty();
    }

    /** Unlike a task that is executed, a scheduled one waits for the loop's next iteration. */
    private void schedulePass(ScheduledExecutorService loop) {
        if (!isScheduled && !continuations.isEmpty() && !loop.isShutdown()) {
            isScheduled = true;
            loop.schedule(() -> runPass(loop), 0, TimeUnit.NANOSECONDS);
        }
    }

    private void runPass(ScheduledExecutorService loop) {
        long startNanos = MonotonicClock.nanoTime();
        for (int remainingCount = continuations.size();
                remainingCount > 0 && MonotonicClock.nanoTime() - startNanos < PASS_NANOS;
                remainingCount--) {
            continuations.remove().run();
        }
        isScheduled = false;
        schedulePass(loop);
    }
}
