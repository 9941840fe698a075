package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the reads of the outcome feed, or the listings, that run at once in the gateway. A feed read holds a page of
 * every partition, which is 8 MiB and one outcome per partition at most. The others wait in order. A consumer may always run one call, because those
 * of another can wait for minutes. Thread-safe.
 */
final class FeedCallLimiter {
    private static final long HEAP_BYTES_PER_CALL = 128L << 20;
    private static final int MIN_CALL_COUNT = 4;
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** {@code grant} is completed with true when it is granted, and with false at its timeout. */
    private record Permit(Object consumer, CompletableFuture<Boolean> grant) {}

    private final int maxCallCount;
    private final Set<Permit> waitingPermits = new LinkedHashSet<>();
    private final Map<Object, Integer> runningCountsByConsumer = new HashMap<>();
    private int runningCount;

    FeedCallLimiter(long heapBytes) {
        maxCallCount = Math.clamp(heapBytes / HEAP_BYTES_PER_CALL, MIN_CALL_COUNT, Integer.MAX_VALUE);
    }

    /** Starts {@code call} with the rest of {@code timeout} once it has a permit, or fails with {@code overloaded}. */
    <T> CompletableFuture<T> submitCall(
            Object consumer, Duration timeout, Function<Duration, CompletableFuture<T>> call) {
        long deadlineNanos = MonotonicClock.nanoTime() + timeout.toNanos();
        var permit = new Permit(consumer, new CompletableFuture<>());
        requestPermit(permit);
        return permit.grant
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .thenCompose(isGranted -> {
                    if (!isGranted) {
                        removeWaitingPermit(permit);
                        throw new VelocityException(
                                ErrorCode.OVERLOADED,
                                "the node is reading %s pages of this kind already".formatted(maxCallCount));
                    }
                    CompletableFuture<T> result = permit.grant.thenCompose(_ -> call.apply(
                            Duration.ofNanos(Math.max(MIN_TIMEOUT_NANOS, deadlineNanos - MonotonicClock.nanoTime()))));
                    // Asynchronously, so that a queue of calls that fail at once does not overflow the stack.
                    var _ = result.whenCompleteAsync((_, _) -> releasePermit(permit));
                    return result;
                });
    }

    private synchronized void requestPermit(Permit permit) {
        if (tryStartCall(permit)) {
            permit.grant.complete(true);
        } else {
            waitingPermits.add(permit);
        }
    }

    private boolean tryStartCall(Permit permit) {
        if (runningCount >= maxCallCount && runningCountsByConsumer.containsKey(permit.consumer)) {
            return false;
        }
        runningCount++;
        runningCountsByConsumer.merge(permit.consumer, 1, Integer::sum);
        return true;
    }

    private synchronized void removeWaitingPermit(Permit permit) {
        waitingPermits.remove(permit);
    }

    private void releasePermit(Permit permit) {
        endCall(permit);
        for (Permit next = takeWaitingPermit(); next != null; next = takeWaitingPermit()) {
            if (!next.grant.complete(true)) {
                endCall(next);
            }
        }
    }

    private synchronized void endCall(Permit permit) {
        runningCount--;
        runningCountsByConsumer.computeIfPresent(permit.consumer, (_, count) -> count == 1 ? null : count - 1);
    }

    /** Returns the first waiting permit that may run, which then counts as running; or null. */
    private synchronized @Nullable Permit takeWaitingPermit() {
        for (Iterator<Permit> permits = waitingPermits.iterator(); permits.hasNext(); ) {
            Permit permit = permits.next();
            if (tryStartCall(permit)) {
                permits.remove();
                return permit;
            }
        }
        return null;
    }
}
