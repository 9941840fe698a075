package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ClusterLayout;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Spreads the return of a node's partitions over time. A restarted node interprets the owner's code at first, so one
 * partition goes ahead and the others follow once the JIT has compiled it. Measurements: {@code journal/design/failover.md}.
 */
final class FailbackSchedule {
    private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A node with more partitions gets several of them back at a time. */
    private static final int SLOT_COUNT = 10;

    private FailbackSchedule() {}

    static long computeOffsetNanos(ClusterLayout layout, int partition) {
        int preferredOwnerId = layout.getPreferredOwner(partition).id();
        long earlierCount = IntStream.range(0, partition)
                .filter(other -> layout.getPreferredOwner(other).id() == preferredOwnerId)
                .count();
        return earlierCount == 0 ? 0 : WARM_UP_NANOS + earlierCount % SLOT_COUNT * INTERVAL_NANOS;
    }
}
