package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.raft.log.RecoveredLog;

/** A replica as found on disk at start. */
public record RecoveredPartition(
        int partition, RestoredCheckpoint checkpoint, RecoveredLog log, PartitionStorage storage) {}
