package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** One client connection, as a shard sees it. */
public interface ClientSession {
    /**
     * Ends a request, and returns the buffer to which the caller writes its whole response frame. The host sends the
     * buffer after the poll; a closed session discards it.
     */
    ByteWriter beginResponse();

    /** Returns the session that this one wraps for a single request, or else this one. */
    default ClientSession getConnection() {
        return this;
    }

    /** Returns whether no response can reach the client any more. */
    default boolean isClosed() {
        return false;
    }

    /** Returns whether a former owner may have logged the request, so that neither a refusal nor a duplicate rules out its effect. */
    default boolean hasUnknownAttempt() {
        return false;
    }

    /** Returns whether so many responses are unsent that reads should wait. */
    default boolean isBacklogged() {
        return false;
    }

    /** Returns how much of the current request's timeout may have passed before {@code nowNanos}. */
    default long getMaxDelayNanos(long nowNanos) {
        return 0;
    }

    /** Ends a request without a response, because the session is closed. */
    default void abandonRequest() {}

    /**
     * Reports that a request has been logged. Returns true if another replica answers it; the shard then writes no
     * response.
     */
    default boolean tryDelegateAnswer(long requestId, long entryIndex, int commandIndex) {
        return false;
    }
}
