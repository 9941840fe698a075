package com.nivaro.velocity.server;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a node purges its log without knowing of an erasure. The log has the deltas of other nodes' partitions,
 * whose keys can be erased elsewhere. Not thread-safe.
 */
final class LogPurgeSchedule {
    static final long INTERVAL_NANOS = TimeUnit.DAYS.toNanos(1);

    /** A log that writes this many times its size limit has overwritten its files, and is spared the cost of new ones. */
    private static final int MIN_OVERWRITE_COUNT = 4;

    private long dueNanos;
    private long lastWrittenBytes;

    /** An earlier process may have deleted a replica without a {@link DeletedReplicaPurge}. */
    private boolean hasDeletedReplica = true;

    LogPurgeSchedule(long startNanos) {
        dueNanos = startNanos + INTERVAL_NANOS / 2;
    }

    /** Returns true at most once per interval. {@code writtenBytes} counts from the start. */
    boolean tryStartPurge(long nowNanos, long writtenBytes, long sizeLimitBytes) {
        if (nowNanos - dueNanos < 0) {
            return false;
        }
        boolean isNeeded =
                hasDeletedReplica || (writtenBytes - lastWrittenBytes) / MIN_OVERWRITE_COUNT < sizeLimitBytes;
        dueNanos = nowNanos + INTERVAL_NANOS;
        lastWrittenBytes = writtenBytes;
        hasDeletedReplica = false;
        return isNeeded;
    }
}
