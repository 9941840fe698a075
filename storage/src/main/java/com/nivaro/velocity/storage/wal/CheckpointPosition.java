package com.nivaro.velocity.storage.wal;

/** The last log entry that a partition's durable checkpoint covers. */
public record CheckpointPosition(long index, long epoch) {
    public static final CheckpointPosition NONE = new CheckpointPosition(0, 0);
}
