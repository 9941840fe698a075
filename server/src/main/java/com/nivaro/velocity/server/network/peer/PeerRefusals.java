package com.nivaro.velocity.server.network.peer;

import com.nivaro.velocity.protocol.MonotonicClock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The peers that this node keeps refusing, as counters of its status. Thread-safe. */
public final class PeerRefusals {
    /** A refused peer tries again every second. */
    private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The first connections of a restarted node can be refused before those of its predecessor are seen to close. */
    private static final long MIN_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Refusal(int nodeId, long firstNanos, long lastNanos) {
        boolean isCurrent(long nowNanos) {
            return nowNanos - lastNanos < VALIDITY_NANOS;
        }
    }

    private final Map<String, Refusal> latestByCounterName = new ConcurrentHashMap<>();

    public void recordRefusal(String counterName, int nodeId) {
        long nowNanos = MonotonicClock.nanoTime();
        latestByCounterName.compute(
                counterName,
                (_, previous) -> new Refusal(
                        nodeId,
                        previous != null && previous.isCurrent(nowNanos) ? previous.firstNanos : nowNanos,
                        nowNanos));
    }

    void addCounters(Map<String, Long> counters) {
        latestByCounterName.forEach((name, refusal) -> {
            if (refusal.isCurrent(MonotonicClock.nanoTime())
                    && refusal.lastNanos - refusal.firstNanos >= MIN_DURATION_NANOS) {
                counters.put(name, (long) refusal.nodeId);
            }
        });
    }
}
