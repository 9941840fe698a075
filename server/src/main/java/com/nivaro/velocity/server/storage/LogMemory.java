package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.raft.context.RaftOptions;

/** Divides the part of the heap that holds log entries, their offsets and their deltas. The cache of the log's reader takes a twelfth more. */
public final class LogMemory {
    private static final int SERVICE_HEAP_DIVISOR = 3;

    /** Recovered entries are applied first, so they are mostly gone before the replicas' shares fill. */
    private static final int RECOVERY_HEAP_DIVISOR = 6;

    private static final int OFFSET_HEAP_DIVISOR = 16;

    /** The outboxes are off the heap, but the last checkpoint and an unwritten one each hold a copy on it. */
    private static final int OUTBOX_HEAP_DIVISOR = 16;

    /** A node takes all of this only if it is a backup's source for every partition. */
    private static final int BACKUP_HEAP_DIVISOR = 3;

    private LogMemory() {}

    /** Gives each partition an equal share, because moves can bring a node a replica of every one. */
    public static RaftOptions createRaftOptions(long heapBytes, int partitionCount) {
        long shareBytes = heapBytes / SERVICE_HEAP_DIVISOR / partitionCount;
        return RaftOptions.DEFAULTS.withSizeLimits(
                RaftOptions.DEFAULTS.sizeLimits().fitToMemory(shareBytes));
    }

    public static EngineOptions createEngineOptions(long heapBytes, int partitionCount) {
        long shareBytes = heapBytes / partitionCount;
        return EngineOptions.DEFAULTS
                .withOutboxMemoryBytes(
                        (int) Math.min(EngineOptions.DEFAULTS.outboxMemoryBytes(), shareBytes / OUTBOX_HEAP_DIVISOR))
                .withMaxBackupEntryBytes(shareBytes / BACKUP_HEAP_DIVISOR);
    }

    /** Returns one partition's share of the memory for the offsets of log entries. */
    static long getOffsetBytes(long heapBytes, int partitionCount) {
        return heapBytes / OFFSET_HEAP_DIVISOR / partitionCount;
    }

    static long getRecoveryBytes(long heapBytes) {
        return heapBytes / RECOVERY_HEAP_DIVISOR;
    }
}
