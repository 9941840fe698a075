package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.aggregate.AggregateMemory;
import com.nivaro.velocity.protocol.ShardStatus;
import java.util.List;

/**
 * The state of a shard at one instant, for metrics.
 *
 * @param clockSkewMillis this node's wall clock minus cluster time; 0 until cluster time is known
 */
public record ShardGauges(List<Replica> replicas, long clockSkewMillis) {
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
