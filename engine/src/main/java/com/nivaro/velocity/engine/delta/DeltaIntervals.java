package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.protocol.ClusterLayout;
import java.util.concurrent.TimeUnit;

/** The periods of the delta protocol. They grow with the cluster, so that work per partition takes a bounded share of time. */
final class DeltaIntervals {
    /** The longest time between two rounds, each of which then renews the subscriptions. */
    static final long BACKGROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The same while bounded-stale reads arrive, whose staleness is this plus the duration of a round. */
    static final long STALE_READ_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** For how long that applies after such a read. */
    static final long STALE_READ_LINGER_NANOS = TimeUnit.SECONDS.toNanos(10);

    static final long SUBSCRIPTION_TIMEOUT_NANOS = 3 * BACKGROUND_NANOS;

    private static final long MIN_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long TICK_NANOS_PER_PARTITION = TimeUnit.MICROSECONDS.toNanos(8);
    private static final long ROUND_NANOS_PER_PARTITION = TimeUnit.MICROSECONDS.toNanos(24);
    private static final long MIN_TRIM_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long TRIM_NANOS_PER_PARTITION = TimeUnit.MILLISECONDS.toNanos(2);

    private DeltaIntervals() {}

    /** Returns the shortest time between two rounds of a shard, each of which costs every source eight messages. */
    static long getRoundNanos(ClusterLayout layout) {
        return Math.max(MIN_TICK_NANOS, layout.getPartitionCount() * ROUND_NANOS_PER_PARTITION);
    }

    /** Returns the shortest time between two messages of a shard to a subscriber. */
    static long getTickNanos(ClusterLayout layout) {
        return Math.max(MIN_TICK_NANOS, layout.getPartitionCount() * TICK_NANOS_PER_PARTITION);
    }

    /** Returns the time between reports of deliveries, and between trims. Only those name every pair of partitions. */
    static long getTrimNanos(ClusterLayout layout) {
        return Math.max(MIN_TRIM_NANOS, layout.getPartitionCount() * TRIM_NANOS_PER_PARTITION);
    }
}
