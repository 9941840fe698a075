package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.aggregate.AggregateMemory;
import com.nivaro.velocity.protocol.ShardStatus;
import java.util.List;
import java.util.Map;

/**
 * The state of a shard at one instant, for metrics.
 *
 * @param clockSkewMillis this node's wall clock minus cluster time; 0 until cluster time is known
 * @param archiveCounters the counters of {@code ArchiveReport}; empty except on one shard of a cluster with an archive
 */
public record ShardGauges(List<Replica> replicas, long clockSkewMillis, Map<String, Long> archiveCounters) {
    /** One replica. {@code secondaryStalenessMillis} is like the staleness in {@code status}, for secondary keys. */
    public record Replica(
            ShardStatus.Replica status,
            boolean refusesWrites,
            long secondaryStalenessMillis,
            long keyCount,
            List<AggregateMemory> aggregates,
            long retryValueBytes,
            long outboxBytes,
            long outboxAgeNanos,
            long uncheckpointedBytes) {}
}
