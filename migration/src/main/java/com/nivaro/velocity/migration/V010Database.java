package com.nivaro.velocity.migration;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.checkpoint.V010Migration;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactionStyle;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/** The RocksDB database of a store of release 0.1.0. */
final class V010Database implements AutoCloseable {
    /** Every ingested file stored its checkpoint's sequence under this key, which reveals a lost ingestion. */
    private static final byte[] SEQUENCE_KEY = {};

    private static final int READ_AHEAD_BYTES = 2 << 20;

    private final Options options;
    private final RocksDB database;

    interface RecordConsumer {
        void acceptRecord(byte[] key, byte[] value) throws IOException;
    }

    private V010Database(Path storeDirectory, boolean isReadOnly) throws IOException {
        RocksLibrary.loadLibrary();
        options = new Options()
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setNumLevels(1)
                .setDisableAutoCompactions(true)
                .setMaxFileOpeningThreads(1)
                .setAllowFAllocate(false)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        // With the filters and indexes in the default cache, memory does not grow with the records.
        options.setTableFormatConfig(new BlockBasedTableConfig().setCacheIndexAndFilterBlocks(true));
        String path = storeDirectory.resolve(V010Migration.DATABASE_NAME).toString();
        try {
            database = isReadOnly ? RocksDB.openReadOnly(options, path) : RocksDB.open(options, path);
        } catch (RocksDBException cause) {
            options.close();
            throw translateFailure(cause);
        }
    }

    /** Opens a store as release 0.1.0 did, which ingests the records of a checkpoint that a crash has interrupted. */
    static V010Database openStore(Path storeDirectory, long recordSequence) throws IOException {
        Path pendingFile = storeDirectory.resolve("records-" + recordSequence + ".sst");
        if (Files.exists(pendingFile)) {
            requireCurrentFile(storeDirectory);
            try (var store = new V010Database(storeDirectory, false);
                    var ingestOptions = new IngestExternalFileOptions()) {
                if (store.readSequence() < recordSequence) {
                    store.database.ingestExternalFile(
                            List.of(pendingFile.toString()),
                            ingestOptions.setMoveFiles(true).setWriteGlobalSeqno(false));
                }
            } catch (RocksDBException cause) {
                throw translateFailure(cause);
            }
        }
        return openCopy(storeDirectory, recordSequence);
    }

    /** Opens the database without changing it, which verifies its file list and the presence of every table. */
    static V010Database openCopy(Path storeDirectory, long recordSequence) throws IOException {
        requireCurrentFile(storeDirectory);
        var copy = new V010Database(storeDirectory, true);
        try {
            // RocksDB takes damage at the end of a MANIFEST for an interrupted write, and opens an earlier state.
            long sequence = copy.readSequence();
            if (sequence != recordSequence) {
                throw new DamagedStoreException("%s has the records of sequence=%s, expected %s"
                        .formatted(storeDirectory, sequence, recordSequence));
            }
            return copy;
        } catch (IOException failure) {
            copy.close();
            throw failure;
        }
    }

    static void verifyTable(Path path) throws IOException {
        try (var options = new Options();
                var reader = new SstFileReader(options)) {
            reader.open(path.toString());
            reader.verifyChecksum();
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    long estimateRecordCount() throws IOException {
        try {
            return database.getLongProperty("rocksdb.estimate-num-keys");
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Passes the newest value of each key to {@code consumer}, in the order of the keys. */
    void readRecords(RecordConsumer consumer) throws IOException {
        try (var readOptions = new ReadOptions();
                RocksIterator records =
                        database.newIterator(readOptions.setFillCache(false).setReadaheadSize(READ_AHEAD_BYTES))) {
            for (records.seekToFirst(); records.isValid(); records.next()) {
                byte[] key = records.key();
                if (key.length > 0) {
                    consumer.acceptRecord(key, records.value());
                }
            }
            // A damaged block ends the iteration like the last record does.
            records.status();
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    @Override
    public void close() {
        database.close();
        options.close();
    }

    private long readSequence() throws IOException {
        try {
            byte[] value = database.get(SEQUENCE_KEY);
            return value == null ? 0 : LittleEndian.getLong(value, 0);
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** {@code CURRENT} has no checksum, and RocksDB reports its absence as a wrong argument. */
    private static void requireCurrentFile(Path storeDirectory) throws IOException {
        Path path = storeDirectory.resolve(V010Migration.DATABASE_NAME).resolve("CURRENT");
        String content = Files.isRegularFile(path) ? Files.readString(path, StandardCharsets.ISO_8859_1) : "";
        if (!content.matches("MANIFEST-\\d+\n") || !Files.exists(path.resolveSibling(content.strip()))) {
            throw new DamagedStoreException(path + " is missing or names no MANIFEST");
        }
    }

    private static IOException translateFailure(RocksDBException cause) {
        Status status = cause.getStatus();
        String message = "record store: " + cause.getMessage();
        boolean isDamage = (status != null && status.getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory")
                || IoErrorKind.classifyFailure(cause).isDamage();
        return isDamage ? new DamagedStoreException(message, cause) : new IOException(message, cause);
    }
}
