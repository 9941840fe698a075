package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.engine.host.BackgroundWork;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a shard needs to know about its node's disk and memory. No method blocks. */
public interface NodeResources {
    /** Returns a message while the disk or the memory budget is exhausted, and null otherwise. */
    @Nullable
    String getShortage();

    /** See {@code ShardHost#isNearMemoryBudget}. */
    default boolean isNearMemoryBudget() {
        return false;
    }

    /** Returns whether the disk has room, and the memory is within the part of the reserve that is for decisions. */
    boolean hasReserveForDecisions();

    /** Returns whether a shortage has used up the part of the reserve that is for deltas. */
    boolean isReserveExhausted();

    /** Returns how much of the write-ahead log a shard may pin before it must checkpoint. */
    long getPinnedLogLimitBytes();

    /** See {@code ShardHost#acquireRate}. */
    double acquireRate(BackgroundWork work, boolean isLimiting);

    void addCounters(Map<String, Long> counters);
}
