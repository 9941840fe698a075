package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes records, in the order of their keys, to a file for {@link RecordDatabase#ingestFile}. */
final class RecordFileWriter implements AutoCloseable {
    private final EnvOptions environmentOptions;
    private final SstFileWriter writer;
    private final RecordExpiry expiry;
    private final Pacer pacer;
    private long unpacedBytes;
    private long purgeTime = RecordExpiry.NEVER;

    RecordFileWriter(Options options, RecordExpiry expiry, Pacer pacer) {
        environmentOptions = new EnvOptions()
                .setBytesPerSync(options.bytesPerSync())
                .setAllowFallocate(false)
                .setUseDirectWrites(options.useDirectIoForFlushAndCompaction())
                .setWritableFileMaxBufferSize(options.writableFileMaxBufferSize());
        writer = new SstFileWriter(environmentOptions, options);
        this.expiry = expiry;
        this.pacer = pacer;
    }

    void openFile(Path path, long sequence) throws IOException {
        Files.deleteIfExists(path);
        try {
            writer.open(path.toString());
            writer.put(
                    RecordDatabase.SEQUENCE_KEY,
                    new ByteWriter().writeLong(sequence).toByteArray());
        } catch (RocksDBException cause) {
            throw RecordDatabase.translateFailure(cause);
        }
    }

    /** Returns the {@link KeyFilter} hash of {@code key}. */
    long addRecord(byte[] key, byte[] value) throws IOException {
        if (key.length == 0) {
            throw new IllegalStateException("the empty record key is reserved");
        }
        try {
            writer.put(key, value);
        } catch (RocksDBException cause) {
            throw RecordDatabase.translateFailure(cause);
        }
        purgeTime = Math.min(purgeTime, expiry.getPurgeTime(key, value));
        paceRecord(key, value);
        return KeyFilter.hashKey(key);
    }

    /** Charges a record to the pacer, because the file writer bypasses RocksDB's rate limiter. */
    void paceRecord(byte[] key, byte[] value) throws IOException {
        unpacedBytes += key.length + value.length + Long.BYTES;
        if (unpacedBytes >= Pacer.STEP_BYTES) {
            pacer.acquireBytes(unpacedBytes);
            unpacedBytes = 0;
        }
    }

    /** Syncs the file, and returns the earliest purge time of its records. */
    long finishFile() throws IOException {
        try {
            writer.finish();
            return purgeTime;
        } catch (RocksDBException cause) {
            throw RecordDatabase.translateFailure(cause);
        }
    }

    @Override
    public void close() {
        writer.close();
        environmentOptions.close();
    }
}
