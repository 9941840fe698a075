package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.raft.context.RaftOptions;

/**
 * The identity and settings of a shard.
 *
 * @param randomSeed must differ on every start, because it tells this run's messages from an earlier run's
 */
public record ShardConfig(
        ClusterLayout layout,
        int nodeId,
        int shardIndex,
        int shardCount,
        long randomSeed,
        RaftOptions raftOptions,
        EngineOptions options) {}
