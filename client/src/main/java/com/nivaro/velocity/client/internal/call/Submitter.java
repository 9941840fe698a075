package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.routing.ClientFuture;
import com.nivaro.velocity.client.internal.routing.ClientOptions;
import com.nivaro.velocity.client.internal.routing.Dispatcher;
import com.nivaro.velocity.client.internal.routing.InFlightLimit;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.transport.PacedEventLoop;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/** Bounds the requests in flight of one client, and passes them to its I/O thread. Thread-safe. */
public final class Submitter {
    /** Responses are read between two batches of this size. */
    private static final int MAX_BATCH_SIZE = 2048;

    /** Leaves room for the header of a frame. */
    private static final int MAX_BODY_BYTES = Limits.MAX_REQUEST_FRAME_BYTES - 64;

    private static final long MAX_DRAIN_NANOS = TimeUnit.DAYS.toNanos(1);

    /** Bounds the wait for an I/O thread that a callback blocks. */
    private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final IoThread ioThread;
    private final PacedEventLoop eventLoop;
    private final Dispatcher dispatcher;
    private final int maxInFlight;
    private final InFlightLimit inFlight = new InFlightLimit();

    /** Bounded by {@code inFlight}. */
    private final Queue<Request<?>> queue = new MpscUnboundedAtomicArrayQueue<>(1024);

    private final AtomicBoolean isPollRequested = new AtomicBoolean();
    /** Completes once the client has stopped, and its I/O thread too unless another client still uses that. */
    private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

    private volatile boolean closing;

    /** Set by the I/O thread when it stops consuming {@code queue}. */
    private volatile boolean stopped;

    public Submitter(ClientOptions options) {
        this(options, new IoThread(options.threadFactory()));
    }

    private Submitter(ClientOptions options, IoThread ioThread) {
        maxInFlight = options.maxInFlight();
        this.ioThread = ioThread;
        eventLoop = ioThread.eventLoop;
        dispatcher = new Dispatcher(eventLoop, options, inFlight);
        eventLoop.execute(() -> dispatcher.getPool().start(() -> ioThread.requestFlush(this)));
        StallWatchdog.watchLoop(
                eventLoop, termination, () -> Stream.concat(streamQueue(), dispatcher.streamRequests()));
    }

    /** Returns the submitter of another client on the same I/O thread. */
    public Submitter createOnSameThread(ClientOptions options) {
        if (!ioThread.tryAddClient()) {
            throw new VelocityException(ErrorCode.CLIENT_CLOSED, "every client of the shared I/O thread is closed");
        }
        return new Submitter(options, ioThread);
    }

    public @Nullable ClusterMetadata getMetadata() {
        return dispatcher.getPool().getMetadata();
    }

    public int getShardCount(int nodeId) {
        return dispatcher.getPool().getConnections(nodeId).size();
    }

    boolean isIoThread() {
        return eventLoop.inEventLoop();
    }

    public <T> Request<T> submit(Request<T> request) {
        request.setEventLoop(eventLoop);
        // A node closes the connection at such a frame, which would fail the other requests on it at every resend.
        if (request.getBodyLength() > MAX_BODY_BYTES) {
            request.completeWithError(new VelocityException(
                    ErrorCode.TOO_LARGE,
                    "the request has %s bytes, above the limit of %s"
                            .formatted(request.getBodyLength(), MAX_BODY_BYTES)));
            return request;
        }
        int limit = getInFlightLimit(request);
        if (!inFlight.tryAcquire(limit)) {
            request.completeWithError(
                    new VelocityException(ErrorCode.OVERLOADED, "the client has reached maxInFlight=" + maxInFlight));
            return request;
        }
        queue.add(request);
        if (requestPoll()) {
            runOnIoThread(() -> {});
        }
        if (stopped) {
            failQueuedRequests();
        }
        return request;
    }

    /** Returns the metadata once its schema is at least as new as the cluster's is now. */
    public CompletableFuture<ClusterMetadata> confirmSchema(long deadlineNanos) {
        return submit(new Request<>(
                Request.Kind.CONFIRMATION,
                FrameType.PING,
                0,
                new ByteWriter(0),
                deadlineNanos,
                (answer, partition, nodeId) -> Objects.requireNonNull(getMetadata())));
    }

    private int getInFlightLimit(Request<?> request) {
        // An operator must be able to inspect a cluster through a saturated client.
        if (request.kind == Request.Kind.OPERATOR) {
            return 2 * ClientOptions.MAX_IN_FLIGHT_LIMIT;
        }
        // Such a call counts as one, so that no limit excludes the last partitions.
        return request.isSentToEveryPartition()
                ? maxInFlight
                        + Objects.requireNonNull(getMetadata()).getLayout().getPartitionCount()
                        - 1
                : maxInFlight;
    }

    <T extends @Nullable Object> ClientFuture<T> createFuture() {
        ClientFuture<T> future = new ClientFuture<>();
        future.setEventLoop(eventLoop);
        return future;
    }

    /** Returns whether new calls are refused. Accepted ones can still submit their further requests. */
    boolean isClosing() {
        return closing;
    }

    /** Stops the client once no request is left, or after {@code drainTimeout}. Other threads wait for that. */
    public void close(Duration drainTimeout) {
        long drainNanos = Math.min(Math.max(0, TimeUnit.NANOSECONDS.convert(drainTimeout)), MAX_DRAIN_NANOS);
        closing = true;
        runOnIoThread(() -> {
            Future<?> timeout = eventLoop.schedule(this::stopClient, drainNanos, TimeUnit.NANOSECONDS);
            termination.thenRun(() -> timeout.cancel(false));
            if (requestPoll()) {
                runOnIoThread(() -> {});
            }
        });
        try {
            if (!isIoThread()) {
                termination.get(drainNanos + STOP_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException exception) {
            runOnIoThread(this::stopClient);
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException exception) {
            // A callback blocks the I/O thread, which stops the client when it returns.
        }
    }

    private void stopClient() {
        if (!stopped) {
            stopped = true;
            dispatcher.close();
            failQueuedRequests();
            if (ioThread.removeClient()) {
                eventLoop
                        .shutdownGracefully(0, STOP_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
                        .addListener(terminated -> termination.complete(null));
            } else {
                termination.complete(null);
            }
        }
    }

    /** The queue's iterator is weakly consistent, so the stream must not assume a size. */
    private Stream<Request<?>> streamQueue() {
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(queue.iterator(), 0), false);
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

    /** Returns whether the caller must wake the I/O thread. */
    private boolean requestPoll() {
        return !isPollRequested.get() && isPollRequested.compareAndSet(false, true) && ioThread.requestPoll(this);
    }

    /** Returns the number of connections that had output. Only for the I/O thread. */
    int flushConnections() {
        return dispatcher.getPool().flush();
    }

    /** Dispatches a batch of the queued requests, and returns whether more remain. Only for the I/O thread. */
    boolean sendRequests(long nowNanos) {
        if (stopped) {
            return false;
        }
        // A producer that saw the flag set has already added its request, so the loop below finds it.
        isPollRequested.set(false);
        Request<?> request;
        int count = 0;
        for (; count < MAX_BATCH_SIZE && (request = queue.poll()) != null; count++) {
            dispatcher.addRequest(request, nowNanos);
        }
        if (closing && dispatcher.isIdle() && queue.isEmpty()) {
            eventLoop.execute(this::stopClient);
        } else if ((closing || count == MAX_BATCH_SIZE) && isPollRequested.compareAndSet(false, true)) {
            ioThread.repeatPoll(this);
        }
        return count == MAX_BATCH_SIZE;
    }

    /** Synchronized because the queue allows one consumer at a time. */
    private synchronized void failQueuedRequests() {
        Request<?> request;
        while ((request = queue.poll()) != null) {
            inFlight.cancelAcquisition();
            request.completeWithError(Dispatcher.createClosedError());
        }
    }
}
