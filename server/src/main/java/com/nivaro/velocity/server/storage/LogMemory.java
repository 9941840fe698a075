package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.raft.context.RaftOptions;

/** Divides the part of the heap that holds log entries. The cache of the log's reader takes a twelfth more. */
public final class LogMemory {
    private static final int SERVICE_HEAP_DIVISOR = 3;

    /** Recovered entries are applied first, so they are mostly gone before the replicas' shares fill. */
    private static final int RECOVERY_HEAP_DIVISOR = 6;

    private LogMemory() {}

    /** Gives each partition an equal share, because moves can bring a node a replica of every one. */
    public static RaftOptions createRaftOptions(int partitionCount) {
        long shareBytes = Runtime.getRuntime().maxMemory() / SERVICE_HEAP_DIVISOR / partitionCount;
        return RaftOptions.DEFAULTS.withSizeLimits(
                RaftOptions.DEFAULTS.sizeLimits().fitToMemory(shareBytes));
    }

    static long getRecoveryBytes() {
        return Runtime.getRuntime().maxMemory() / RECOVERY_HEAP_DIVISOR;
    }
}
