package com.nivaro.velocity.migration;

import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.VectorMemTableConfig;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** An external sort of records by log offset, in a temporary RocksDB database. It holds about 150 MB in memory. */
final class OffsetSorter implements AutoCloseable {
    private static final int WRITE_BUFFER_BYTES = 64 << 20;
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int BATCH_BYTES = 1 << 20;

    /** Below this many sorted files, which is 16 GB, each record is written once. */
    private static final int MERGE_TRIGGER_FILE_COUNT = 256;

    private static final int NEVER = 1 << 30;
    private static final int PREFIX_BYTES = Long.BYTES + 1;

    private final Path directory;
    private final Options options;
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final WriteBatch batch = new WriteBatch();
    private final RocksDB database;
    private int batchBytes;

    /** Creates {@code directory}, which {@link #close} deletes. */
    OffsetSorter(Path directory) throws IOException {
        this.directory = directory;
        try (var universal = new CompactionOptionsUniversal()) {
            options = new Options()
                    .setCreateIfMissing(true)
                    .setMemTableConfig(new VectorMemTableConfig())
                    .setAllowConcurrentMemtableWrite(false)
                    .setWriteBufferSize(WRITE_BUFFER_BYTES)
                    .setCompressionType(CompressionType.LZ4_COMPRESSION)
                    .setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setCompactionOptionsUniversal(universal
                            .setMaxMergeWidth(MERGE_TRIGGER_FILE_COUNT / 4)
                            .setMaxSizeAmplificationPercent(NEVER))
                    .setNumLevels(1)
                    .setLevel0FileNumCompactionTrigger(MERGE_TRIGGER_FILE_COUNT)
                    .setLevel0SlowdownWritesTrigger(NEVER)
                    .setLevel0StopWritesTrigger(NEVER)
                    .setSoftPendingCompactionBytesLimit(0)
                    .setHardPendingCompactionBytesLimit(0)
                    .setAvoidFlushDuringShutdown(true)
                    .setAllowFAllocate(false)
                    .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
        }
        options.setTableFormatConfig(
                new BlockBasedTableConfig().setBlockSize(BLOCK_BYTES).setIndexType(IndexType.kTwoLevelIndexSearch));
        try {
            database = RocksDB.open(options, directory.toString());
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Records with equal offsets are sorted by {@code rank}, and then by key. */
    void addRecord(long offset, int rank, byte[] key, byte[] value) throws IOException {
        byte[] sortKey = ByteBuffer.allocate(PREFIX_BYTES + key.length)
                .putLong(offset)
                .put((byte) rank)
                .put(key)
                .array();
        try {
            batch.put(sortKey, value);
            batchBytes += sortKey.length + value.length;
            if (batchBytes >= BATCH_BYTES) {
                writeBatch();
            }
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    void readRecords(V010Database.RecordConsumer consumer) throws IOException {
        try (var flushOptions = new FlushOptions();
                var readOptions = new ReadOptions()) {
            writeBatch();
            database.flush(flushOptions.setWaitForFlush(true));
            try (RocksIterator records = database.newIterator(readOptions.setFillCache(false))) {
                for (records.seekToFirst(); records.isValid(); records.next()) {
                    byte[] sortKey = records.key();
                    consumer.acceptRecord(Arrays.copyOfRange(sortKey, PREFIX_BYTES, sortKey.length), records.value());
                }
                records.status();
            }
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    @Override
    public void close() throws IOException {
        database.close();
        batch.close();
        writeOptions.close();
        options.close();
        Directories.deleteRecursively(directory);
    }

    private void writeBatch() throws RocksDBException {
        database.write(writeOptions, batch);
        batch.clear();
        batchBytes = 0;
    }

    /** No failure of the temporary files is damage of the store. */
    private IOException translateFailure(RocksDBException cause) {
        return new IOException("cannot sort records in %s: %s".formatted(directory, cause.getMessage()), cause);
    }
}
