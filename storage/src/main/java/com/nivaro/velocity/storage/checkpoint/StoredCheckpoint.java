package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.raft.log.RecoveryPoint;

/** The log position of a checkpoint and the metadata of its cut. */
public record StoredCheckpoint(RecoveryPoint point, byte[] metadata) {}
