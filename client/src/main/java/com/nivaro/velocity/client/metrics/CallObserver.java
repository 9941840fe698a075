package com.nivaro.velocity.client.metrics;

import org.jspecify.annotations.Nullable;

/** Is told about a client's calls, mostly on its I/O thread. The methods must be thread-safe, and must not block. */
public interface CallObserver {
    /** Returns an observer for Micrometer's global registry, or null if Micrometer is not on the class path. */
    static @Nullable CallObserver findDefault() {
        try {
            Class.forName("io.micrometer.core.instrument.Metrics", false, CallObserver.class.getClassLoader());
            return new MicrometerObserver();
        } catch (ClassNotFoundException absent) {
            return null;
        }
    }

    /**
     * Records a finished call.
     *
     * @param operation such as {@code append} or {@code read_state}
     * @param failure null if the call has succeeded
     */
    void recordCall(String operation, long durationNanos, @Nullable Throwable failure);

    /** Records an attempt after a request's first: a retry or a hedge. {@code requestType} is such as {@code bind}. */
    void recordRetry(String requestType);
}
