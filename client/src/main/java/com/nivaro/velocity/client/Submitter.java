package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/** Owns the I/O thread, bounds the requests in flight and passes them to that thread. Thread-safe. */
final class Submitter {
    /** Responses are read between two batches of this size. */
    private static final int MAX_BATCH_SIZE = 2048;

    private final EventLoopGroup group;
    private final EventLoop eventLoop;
    private final Dispatcher dispatcher;
    private final int maxInFlight;
    private final AtomicInteger inFlightCount = new AtomicInteger();

    /** Bounded by {@code inFlightCount}. */
    private final Queue<Request<?>> queue = new MpscUnboundedAtomicArrayQueue<>(1024);

    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final Runnable drainTask = this::drainQueue;

    /** Set by the I/O thread when it stops consuming {@code queue}. */
    private volatile boolean stopped;

    Submitter(ClientOptions options) {
        maxInFlight = options.maxInFlight();
        group = NettyTransport.createEventLoopGroup(1, options.threadFactory());
        eventLoop = group.next();
        dispatcher = new Dispatcher(eventLoop, options, inFlightCount, this::scheduleDrain);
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

    <T> CompletableFuture<T> submit(Request<T> request) {
        // An operator must be able to inspect a cluster through a saturated client.
        int limit = request.kind == Request.Kind.OPERATOR ? 2 * VelocityClientBuilder.MAX_IN_FLIGHT_LIMIT : maxInFlight;
        if (inFlightCount.incrementAndGet() > limit) {
            inFlightCount.decrementAndGet();
            request.completeExceptionally(
                    new VelocityException(ErrorCode.OVERLOADED, "the client has reached maxInFlight=" + limit));
            return request;
        }
        queue.add(request);
        scheduleDrain();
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
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        });
        if (!isIoThread()) {
            group.terminationFuture().awaitUninterruptibly();
        }
    }

    private void scheduleDrain() {
        if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            runOnIoThread(drainTask);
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

    private void drainQueue() {
        if (stopped) {
            return;
        }
        long nowNanos = System.nanoTime();
        Request<?> request;
        for (int count = 0; count < MAX_BATCH_SIZE && (request = queue.poll()) != null; count++) {
            dispatcher.addRequest(request, nowNanos);
        }
        dispatcher.getPool().flush();
        // A producer that saw the flag set has already added its request, so the check below finds it.
        drainScheduled.set(false);
        if (!queue.isEmpty() && drainScheduled.compareAndSet(false, true)) {
            // Unlike execute, schedule lets the event loop poll its sockets first.
            eventLoop.schedule(drainTask, 0, TimeUnit.NANOSECONDS);
        }
    }

    /** Synchronized because the queue allows one consumer at a time. */
    private synchronized void failQueuedRequests() {
        Request<?> request;
        while ((request = queue.poll()) != null) {
            inFlightCount.decrementAndGet();
            request.completeExceptionally(Dispatcher.createClosedError());
        }
    }
}
