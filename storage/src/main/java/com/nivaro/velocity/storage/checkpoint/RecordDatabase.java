package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/** One RocksDB database that is filled only by ingesting sorted files. Thread-safe, except for {@link #reopenDatabase} and {@link #close}. */
public final class RecordDatabase implements AutoCloseable {
    public static final String DIRECTORY_NAME = "records";

    /** Every file stores its checkpoint's sequence under this key, which reveals a lost ingestion. */
    static final byte[] SEQUENCE_KEY = {};

    private final Path directory;
    private final Options options;
    private @Nullable RocksDB database;
    private boolean needsReopening;

    private RecordDatabase(Path directory, RocksDB database, Options options) {
        this.directory = directory;
        this.database = database;
        this.options = options;
    }

    /** Opens the database in {@code directory}; with {@code startEmpty}, replaces it with an empty one. */
    static RecordDatabase openDatabase(Path directory, Options sharedOptions, boolean startEmpty) throws IOException {
        if (startEmpty) {
            Directories.deleteRecursively(directory);
            Files.createDirectory(directory);
        } else {
            verifyCurrentFile(directory);
        }
        Options options = new Options(sharedOptions).setCreateIfMissing(startEmpty);
        try {
            return new RecordDatabase(directory, RocksDB.open(options, directory.toString()), options);
        } catch (RocksDBException cause) {
            options.close();
            throw translateFailure(cause);
        }
    }

    /**
     * Opens the copy of a database in {@code directory} without changing it, which verifies {@code CURRENT}, the {@code
     * MANIFEST} and the presence of every table. Returns the result of {@link #readSequence}.
     */
    static long readSequenceOfCopy(Path directory) throws IOException {
        RocksLibrary.loadLibrary();
        try (var options = new Options();
                var copy = new RecordDatabase(
                        directory,
                        RocksDB.openReadOnly(options.setMaxFileOpeningThreads(1), directory.toString()),
                        options)) {
            return copy.readSequence();
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Verifies {@code CURRENT} of a database. It has no checksum, and {@link #linkFiles} does not read it. */
    static void verifyCurrentFile(Path directory) throws IOException {
        Path path = directory.resolve("CURRENT");
        try {
            String content = Files.readString(path, StandardCharsets.ISO_8859_1);
            boolean isValid = content.matches("MANIFEST-\\d+\n") && Files.exists(directory.resolve(content.strip()));
            // A compaction may have started the next MANIFEST in between.
            if (!isValid && content.equals(Files.readString(path, StandardCharsets.ISO_8859_1))) {
                throw new DamagedStoreException(path + " names no MANIFEST");
            }
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(path + " is missing", cause);
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(path, failure);
        }
    }

    RecordFileWriter createFileWriter(RecordExpiry expiry, Pacer pacer) {
        return new RecordFileWriter(options, expiry, pacer);
    }

    /** Moves the file into the database, atomically and durably. */
    void ingestFile(Path path) throws IOException {
        try (var ingestOptions = new IngestExternalFileOptions()) {
            getDatabase()
                    .ingestExternalFile(
                            List.of(path.toString()),
                            ingestOptions.setMoveFiles(true).setWriteGlobalSeqno(false));
        } catch (RocksDBException cause) {
            needsReopening = true;
            throw translateFailure(cause);
        }
    }

    /** After a failed write, also one of a compaction, RocksDB refuses all later ones until it is opened again. */
    boolean needsReopening() {
        return needsReopening;
    }

    /** If this fails, the database is left open for lookups where possible, which takes no write. */
    void reopenDatabase() throws IOException {
        closeDatabase();
        try {
            database = RocksDB.open(options.setCreateIfMissing(false), directory.toString());
            needsReopening = false;
        } catch (RocksDBException cause) {
            try {
                database = RocksDB.openReadOnly(options, directory.toString());
            } catch (RocksDBException readFailure) {
                cause.addSuppressed(readFailure);
            }
            throw translateFailure(cause);
        }
    }

    /** Returns the sequence of the last ingested file, or 0. */
    long readSequence() throws IOException {
        try {
            byte[] value = getDatabase().get(SEQUENCE_KEY);
            return value == null ? 0 : LittleEndian.getLong(value, 0);
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** RocksDB's Java multiGet is avoided because it reports a failed read as an absent key. */
    byte @Nullable [] readRecord(byte[] key) throws IOException {
        try {
            return getDatabase().get(key);
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    void scanRecords(RecordScan scan) throws IOException {
        try (RocksIterator records = getDatabase().newIterator()) {
            byte[] prefix = RecordKeys.createEventKey(scan.getStreamId(), new byte[0], 0, 0);
            TreeMap<Long, byte[][]> lowest = new TreeMap<>();
            for (records.seek(prefix);
                    records.isValid() && Arrays.mismatch(records.key(), prefix) == prefix.length;
                    records.next()) {
                long offset = EventRecord.decode(records.value()).offset();
                if (offset >= scan.getStartOffset()) {
                    lowest.put(offset, new byte[][] {records.key(), records.value()});
                    if (lowest.size() > 4096) {
                        lowest.pollLastEntry();
                    }
                }
            }
            // A damaged block ends the iteration like the last record does.
            records.status();
            for (byte[][] record : lowest.values()) {
                if (!scan.visitRecord(record[0], record[1])) {
                    return;
                }
            }
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Creates {@code directory} as a consistent copy of the database, made of hard links. */
    void linkFiles(Path directory) throws IOException {
        try (Checkpoint checkpoint = Checkpoint.create(getDatabase())) {
            checkpoint.createCheckpoint(directory.toString());
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Reads every file in full. */
    void verifyChecksums() throws IOException {
        try {
            getDatabase().verifyChecksum();
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    @Override
    public void close() {
        closeDatabase();
        options.close();
    }

    private void closeDatabase() {
        if (database != null) {
            database.close();
            database = null;
        }
    }

    private RocksDB getDatabase() throws IOException {
        if (database == null) {
            throw new IOException(directory + " could not be opened again after a failed write");
        }
        return database;
    }

    static IOException translateFailure(RocksDBException cause) {
        Status status = cause.getStatus();
        String message = "record store: " + cause.getMessage();
        boolean isDamage = (status != null && status.getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory")
                || IoErrorKind.classifyFailure(cause).isDamage();
        return isDamage ? new DamagedStoreException(message, cause) : new IOException(message, cause);
    }
}
