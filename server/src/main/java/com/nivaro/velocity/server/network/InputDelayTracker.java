package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.PauseDetector;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds how long the current request of a connection has waited. It counts from the send time if the client states one,
 * and otherwise from the last instant at which the socket was known to be empty. Confined to its event loop.
 */
public final class InputDelayTracker {
    /** The time that a sender gets to deliver what a closed receive window has kept in its own buffer. */
    private static final long SENDER_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final LongSupplier earliestArrivalClock;
    private final Executor scheduler;
    private boolean hasSendTime;

    /** The send time or earliest arrival of the frames that have been read. */
    private long startNanos;

    /** False while the socket has been empty at its last read, and has been polled ever since. */
    private boolean mayHaveBacklog;

    private long backlogStartNanos;

    private boolean mayHaveSenderBacklog;

    /** Input that arrives before this instant continues the previous backlog. */
    private long senderBacklogEndNanos = Long.MIN_VALUE;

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
        if (isSocketDrained) {
            endBacklog();
        }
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

    /** Records that the socket was not read for so long that the client's requests can have waited on its own machine. */
    public void recordClosedWindow() {
        mayHaveSenderBacklog = true;
    }

    /** An empty socket causes no read, so it shows only as a poll without input. */
    private void awaitEmptyPoll() {
        if (!hasSendTime) {
            long expectedChangeCount = changeCount;
            scheduler.execute(() -> scheduler.execute(() -> {
                if (changeCount == expectedChangeCount) {
                    endBacklog();
                }
            }));
        }
    }

    private void endBacklog() {
        mayHaveBacklog = false;
        if (mayHaveSenderBacklog) {
            mayHaveSenderBacklog = false;
            senderBacklogEndNanos = earliestArrivalClock.getAsLong() + SENDER_BACKLOG_NANOS;
        }
    }

    private void beginBacklog() {
        changeCount++;
        if (!mayHaveBacklog && !hasSendTime) {
            mayHaveBacklog = true;
            long arrivalNanos = earliestArrivalClock.getAsLong();
            if (arrivalNanos >= senderBacklogEndNanos) {
                backlogStartNanos = arrivalNanos;
            }
        }
    }
}
