package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.raft.log.LogPoint;

/** The state of a partition at {@code point}. The shard that receives it closes {@code state}. */
public record RestoredCheckpoint(LogPoint point, PartitionState state) {}
