package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.processor.delta.Outbox;
import java.util.concurrent.TimeUnit;

/**
 * Limits of each partition on a shard.
 *
 * @param checkpointBytes the most change that a partition collects in memory before it starts a checkpoint
 * @param checkpointIntervalNanos the longest that any change waits for a checkpoint, which bounds replay at start
 * @param maxPendingRequests the number of unanswered writes, and of unanswered reads, beyond which more are refused;
 *     a request counts several times if it is large or reads many records, so that this also bounds their memory.
 *     {@code WriteAdmission} raises it for a partition that commits them quickly
 * @param outboxMemoryBytes the size of untrimmed secondary-key deltas beyond which the oldest move to disk
 * @param maxBackupEntryBytes the size of the log entries that a backup may record in memory between its steps
 * @param failureTimeoutNanos the least delay of a heartbeat's reply, beyond the usual round trip, at which a shard suspects a node
 */
public record EngineOptions(
        long checkpointBytes,
        long checkpointIntervalNanos,
        int maxPendingRequests,
        int outboxMemoryBytes,
        long maxBackupEntryBytes,
        long failureTimeoutNanos) {
    /** The number of reads of the history that a replica runs at once. */
    public static final int MAX_HISTORY_QUERY_COUNT = 4;

    public static final EngineOptions DEFAULTS = new EngineOptions(
            64L << 20,
            TimeUnit.SECONDS.toNanos(60),
            16_384,
            Outbox.DEFAULT_MEMORY_LIMIT_BYTES,
            Long.MAX_VALUE,
            TimeUnit.MILLISECONDS.toNanos(23));

    public EngineOptions withCheckpointIntervalNanos(long value) {
        return new EngineOptions(
                checkpointBytes,
                value,
                maxPendingRequests,
                outboxMemoryBytes,
                maxBackupEntryBytes,
                failureTimeoutNanos);
    }

    public EngineOptions withOutboxMemoryBytes(int value) {
        return new EngineOptions(
                checkpointBytes,
                checkpointIntervalNanos,
                maxPendingRequests,
                value,
                maxBackupEntryBytes,
                failureTimeoutNanos);
    }

    public EngineOptions withMaxPendingRequests(int value) {
        return new EngineOptions(
                checkpointBytes,
                checkpointIntervalNanos,
                value,
                outboxMemoryBytes,
                maxBackupEntryBytes,
                failureTimeoutNanos);
    }

    public EngineOptions withMaxBackupEntryBytes(long value) {
        return new EngineOptions(
                checkpointBytes,
                checkpointIntervalNanos,
                maxPendingRequests,
                outboxMemoryBytes,
                value,
                failureTimeoutNanos);
    }

    public EngineOptions withFailureTimeoutNanos(long value) {
        return new EngineOptions(
                checkpointBytes,
                checkpointIntervalNanos,
                maxPendingRequests,
                outboxMemoryBytes,
                maxBackupEntryBytes,
                value);
    }
}
