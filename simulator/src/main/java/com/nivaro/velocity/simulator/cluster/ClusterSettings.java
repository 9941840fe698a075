package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.raft.context.RaftOptions;
import java.util.SplittableRandom;

/**
 * The shape and limits of a simulated cluster.
 *
 * @param initialNodeCount the nodes in the first map
 * @param nodeCount these, and the spare machines that replicas can move to
 * @param maxShardCount each start of a node picks from 1 to this many shards
 * @param retainedEntryCount how many entries before its checkpoint a log keeps for a lagging peer
 * @param hasRealStore whether the replicas use the real store on a simulated file system, instead of a model
 */
public record ClusterSettings(
        int partitionCount,
        int maxShardCount,
        int retainedEntryCount,
        RaftOptions raftOptions,
        EngineOptions engineOptions,
        int initialNodeCount,
        int nodeCount,
        boolean hasRealStore) {
    /** Production limits, with one partition preferring each node. */
    public static final ClusterSettings DEFAULTS =
            new ClusterSettings(3, 1, Integer.MAX_VALUE, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS);

    /** Describes three nodes without spares. */
    public ClusterSettings(
            int partitionCount,
            int maxShardCount,
            int retainedEntryCount,
            RaftOptions raftOptions,
            EngineOptions engineOptions) {
        this(partitionCount, maxShardCount, retainedEntryCount, raftOptions, engineOptions, 3, 3, false);
    }

    public ClusterSettings withNodeCounts(int initialCount, int totalCount) {
        return new ClusterSettings(
                partitionCount,
                maxShardCount,
                retainedEntryCount,
                raftOptions,
                engineOptions,
                initialCount,
                totalCount,
                hasRealStore);
    }

    public ClusterSettings withRealStore() {
        return new ClusterSettings(
                partitionCount,
                maxShardCount,
                retainedEntryCount,
                raftOptions,
                engineOptions,
                initialNodeCount,
                nodeCount,
                true);
    }

    /** Picks limits with which the real store purges within seconds, and a replica needs a transfer after each outage. */
    public ClusterSettings withFrequentPurges(SplittableRandom random) {
        return new ClusterSettings(
                pickValue(random, 1, 1, 2),
                maxShardCount,
                pickValue(random, 0, 5),
                raftOptions,
                engineOptions.withCheckpointIntervalNanos(pickValue(random, 300, 600, 1000) * MILLISECOND),
                initialNodeCount,
                nodeCount,
                true);
    }

    public ClusterSettings withVoterSilenceNanos(long silenceNanos) {
        return new ClusterSettings(
                partitionCount,
                maxShardCount,
                retainedEntryCount,
                raftOptions.withVoterSilenceNanos(silenceNanos),
                engineOptions,
                initialNodeCount,
                nodeCount,
                hasRealStore);
    }

    /** Picks limits that are often tiny, so that a short run reaches storage reads, flow control and transfers. */
    public static ClusterSettings createRandom(SplittableRandom random) {
        RaftOptions raftOptions =
                RaftOptions.DEFAULTS.withPreferredOwnerDelayNanos(pickValue(random, 100, 400, 3000) * MILLISECOND);
        if (random.nextInt(4) > 0) {
            raftOptions = raftOptions.withSizeLimits(new RaftOptions.SizeLimits(
                    pickValue(random, 1, 200, 4000),
                    pickValue(random, 300, 2000, 100_000),
                    pickValue(random, 1, 300, 100_000),
                    pickValue(random, 0, 1000, 100_000),
                    pickValue(random, 500, 100_000)));
        }
        EngineOptions engineOptions = EngineOptions.DEFAULTS
                .withCheckpointIntervalNanos(pickValue(random, 60, 250, 1000, 60_000) * MILLISECOND)
                .withMaxPendingRequests(pickValue(random, 8, 1000, 1000))
                .withOutboxMemoryBytes(pickValue(random, 0, 100, 400, EngineOptions.DEFAULTS.outboxMemoryBytes()))
                .withFailureTimeoutNanos(pickValue(random, 0, 3, 23) * MILLISECOND);
        return new ClusterSettings(
                pickValue(random, 1, 2, 3, 4), 2, pickValue(random, 0, 5, 10_000), raftOptions, engineOptions);
    }

    private static int pickValue(SplittableRandom random, int... values) {
        return values[random.nextInt(values.length)];
    }
}
