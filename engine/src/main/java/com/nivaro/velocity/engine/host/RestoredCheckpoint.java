package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.raft.log.RecoveryPoint;

/** The state of a partition at {@code point}. The shard that receives it closes {@code state}. */
public record RestoredCheckpoint(RecoveryPoint point, PartitionState state) {}
