package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the reads of the outcome feed that run at once in the gateway. Each holds a page of every partition, which is
 * 8 MiB and one outcome per partition at most. The others wait in order. Thread-safe.
 */
final class FeedCallLimiter {
    private static final long HEAP_BYTES_PER_CALL = 128L << 20;
    private static final int MIN_CALL_COUNT = 4;

    private final int maxCallCount;

    /** A permit is completed with true when it is granted, and with false at its timeout. */
    private final ArrayDeque<CompletableFuture<Boolean>> waitingPermits = new ArrayDeque<>();

    private int runningCount;

    FeedCallLimiter(long heapBytes) {
        maxCallCount = Math.clamp(heapBytes / HEAP_BYTES_PER_CALL, MIN_CALL_COUNT, Integer.MAX_VALUE);
    }

    /** Starts {@code call} once it has a permit, or fails with {@code overloaded} after waiting for {@code timeout}. */
    <T> CompletableFuture<T> submitCall(Duration timeout, Supplier<CompletableFuture<T>> call) {
        CompletableFuture<Boolean> permit = requestPermit();
        return permit.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .thenCompose(isGranted -> {
                    if (!isGranted) {
                        removeExpiredPermits();
                        throw new VelocityException(
                                ErrorCode.OVERLOADED,
                                "the node is reading %s pages of the outcome feed already".formatted(maxCallCount));
                    }
                    CompletableFuture<T> result = permit.thenCompose(_ -> call.get());
                    // Asynchronously, so that a queue of calls that fail at once does not overflow the stack.
                    var _ = result.whenCompleteAsync((_, _) -> releasePermit());
                    return result;
                });
    }

    private synchronized CompletableFuture<Boolean> requestPermit() {
        if (runningCount < maxCallCount) {
            runningCount++;
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> permit = new CompletableFuture<>();
        waitingPermits.add(permit);
        return permit;
    }

    private synchronized void removeExpiredPermits() {
        while (!waitingPermits.isEmpty() && waitingPermits.getFirst().isDone()) {
            waitingPermits.removeFirst();
        }
    }

    private void releasePermit() {
        CompletableFuture<Boolean> next = takeWaitingPermit();
        while (next != null && !next.complete(true)) {
            next = takeWaitingPermit();
        }
    }

    /** Returns the permit that takes over the running call's slot, or frees the slot and returns null. */
    private synchronized @Nullable CompletableFuture<Boolean> takeWaitingPermit() {
        if (waitingPermits.isEmpty()) {
            runningCount--;
            return null;
        }
        return waitingPermits.removeFirst();
    }
}
