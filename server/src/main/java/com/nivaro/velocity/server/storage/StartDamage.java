package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Reports for an hour that a start has found damage, from which a replica can recover without a checkpoint transfer. */
public final class StartDamage {
    private final long endNanos = MonotonicClock.nanoTime() + TimeUnit.HOURS.toNanos(1);
    private final boolean wasFound;

    public StartDamage(WriteAheadLog log, Collection<StoredPartition> partitions) {
        wasFound = log.wasDamaged()
                || partitions.stream().anyMatch(partition -> partition.store().wasDamaged());
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put("start_found_damage", wasFound && MonotonicClock.nanoTime() < endNanos ? 1L : 0L);
    }
}
