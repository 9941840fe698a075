package com.nivaro.velocity.server.http;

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

    /** Adds {@code byteCount}, which may be negative, and returns the new total. */
    long addBytes(long byteCount) {
        return usedBytes.addAndGet(byteCount);
    }
}
