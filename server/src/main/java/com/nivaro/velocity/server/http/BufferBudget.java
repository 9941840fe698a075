package com.nivaro.velocity.server.http;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes of large bodies and responses over all connections. Thread-safe. */
final class BufferBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    BufferBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** Adds {@code byteCount}, which may be negative, and returns the new total. */
    long addBytes(long byteCount) {
        return usedBytes.addAndGet(byteCount);
    }
}
