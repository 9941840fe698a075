package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/** One RocksDB database that is filled only by ingesting sorted files. Thread-safe, except for {@link #close}. */
public final class RecordDatabase implements AutoCloseable {
    public static final String DIRECTORY_NAME = "records";

    /** Every file stores its checkpoint's sequence under this key, which reveals a lost ingestion. */
    static final byte[] SEQUENCE_KEY = {};

    private final RocksDB database;
    private final Options options;

    private RecordDatabase(RocksDB database, Options options) {
        this.database = database;
        this.options = options;
    }

    /** Opens the database in {@code directory}; with {@code startEmpty}, replaces it with an empty one. */
    static RecordDatabase openDatabase(Path directory, Options sharedOptions, boolean startEmpty) throws IOException {
        if (startEmpty) {
            Directories.deleteRecursively(directory);
            Files.createDirectory(directory);
        } else if (!Files.exists(directory.resolve("CURRENT"))) {
            throw new DamagedStoreException(directory + " holds no database");
        }
        Options options = new Options(sharedOptions).setCreateIfMissing(startEmpty);
        try {
            return new RecordDatabase(RocksDB.open(options, directory.toString()), options);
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
                        RocksDB.openReadOnly(options.setMaxFileOpeningThreads(1), directory.toString()), options)) {
            return copy.readSequence();
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Verifies {@code CURRENT} of an open database. It has no checksum, and {@link #linkFiles} does not read it. */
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
        }
    }

    RecordFileWriter createFileWriter(RecordExpiry expiry, Pacer pacer) {
        return new RecordFileWriter(options, expiry, pacer);
    }

    /** Moves the file into the database, atomically and durably. */
    void ingestFile(Path path) throws IOException {
        try (var ingestOptions = new IngestExternalFileOptions()) {
            database.ingestExternalFile(
                    List.of(path.toString()), ingestOptions.setMoveFiles(true).setWriteGlobalSeqno(false));
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Returns the sequence of the last ingested file, or 0. */
    long readSequence() throws IOException {
        try {
            byte[] value = database.get(SEQUENCE_KEY);
            return value == null ? 0 : LittleEndian.getLong(value, 0);
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** RocksDB's Java multiGet is avoided because it reports a failed read as an absent key. */
    byte @Nullable [] readRecord(byte[] key) throws IOException {
        try {
            return database.get(key);
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    void scanRecords(RecordScan scan) throws IOException {
        try (RocksIterator records = database.newIterator()) {
            records.seek(scan.getStartKey());
            while (records.isValid() && scan.visitRecord(records.key(), records.value())) {
                records.next();
            }
            // A damaged block ends the iteration like the last record does.
            records.status();
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Creates {@code directory} as a consistent copy of the database, made of hard links. */
    void linkFiles(Path directory) throws IOException {
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(directory.toString());
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    /** Reads every file in full. */
    void verifyChecksums() throws IOException {
        try {
            database.verifyChecksum();
        } catch (RocksDBException cause) {
            throw translateFailure(cause);
        }
    }

    @Override
    public void close() {
        database.close();
        options.close();
    }

    static IOException translateFailure(RocksDBException cause) {
        Status status = cause.getStatus();
        String message = "record store: " + cause.getMessage();
        boolean isDamage = (status != null && status.getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory");
        return isDamage ? new DamagedStoreException(message, cause) : new IOException(message, cause);
    }
}
