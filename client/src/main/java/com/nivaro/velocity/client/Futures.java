package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.VelocityException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Operations on the futures that the client returns. */
public final class Futures {
    private Futures() {}

    /** Returns the cause of {@code failure} if it is only the wrapper that dependent stages add. */
    public static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    /** Waits for {@code future}, and throws its {@link VelocityException} unwrapped. */
    public static <T extends @Nullable Object> T getResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException exception) {
            throw unwrapFailure(exception) instanceof RuntimeException cause ? cause : exception;
        }
    }

    /** Calls {@code combiner} once each of {@code futures} has succeeded or failed. */
    static <T> CompletableFuture<T> whenAllDone(
            Collection<? extends CompletableFuture<?>> futures, Supplier<T> combiner) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .handle((ignored, failure) -> combiner.get());
    }
}
