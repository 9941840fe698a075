package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.protocol.PauseDetector;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds how long the current request of a connection has waited. It counts from the send time if the client states one,
 * and otherwise from the last instant at which the socket was known to be empty. Confined to the shard's thread.
 */
final class InputDelayTracker {
    private final LongSupplier earliestArrivalClock;
    private final Executor scheduler;
    private boolean hasSendTime;

    /** The send time or earliest arrival of the frames that have been read. */
    private long startNanos;

    /** False while the socket has been empty at its last read, and has been polled ever since. */
    private boolean mayHaveBacklog;

    private long backlogStartNanos;

    /** Counts reads and suspensions. */
    private long changeCount;

    /**
     * Starts with a connection that is not read yet.
     *
     * @param earliestArrivalClock returns the current instant, less any recent pause of the shard
     * @param scheduler polls the sockets between a task and any task that this one submits
     */
    InputDelayTracker(LongSupplier earliestArrivalClock, Executor scheduler) {
        this.earliestArrivalClock = earliestArrivalClock;
        this.scheduler = scheduler;
        recordInput();
    }

    long getMaxDelayNanos(long nowNanos) {
        return PauseDetector.computeDelayNanos(startNanos, nowNanos);
    }

    void setSendTime(long sendNanos) {
        hasSendTime = true;
        startNanos = sendNanos;
    }

    void recordInput() {
        if (!hasSendTime) {
            beginBacklog();
            startNanos = backlogStartNanos;
        }
    }

    void recordReadEnd(boolean isSocketDrained, boolean isSuspended) {
        mayHaveBacklog &= !isSocketDrained;
        if (!isSocketDrained || isSuspended) {
            beginBacklog();
        }
    }

    void recordSuspension() {
        beginBacklog();
    }

    /** An empty socket causes no read, so it shows only as a poll without input. */
    void recordResumption() {
        if (!hasSendTime) {
            long expectedChangeCount = changeCount;
            scheduler.execute(() -> scheduler.execute(() -> mayHaveBacklog &= changeCount != expectedChangeCount));
        }
    }

    private void beginBacklog() {
        changeCount++;
        if (!mayHaveBacklog && !hasSendTime) {
            mayHaveBacklog = true;
            backlogStartNanos = earliestArrivalClock.getAsLong();
        }
    }
}
