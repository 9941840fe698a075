package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.raft.LogPoint;

/** The state of a partition at {@code point}. The shard that receives it closes {@code state}. */
public record RestoredCheckpoint(LogPoint point, PartitionState state) {}
