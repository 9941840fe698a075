package com.nivaro.velocity.server.network;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The peers that this node keeps refusing, as counters of its status. Thread-safe. */
final class PeerRefusals {
    /** A refused peer tries again every second. */
    private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Refusal(int nodeId, long timeNanos) {}

    private final Map<String, Refusal> latestByCounterName = new ConcurrentHashMap<>();

    void recordRefusal(String counterName, int nodeId) {
        latestByCounterName.put(counterName, new Refusal(nodeId, System.nanoTime()));
    }

    void addCounters(Map<String, Long> counters) {
        latestByCounterName.forEach((name, refusal) -> {
            if (System.nanoTime() - refusal.timeNanos < VALIDITY_NANOS) {
                counters.put(name, (long) refusal.nodeId);
            }
        });
    }
}
