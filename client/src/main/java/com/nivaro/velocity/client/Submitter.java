package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/** Owns the I/O thread, bounds the requests in flight and passes them to that thread. Thread-safe. */
final class Submitter {
    /** Responses are read between two batches of this size. */
    private static final int MAX_BATCH_SIZE = 2048;

    private static final int MAX_WRITES_PER_SECOND = 12_000;

    private final PacedEventLoop eventLoop;
    private final Dispatcher dispatcher;
    private final int maxInFlight;
    private final InFlightLimit inFlight = new InFlightLimit();

    /** Bounded by {@code inFlight}. */
    private final Queue<Request<?>> queue = new MpscUnboundedAtomicArrayQueue<>(1024);

    private final AtomicBoolean wakeUpRequested = new AtomicBoolean();

    /** Set by the I/O thread when it stops consuming {@code queue}. */
    private volatile boolean stopped;

    Submitter(ClientOptions options) {
        maxInFlight = options.maxInFlight();
        eventLoop = new PacedEventLoop(options.threadFactory(), MAX_WRITES_PER_SECOND, this::sendRequests);
        dispatcher = new Dispatcher(eventLoop, options, inFlight);
        eventLoop.execute(dispatcher.getPool()::start);
    }

    @Nullable
    ClusterMetadata getMetadata() {
        return dispatcher.getPool().getMetadata();
    }

    int getShardCount(int nodeId) {
        return dispatcher.getPool().getConnections(nodeId).size();
    }

    boolean isIoThread() {
        return eventLoop.inEventLoop();
    }

    <T> Request<T> submit(Request<T> request) {
        // An operator must be able to inspect a cluster through a saturated client.
        int limit = request.kind == Request.Kind.OPERATOR ? 2 * VelocityClientBuilder.MAX_IN_FLIGHT_LIMIT : maxInFlight;
        if (!inFlight.tryAcquire(limit)) {
            request.completeExceptionally(
                    new VelocityException(ErrorCode.OVERLOADED, "the client has reached maxInFlight=" + limit));
            return request;
        }
        queue.add(request);
        if (!wakeUpRequested.get() && wakeUpRequested.compareAndSet(false, true)) {
            runOnIoThread(() -> {});
        }
        if (stopped) {
            failQueuedRequests();
        }
        return request;
    }

    void close() {
        runOnIoThread(() -> {
            stopped = true;
            dispatcher.close();
            failQueuedRequests();
            eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        });
        if (!isIoThread()) {
            eventLoop.terminationFuture().awaitUninterruptibly();
        }
    }

    private void runOnIoThread(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException exception) {
            if (!stopped) {
                throw exception;
            }
        }
    }

    /** Runs in every iteration of the event loop, and returns its next deadline. */
    private long sendRequests() {
        if (stopped) {
            return Long.MAX_VALUE;
        }
        // A producer that saw the flag set has already added its request, so the loop below finds it.
        wakeUpRequested.set(false);
        long nowNanos = System.nanoTime();
        Request<?> request;
        int count = 0;
        for (; count < MAX_BATCH_SIZE && (request = queue.poll()) != null; count++) {
            dispatcher.addRequest(request, nowNanos);
        }
        eventLoop.writeDeferrable(dispatcher.getPool()::flush);
        return count == MAX_BATCH_SIZE ? nowNanos : Long.MAX_VALUE;
    }

    /** Synchronized because the queue allows one consumer at a time. */
    private synchronized void failQueuedRequests() {
        Request<?> request;
        while ((request = queue.poll()) != null) {
            inFlight.release();
            request.completeExceptionally(Dispatcher.createClosedError());
        }
    }
}
