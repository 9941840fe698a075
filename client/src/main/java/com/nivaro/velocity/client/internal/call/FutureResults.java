package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes results and failures out of futures. */
public final class FutureResults {
    private FutureResults() {}

    /** Returns the cause of {@code failure} if it is only the wrapper that dependent stages add. */
    public static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    /** Waits for {@code future}, which may belong to a write, and throws its {@link VelocityException} unwrapped. */
    public static <T extends @Nullable Object> T getResult(CompletableFuture<T> future) {
        return getResult(future, ErrorCode.OUTCOME_UNKNOWN);
    }

    /** An interrupt ends the wait with {@code interruptCode}, and the thread stays interrupted. */
    static <T extends @Nullable Object> T getResult(CompletableFuture<T> future, ErrorCode interruptCode) {
        try {
            return future.get();
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause
                    ? cause
                    : new CompletionException(exception.getCause());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new VelocityException(interruptCode, "the thread was interrupted while it waited for the answer");
        }
    }

    /** Calls {@code combiner} once each of {@code futures} has succeeded or failed. */
    public static <T> CompletableFuture<T> whenAllDone(
            Collection<? extends CompletableFuture<?>> futures, Supplier<T> combiner) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .handle((ignored, failure) -> combiner.get());
    }
}
