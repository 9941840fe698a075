package com.nivaro.velocity.engine.context;

import java.util.concurrent.TimeUnit;

/**
 * Limits the log entries per second of all owners of a shard together. An entry costs its three replicas as much as
 * several events, so many busy partitions take turns with larger entries. Below the limit, no entry waits.
 * Measurements: {@code journal/design/spare-partitions.md}.
 */
public final class EntryPacer {
    private static final long NANOS_PER_ENTRY = TimeUnit.MICROSECONDS.toNanos(200);
    /** The backlog up to which no owner waits. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    /** An owner waits for this fraction of the further backlog, which keeps its interval steady. */
    private static final int BACKLOG_DIVISOR = 8;

    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The instant from which the entries so far are within the limit. */
    private long backlogEndNanos = Instants.NEVER;

    /** Counts an entry, and returns the earliest instant of its partition's next one. */
    public long recordEntry(long nowNanos) {
        backlogEndNanos = Math.clamp(
                backlogEndNanos + NANOS_PER_ENTRY,
                nowNanos + NANOS_PER_ENTRY,
                nowNanos + BURST_NANOS + BACKLOG_DIVISOR * MAX_INTERVAL_NANOS);
        return nowNanos + Math.max(0, backlogEndNanos - nowNanos - BURST_NANOS) / BACKLOG_DIVISOR;
    }
}
