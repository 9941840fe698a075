package com.nivaro.velocity.engine;

import com.nivaro.velocity.raft.RecoveredLog;

/** A replica as found on disk at start. */
public record RecoveredPartition(
        int partition, RestoredCheckpoint checkpoint, RecoveredLog log, PartitionStorage storage) {}
