package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.upgrade.FeatureGate;

/**
 * The resources that the partition stores of one node share.
 *
 * @param blockCacheBytes bounds RocksDB's cached index, filter and data blocks
 * @param compactionThreadCount the number of low-priority compaction threads in the process
 * @param writeBytesPerSecond the pace of checkpoints, and separately of file deletion
 * @param transferBytesPerSecond the pace of all checkpoint transfers together
 * @param featureGate tells which file formats may be written
 */
public record CheckpointOptions(
        long blockCacheBytes,
        int compactionThreadCount,
        long writeBytesPerSecond,
        long transferBytesPerSecond,
        FeatureGate featureGate) {
    public static final CheckpointOptions DEFAULTS = new CheckpointOptions(512L << 20, 2, 256L << 20, 128L << 20);

    /** For stores outside a running node, which write the formats of the first feature level. */
    public CheckpointOptions(
            long blockCacheBytes, int compactionThreadCount, long writeBytesPerSecond, long transferBytesPerSecond) {
        this(
                blockCacheBytes,
                compactionThreadCount,
                writeBytesPerSecond,
                transferBytesPerSecond,
                FeatureGate.FIRST_LEVEL);
    }

    public CheckpointOptions withFeatureGate(FeatureGate gate) {
        return new CheckpointOptions(
                blockCacheBytes, compactionThreadCount, writeBytesPerSecond, transferBytesPerSecond, gate);
    }

    public CheckpointOptions withBlockCacheBytes(long byteCount) {
        return new CheckpointOptions(
                byteCount, compactionThreadCount, writeBytesPerSecond, transferBytesPerSecond, featureGate);
    }
}
