package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Reads the files of a store at a limited rate, to find damage before a lookup or a start does. */
public final class StoreScrubber {
    private static final long READ_AHEAD_BYTES = 256 << 10;

    private final Pacer pacer;

    public StoreScrubber(long bytesPerSecond) {
        pacer = new Pacer(bytesPerSecond);
    }

    /** Returns the bytes read so far. Any thread may call it. */
    public long getScrubbedBytes() {
        return pacer.getAcquiredBytes();
    }

    /**
     * Verifies the last checkpoint, and delays neither lookups nor later checkpoints. Blocks.
     *
     * @throws DamagedStoreException if a file is missing, unreadable or fails a checksum
     */
    public void scrubStore(PartitionStore store) throws IOException {
        // The hard links keep compactions from deleting or truncating a file that is being read.
        CheckpointSender.Snapshot snapshot = store.createSnapshot(0);
        if (snapshot == null) {
            return;
        }
        Path directory = snapshot.directory();
        try {
            scrubChunks(directory.resolveSibling(Manifest.FILE_NAME));
            store.verifyStructure(snapshot);
            boolean usesDirectIo = DirectFiles.supportsDirectIo(directory);
            for (TransferFile file : TransferFile.listFiles(directory)) {
                if (file.name().endsWith(".sst")) {
                    scrubTable(directory.resolve(file.name()), usesDirectIo);
                } else if (!file.name().startsWith(RecordDatabase.DIRECTORY_NAME)) {
                    scrubChunks(directory.resolve(file.name()));
                }
            }
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(directory, failure);
        } finally {
            store.discardSnapshot(directory);
        }
    }

    private void scrubChunks(Path path) throws IOException {
        try {
            ChunkFile.readChunks(path, chunk -> {
                try {
                    pacer.acquireBytes(chunk.length);
                } catch (InterruptedIOException interruption) {
                    throw new UncheckedIOException(interruption);
                }
            });
        } catch (UncheckedIOException interruption) {
            throw Objects.requireNonNull(interruption.getCause());
        }
    }

    /** Iterates over the records, because RocksDB's own verification cannot be paced from Java. */
    private void scrubTable(Path path, boolean usesDirectIo) throws IOException {
        try (var options = new Options();
                var readOptions = new ReadOptions();
                var reader = new SstFileReader(options.setUseDirectReads(usesDirectIo))) {
            reader.open(path.toString());
            double bytesPerRecord =
                    (double) Files.size(path) / reader.getTableProperties().getNumEntries();
            try (SstFileReaderIterator records =
                    reader.newIterator(readOptions.setFillCache(false).setReadaheadSize(READ_AHEAD_BYTES))) {
                double unpacedBytes = 0;
                for (records.seekToFirst(); records.isValid(); records.next()) {
                    unpacedBytes += bytesPerRecord;
                    if (unpacedBytes >= READ_AHEAD_BYTES) {
                        pacer.acquireBytes((long) unpacedBytes);
                        unpacedBytes = 0;
                    }
                }
                records.status();
                pacer.acquireBytes((long) unpacedBytes);
            }
        } catch (RocksDBException cause) {
            throw RecordDatabase.translateFailure(cause);
        }
    }
}
