package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Operations on the futures that the client returns. */
public final class Futures {
    private Futures() {}

    /** Returns the cause of {@code failure} if it is only the wrapper that dependent stages add. */
    public static Throwable unwrapFailure(Throwable failure) {
        return FutureResults.unwrapFailure(failure);
    }

    /** Waits for {@code future}, and throws its {@link VelocityException} unwrapped, or {@code OUTCOME_UNKNOWN} on an interrupt. */
    public static <T extends @Nullable Object> T getResult(CompletableFuture<T> future) {
        return FutureResults.getResult(future);
    }
}
