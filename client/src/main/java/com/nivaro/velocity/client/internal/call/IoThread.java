package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.transport.PacedEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * The event loop of one or more clients. An iteration visits only those that have requests or output. Measurements:
 * {@code journal/design/many-clients.md}.
 */
final class IoThread {
    private static final int MAX_WRITES_PER_SECOND = 8_000;

    final PacedEventLoop eventLoop;
    private final AtomicInteger clientCount = new AtomicInteger(1);
    private final AtomicBoolean isWakeUpRequested = new AtomicBoolean();
    /** Holds each submitter at most once. */
    private final Queue<Submitter> readySubmitters = new MpscUnboundedAtomicArrayQueue<>(64);

    private final List<Submitter> polledSubmitters = new ArrayList<>();
    private final List<Submitter> unflushedSubmitters = new ArrayList<>();

    /** The caller counts as the first client. */
    IoThread(ThreadFactory threadFactory) {
        eventLoop =
                new PacedEventLoop(threadFactory, MAX_WRITES_PER_SECOND, MonotonicClock::nanoTime, this::runIteration);
    }

    /** Returns false if the last client has been removed. Thread-safe. */
    boolean tryAddClient() {
        return clientCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    /** Returns whether that was the last client, whose caller must then stop the loop. Thread-safe. */
    boolean removeClient() {
        return clientCount.decrementAndGet() == 0;
    }

    /** Includes {@code submitter} in the next iteration. Returns whether the caller must wake the loop. Thread-safe. */
    boolean requestPoll(Submitter submitter) {
        readySubmitters.add(submitter);
        return !isWakeUpRequested.get() && isWakeUpRequested.compareAndSet(false, true);
    }

    /** Includes {@code submitter} in the next iteration, without causing one. Only for the I/O thread. */
    void repeatPoll(Submitter submitter) {
        readySubmitters.add(submitter);
    }

    /** Only for the I/O thread. */
    void requestFlush(Submitter submitter) {
        unflushedSubmitters.add(submitter);
    }

    private long runIteration() {
        // A producer that saw the flag set has already added its submitter, so the loop below finds it.
        isWakeUpRequested.set(false);
        long nowNanos = MonotonicClock.nanoTime();
        for (Submitter ready = readySubmitters.poll(); ready != null; ready = readySubmitters.poll()) {
            polledSubmitters.add(ready);
        }
        boolean hasBacklog = false;
        for (Submitter submitter : polledSubmitters) {
            hasBacklog |= submitter.sendRequests(nowNanos);
        }
        polledSubmitters.clear();
        eventLoop.writeDeferrable(this::flushSubmitters);
        return hasBacklog ? nowNanos : Long.MAX_VALUE;
    }

    /** The limit on writes is per client. Several active clients count as two writes, so that they share wake-ups. */
    private int flushSubmitters() {
        int writeCount = Math.min(unflushedSubmitters.size(), 2);
        // A failed write can add submitters.
        for (int index = 0; index < unflushedSubmitters.size(); index++) {
            writeCount = Math.max(writeCount, unflushedSubmitters.get(index).flushConnections());
        }
        unflushedSubmitters.clear();
        return writeCount;
    }
}
