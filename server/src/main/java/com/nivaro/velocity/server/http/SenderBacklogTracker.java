package com.nivaro.velocity.server.http;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Charges a stall of the event loop also to the input that a full receive queue held back in the sender. That input
 * arrives as soon as the queue has space, so it ends where the sender becomes idle. Confined to the channel's event loop.
 */
final class SenderBacklogTracker {
    /** A shorter receive queue has blocked no sender. Linux offers a window of 64 KiB initially. */
    private static final long MIN_FULL_QUEUE_BYTES = 16 << 10;

    /** Twice the largest send buffer of Linux by default. It ends the charge for a sender that is never idle. */
    private static final long MAX_BACKLOG_BYTES = 8 << 20;

    private static final long INTERVAL_MILLIS = 10;

    /** Together, these intervals cover the round trips of a slow start, or one retransmission. */
    private static final int IDLE_INTERVAL_COUNT = 30;

    /** A stall, which the input below {@code endOffset} can have spent in the sender. */
    private static final class Stall {
        final long startNanos;
        final long lengthNanos;
        long endOffset;
        int idleIntervalCount;

        Stall(long startNanos, long lengthNanos, long endOffset) {
            this.startNanos = startNanos;
            this.lengthNanos = lengthNanos;
            this.endOffset = endOffset;
        }
    }

    private final PollClock pollClock;
    private final ReceiveQueueTracker queueTracker;

    /** Oldest first, which is also the order of their {@code endOffset}. */
    private final Queue<Stall> stalls = new ArrayDeque<>();

    private long seenStallNanos;

    SenderBacklogTracker(PollClock pollClock, ReceiveQueueTracker queueTracker) {
        this.pollClock = pollClock;
        this.queueTracker = queueTracker;
    }

    /** Returns {@code delayNanos}, the wait of the current read's input in the node, plus the stalls that held it back. */
    long extendDelayNanos(Channel channel, long delayNanos, long nowNanos) {
        detectStall(channel, delayNanos, nowNanos);
        while (!stalls.isEmpty() && stalls.element().endOffset <= queueTracker.getReadStartOffset()) {
            stalls.remove();
        }
        if (stalls.isEmpty()) {
            return delayNanos;
        }
        long stallNanos = stalls.stream().mapToLong(stall -> stall.lengthNanos).sum();
        // Until the socket has been empty, delayNanos includes the stalls already.
        return Math.max(delayNanos, Math.min(delayNanos + stallNanos, nowNanos - stalls.element().startNanos));
    }

    private void detectStall(Channel channel, long delayNanos, long nowNanos) {
        long totalStallNanos = pollClock.getTotalStallNanos(nowNanos);
        // A stall that preceded the arrival of this input has blocked nothing.
        long lengthNanos = Math.min(totalStallNanos - seenStallNanos, delayNanos);
        seenStallNanos = totalStallNanos;
        if (lengthNanos >= PollClock.MIN_STALL_NANOS) {
            long receivedBytes = queueTracker.countReceivedBytes(channel);
            if (receivedBytes - queueTracker.getReadStartOffset() >= MIN_FULL_QUEUE_BYTES) {
                var stall = new Stall(nowNanos - delayNanos, lengthNanos, receivedBytes + MAX_BACKLOG_BYTES);
                stalls.add(stall);
                scheduleIdleCheck(channel, stall);
            }
        }
    }

    /** An interval is idle if its input and the queue at its start could not together have filled the queue. */
    private void scheduleIdleCheck(Channel channel, Stall stall) {
        long startOffset = queueTracker.getReadBytes();
        Runnable check = () -> {
            long receivedBytes = queueTracker.countReceivedBytes(channel);
            if (receivedBytes - startOffset < MIN_FULL_QUEUE_BYTES) {
                stall.idleIntervalCount++;
            }
            if (stall.idleIntervalCount == IDLE_INTERVAL_COUNT) {
                stall.endOffset = Math.min(stall.endOffset, receivedBytes);
            } else if (channel.isOpen() && receivedBytes < stall.endOffset) {
                scheduleIdleCheck(channel, stall);
            }
        };
        var _ = channel.eventLoop().schedule(check, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
}
