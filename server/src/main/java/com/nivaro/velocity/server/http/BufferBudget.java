package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes of large bodies and responses over all connections. Thread-safe. */
final class BufferBudget {
    private final long limitBytes;
    private final Duration transferTimeout;
    private final AtomicLong usedBytes = new AtomicLong();

    /** {@code transferTimeout} bounds how long a slow caller holds its share while it sends a body or reads a response. */
    BufferBudget(long limitBytes, Duration transferTimeout) {
        this.transferTimeout = transferTimeout;
        this.limitBytes = limitBytes;
    }

    Duration getTransferTimeout() {
        return transferTimeout;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** Responses may use twice the limit, so that new bodies are refused before finished work is discarded. */
    long getResponseLimitBytes() {
        return 2 * limitBytes;
    }

    Problem describeExhaustion(ErrorCode code) {
        return Problem.of(
                code, "large bodies and responses exceed this node's limit of %s bytes".formatted(limitBytes));
    }

    /** Adds {@code byteCount}, which may be negative, and returns the new total. */
    long addBytes(long byteCount) {
        return usedBytes.addAndGet(byteCount);
    }
}
