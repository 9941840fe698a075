package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.history.HistoryOptions;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The resources that the partition stores of one node share.
 *
 * @param partitionCount that of the cluster
 * @param writeBytesPerSecond the highest pace of checkpoints, and separately of loading filters and deleting files; merges get half of it
 * @param transferBytesPerSecond the highest pace of all transfers and backups together
 * @param purgeIntervalMillis the least log time between the beginnings of two purges of a partition
 */
public record CheckpointOptions(
        int partitionCount,
        HistoryOptions history,
        long writeBytesPerSecond,
        long transferBytesPerSecond,
        long purgeIntervalMillis) {
    public static final long DEFAULT_PURGE_INTERVAL_MILLIS = TimeUnit.DAYS.toMillis(1);

    private static final long UNPACED_DICTIONARY_BYTES = 32L << 20;

    public CheckpointOptions(
            int partitionCount, HistoryOptions history, long writeBytesPerSecond, long transferBytesPerSecond) {
        this(partitionCount, history, writeBytesPerSecond, transferBytesPerSecond, DEFAULT_PURGE_INTERVAL_MILLIS);
    }

    public CheckpointOptions withPurgeInterval(long intervalMillis) {
        return new CheckpointOptions(
                partitionCount, history, writeBytesPerSecond, transferBytesPerSecond, intervalMillis);
    }

    /** {@code dictionaryBytes} bounds the dictionaries of each partition in memory, and they are released while {@code isMemoryShort}. */
    public static CheckpointOptions createPaced(
            int partitionCount, long dictionaryBytes, BooleanSupplier isMemoryShort) {
        return new CheckpointOptions(
                partitionCount,
                HistoryOptions.createDefault(dictionaryBytes).withMemoryShortage(isMemoryShort),
                256L << 20,
                1L << 30);
    }

    /** For stores outside a running node, whose I/O delays no request. */
    public static CheckpointOptions createUnpaced(int partitionCount) {
        return new CheckpointOptions(
                partitionCount, HistoryOptions.createDefault(UNPACED_DICTIONARY_BYTES), Long.MAX_VALUE, Long.MAX_VALUE);
    }
}
