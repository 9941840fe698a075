package com.nivaro.velocity.server.storage;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long a fetch waits for the next bytes of a source whose process is responsive. The timeout is short, so that a
 * hung disk is left quickly, and doubles whenever it expires, so that a slow source still succeeds. Thread-safe.
 */
final class FetchTimeouts {
    private static final int MIN_TIMEOUT_MILLIS = 1500;
    private static final int MAX_TIMEOUT_MILLIS = 30_000;

    private final Map<Integer, Integer> timeoutMillisByNodeId = new ConcurrentHashMap<>();

    int getTimeoutMillis(int sourceNodeId) {
        return timeoutMillisByNodeId.getOrDefault(sourceNodeId, MIN_TIMEOUT_MILLIS);
    }

    void recordExpiry(int sourceNodeId, int timeoutMillis) {
        timeoutMillisByNodeId.merge(sourceNodeId, Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS), Math::max);
    }

    void recordSuccess(int sourceNodeId) {
        timeoutMillisByNodeId.remove(sourceNodeId);
    }
}
