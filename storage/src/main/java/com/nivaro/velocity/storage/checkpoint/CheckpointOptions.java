package com.nivaro.velocity.storage.checkpoint;

/**
 * The resources that the partition stores of one node share.
 *
 * @param blockCacheBytes bounds RocksDB's cached index, filter and data blocks
 * @param compactionThreadCount the number of low-priority compaction threads in the process
 * @param writeBytesPerSecond the pace of checkpoints, and separately of the trash
 * @param transferBytesPerSecond the pace of all checkpoint transfers together
 */
public record CheckpointOptions(
        long blockCacheBytes, int compactionThreadCount, long writeBytesPerSecond, long transferBytesPerSecond) {
    public static final CheckpointOptions DEFAULTS = new CheckpointOptions(512L << 20, 2, 256L << 20, 128L << 20);

    public CheckpointOptions withBlockCacheBytes(long byteCount) {
        return new CheckpointOptions(byteCount, compactionThreadCount, writeBytesPerSecond, transferBytesPerSecond);
    }
}
