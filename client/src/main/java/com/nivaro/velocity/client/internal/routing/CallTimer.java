package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.metrics.CallObserver;
import com.nivaro.velocity.protocol.MonotonicClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the end of one call of the public API to the client's observer. */
public record CallTimer(CallObserver observer, String operation, long startNanos) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CallTimer.class);

    /** Throws nothing, so that an observer cannot keep a call from completing. */
    public void recordEnd(@Nullable Throwable failure) {
        try {
            observer.recordCall(operation, MonotonicClock.nanoTime() - startNanos, failure);
        } catch (RuntimeException | Error exception) {
            LOGGER.debug("the observer failed for operation={}", operation, exception);
        }
    }
}
