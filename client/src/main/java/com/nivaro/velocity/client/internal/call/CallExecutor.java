package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.FieldCodec;
import com.nivaro.velocity.client.internal.routing.CallTimer;
import com.nivaro.velocity.client.internal.routing.ClientFuture;
import com.nivaro.velocity.client.internal.routing.ClientOptions;
import com.nivaro.velocity.client.internal.routing.Dispatcher;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.client.metrics.CallObserver;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts the calls of the public API, reports them to the observer, and waits for blocking ones. Thread-safe. */
public final class CallExecutor {
    private final Submitter submitter;
    private final long defaultTimeoutNanos;
    private final @Nullable CallObserver observer;

    public CallExecutor(Submitter submitter, ClientOptions options) {
        this.submitter = submitter;
        defaultTimeoutNanos = toTimeoutNanos(options.timeout());
        observer = options.observer();
    }

    public static long toTimeoutNanos(Duration timeout) {
        long timeoutMillis = TimeUnit.MILLISECONDS.convert(timeout);
        if (timeoutMillis < 1 || timeoutMillis > Limits.MAX_TIMEOUT_MILLIS) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "timeout_ms=%s is outside 1 to %s".formatted(timeoutMillis, Limits.MAX_TIMEOUT_MILLIS));
        }
        return timeout.toNanos();
    }

    /** Runs {@code operation} once the cluster is known. {@code name} is what the observer is told. */
    public <T extends @Nullable Object> CompletableFuture<T> startCall(
            String name, @Nullable Duration timeout, Function<Call, CompletableFuture<T>> operation) {
        return startCall(name, timeout, /* isSingleRequest= */ false, operation);
    }

    /** If {@code isSingleRequest}, then {@code operation} returns the one read or write that it submits. */
    public <T extends @Nullable Object> CompletableFuture<T> startCall(
            String name,
            @Nullable Duration timeout,
            boolean isSingleRequest,
            Function<Call, CompletableFuture<T>> operation) {
        long startNanos = MonotonicClock.nanoTime();
        CallTimer timer = observer == null ? null : new CallTimer(observer, name, startNanos);
        CompletableFuture<T> future = startOperation(startNanos, timeout, isSingleRequest ? timer : null, operation);
        // A stage that the caller cancels or completes would never run its function, which may send a request.
        return future instanceof Request && (isSingleRequest || timer == null) ? future : wrapFuture(timer, future);
    }

    /** Returns a step of a started call, with the newest metadata and the default timeout from now. */
    public Call createStep() {
        return new Call(
                submitter,
                Objects.requireNonNull(submitter.getMetadata()),
                MonotonicClock.nanoTime() + defaultTimeoutNanos);
    }

    /** Starts {@code call} and returns its result. An interrupt after the start is reported with {@code interruptCode}. */
    public <T extends @Nullable Object> T waitForCall(Supplier<CompletableFuture<T>> call, ErrorCode interruptCode) {
        if (submitter.isIoThread()) {
            throw ClientFuture.createBlockingError();
        }
        try {
            if (Thread.currentThread().isInterrupted()) {
                throw new VelocityException(ErrorCode.INTERRUPTED, "the thread was interrupted before the call");
            }
            return FutureResults.getResult(call.get(), interruptCode);
        } catch (VelocityException failure) {
            throw failure.copyWithStackTrace();
        }
    }

    private <T extends @Nullable Object> CompletableFuture<T> startOperation(
            long startNanos,
            @Nullable Duration timeout,
            @Nullable CallTimer timer,
            Function<Call, CompletableFuture<T>> operation) {
        try {
            if (submitter.isClosing()) {
                throw Dispatcher.createClosedError();
            }
            long deadlineNanos = startNanos + (timeout == null ? defaultTimeoutNanos : toTimeoutNanos(timeout));
            ClusterMetadata cluster = submitter.getMetadata();
            return cluster == null
                    ? discoverCluster(deadlineNanos).thenCompose(call -> applyOperation(call, operation))
                    : applyOperation(new Call(submitter, cluster, deadlineNanos, timer), operation);
        } catch (VelocityException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    /** Reports an unknown name only under a schema that the metadata group has confirmed since the start of the call. */
    private <T extends @Nullable Object> CompletableFuture<T> applyOperation(
            Call call, Function<Call, CompletableFuture<T>> operation) {
        long schemaVersion = call.cluster().getSchema().getWireVersion();
        try {
            return operation.apply(call);
        } catch (VelocityException refusal) {
            if (!FieldCodec.isUnknownName(refusal)) {
                throw refusal;
            }
            // The operation holds a decoded request, whose size nothing has checked yet.
            SoftReference<Function<Call, CompletableFuture<T>>> retry = new SoftReference<>(operation);
            return submitter
                    .confirmSchema(call.deadlineNanos())
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            failure instanceof VelocityException cause && cause.getCode() == ErrorCode.NO_QUORUM
                                    ? Dispatcher.createUnconfirmedError(refusal)
                                    : failure))
                    .thenCompose(cluster -> {
                        if (cluster.getSchema().getWireVersion() == schemaVersion) {
                            throw refusal;
                        }
                        Function<Call, CompletableFuture<T>> retained = retry.get();
                        if (retained == null) {
                            throw new VelocityException(
                                    ErrorCode.OVERLOADED,
                                    "the client ran short of memory while it loaded a newer schema");
                        }
                        return retained.apply(new Call(submitter, cluster, call.deadlineNanos()));
                    });
        }
    }

    private CompletableFuture<Call> discoverCluster(long deadlineNanos) {
        Request.Decoder<Call> decoder = (answer, partition, nodeId) ->
                new Call(submitter, Objects.requireNonNull(submitter.getMetadata()), deadlineNanos);
        return submitter.submit(
                new Request<>(Request.Kind.DISCOVERY, FrameType.HELLO, 0, new ByteWriter(0), deadlineNanos, decoder));
    }

    /** Returns a {@link ClientFuture} whose callbacks run after the observer, and so are not part of the latency. */
    private <T extends @Nullable Object> CompletableFuture<T> wrapFuture(
            @Nullable CallTimer timer, CompletableFuture<T> source) {
        ClientFuture<T> wrapper = submitter.createFuture();
        source.whenComplete((result, wrappedFailure) -> {
            Throwable failure = wrappedFailure == null ? null : FutureResults.unwrapFailure(wrappedFailure);
            if (timer != null) {
                timer.recordEnd(failure);
            }
            if (failure == null) {
                wrapper.complete(result);
            } else {
                wrapper.completeExceptionally(failure);
            }
        });
        return wrapper;
    }
}
