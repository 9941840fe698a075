package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.FileShrinker;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/** The RocksDB configuration, block cache and rate limiter of a node. {@code journal/record-store.md} has the reasons. */
final class RocksResources implements AutoCloseable {

    /** The number of sorted runs that one compaction merges. */
    private static final int MERGE_WIDTH = 10;

    /**
     * Above this many sorted runs, RocksDB merges the newest whatever their sizes. With its default, {@link #MERGE_WIDTH},
     * the bytes written grow quadratically from 1,000 checkpoints on ({@code journal/library-review.md}).
     */
    private static final int MAX_SORTED_RUN_COUNT = 60;

    private static final int RATE_LIMITER_REFILL_MICROS = 4_000;

    private static final int NEVER = 1 << 30;

    private final Cache blockCache;
    private final RateLimiter rateLimiter;
    private final SstFileManager fileManager;
    private final Filter filterPolicy = new org.rocksdb.BloomFilter(8);
    private final Options options;

    /** Call {@link RocksLibrary#loadLibrary} first. */
    RocksResources(CheckpointOptions settings, boolean usesDirectIo) throws IOException {
        try {
            // Deleting a large file at once delays the WAL's fsync, so obsolete files shrink in paced steps.
            fileManager = new SstFileManager(
                    Env.getDefault(), null, settings.writeBytesPerSecond(), NEVER, FileShrinker.STEP_BYTES);
        } catch (RocksDBException cause) {
            throw new IOException("cannot create RocksDB's file manager", cause);
        }
        blockCache = new LRUCache(settings.blockCacheBytes(), -1, false, 0.9);
        rateLimiter = new RateLimiter(
                settings.writeBytesPerSecond(),
                RATE_LIMITER_REFILL_MICROS,
                RateLimiter.DEFAULT_FAIRNESS,
                RateLimiterMode.ALL_IO);
        Env.getDefault()
                .setBackgroundThreads(settings.compactionThreadCount(), Priority.LOW)
                .lowerThreadPoolCPUPriority(Priority.LOW);
        options = createCompactionOptions()
                .setTableFormatConfig(createTableConfig())
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setNumLevels(1)
                .setLevel0FileNumCompactionTrigger(MERGE_WIDTH)
                .setLevel0SlowdownWritesTrigger(NEVER)
                .setLevel0StopWritesTrigger(NEVER)
                .setSoftPendingCompactionBytesLimit(0)
                .setHardPendingCompactionBytesLimit(0)
                .setTtl(0)
                .setPeriodicCompactionSeconds(0)
                .setRateLimiter(rateLimiter)
                // Through the page cache, compaction delays the WAL's fsync by tens of milliseconds.
                .setUseDirectReads(usesDirectIo)
                .setUseDirectIoForFlushAndCompaction(usesDirectIo)
                .setCompactionReadaheadSize(DirectFiles.BACKGROUND_REQUEST_BYTES)
                .setWritableFileMaxBufferSize(DirectFiles.BACKGROUND_REQUEST_BYTES)
                .setSstFileManager(fileManager)
                .setBytesPerSync(Pacer.STEP_BYTES)
                .setStrictBytesPerSync(true)
                // The memtable and the WAL stay empty; these settings keep them from reserving space.
                .setWriteBufferSize(1 << 20)
                .setAllowFAllocate(false)
                .setMaxFileOpeningThreads(1)
                .setMaxManifestFileSize(4 << 20)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2)
                .setMaxLogFileSize(1 << 20)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
    }

    /** Limits the bytes that compactions read and write together. Their inputs are deleted at the same rate. */
    void setCompactionRate(long bytesPerSecond) {
        rateLimiter.setBytesPerSecond(bytesPerSecond);
        fileManager.setDeleteRateBytesPerSecond(bytesPerSecond);
    }

    /** Returns the options, which the caller must neither modify nor close. */
    Options getOptions() {
        return options;
    }

    @Override
    public void close() {
        options.close();
        filterPolicy.close();
        rateLimiter.close();
        fileManager.close();
        blockCache.close();
    }

    /** Uses an option string, because the Java API has no setter for {@code max_read_amp}. */
    private static Options createCompactionOptions() {
        var properties = new Properties();
        // Few records are ever replaced, so a full compaction for size amplification would reclaim nothing.
        properties.setProperty(
                "compaction_options_universal",
                "{min_merge_width=%s;max_merge_width=%s;size_ratio=5;max_size_amplification_percent=%s;max_read_amp=%s}"
                        .formatted(MERGE_WIDTH, MERGE_WIDTH, NEVER, MAX_SORTED_RUN_COUNT));
        try (var databaseOptions = new DBOptions();
                var familyOptions = Objects.requireNonNull(
                        ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties), properties::toString)) {
            return new Options(databaseOptions, familyOptions);
        }
    }

    private BlockBasedTableConfig createTableConfig() {
        return new BlockBasedTableConfig()
                // Fixed, so that a library upgrade does not write files that a node's older peers cannot read.
                .setFormatVersion(6)
                .setBlockSize(8192)
                .setBlockRestartInterval(32)
                .setFilterPolicy(filterPolicy)
                .setBlockCache(blockCache)
                // Partitioned and cached, so that memory is bounded and a cache miss reads only a few kilobytes.
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
    }
}
