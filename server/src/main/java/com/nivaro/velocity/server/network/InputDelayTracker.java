package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.PauseDetector;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds how long the current request of a connection has waited. It counts from the send time if the client states one,
 * and otherwise from the last instant at which the socket was known to be empty. Confined to its event loop.
 */
public final class InputDelayTracker {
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
     * @param earliestArrivalClock returns the current instant, less any recent pause that the caller does not count
     * @param scheduler polls the sockets between a task and any task that this one submits
     */
    public InputDelayTracker(LongSupplier earliestArrivalClock, Executor scheduler) {
        this.earliestArrivalClock = earliestArrivalClock;
        this.scheduler = scheduler;
        recordInput();
    }

    public long getMaxDelayNanos(long nowNanos) {
        return PauseDetector.computeDelayNanos(startNanos, nowNanos);
    }

    public void setSendTime(long sendNanos) {
        hasSendTime = true;
        startNanos = sendNanos;
    }

    /** Counts the first input from {@code connectNanos}, because the connection can have waited in the listener's queue. */
    public void recordConnectTime(long connectNanos) {
        backlogStartNanos = Math.min(backlogStartNanos, connectNanos);
    }

    public void recordInput() {
        if (!hasSendTime) {
            beginBacklog();
            startNanos = backlogStartNanos;
        }
    }

    public void recordReadEnd(boolean isSocketDrained, boolean isSuspended) {
        mayHaveBacklog &= !isSocketDrained;
        if (!isSocketDrained || isSuspended) {
            beginBacklog();
            if (!isSuspended) {
                // A read that fills its buffer can also have emptied the socket.
                awaitEmptyPoll();
            }
        }
    }

    public void recordSuspension() {
        beginBacklog();
    }

    public void recordResumption() {
        awaitEmptyPoll();
    }

    /** An empty socket causes no read, so it shows only as a poll without input. */
    private void awaitEmptyPoll() {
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
