package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksIteratorInterface;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Builds a copy of a store without its expired records, and with a key filter of the others only. It reads hard links,
 * first to the database and then to the record file of each later checkpoint, so checkpoints continue meanwhile and the
 * store may close at any time. Only {@link #addCheckpoint} may be called from another thread.
 */
final class StorePurge implements AutoCloseable {
    /** Bounds the heap that key hashes take. */
    private static final int HASH_BATCH_COUNT = 1 << 20;

    private final Path directory;
    private final Path target;
    private final Options options;
    private final RecordExpiry expiry;
    private final Pacer pacer;
    private final RecordDatabase database;
    private final KeyFilter keyFilter;
    private final Queue<Path> pendingFiles = new ConcurrentLinkedQueue<>();
    private volatile @Nullable IOException linkFailure;
    private List<FilterStage> filterStages = List.of();

    /** Numbers the record files and the filter files of the copy. */
    private long sequence;

    private long recordSequence;
    private long purgeTime = RecordExpiry.NEVER;

    /** Starts from the current records of {@code source}, which must not change during the call. */
    StorePurge(
            StoreDirectory source,
            Path emptyDirectory,
            Options options,
            RecordExpiry expiry,
            Pacer pacer,
            LongSupplier filterLimitBytes)
            throws IOException {
        directory = emptyDirectory;
        this.options = options;
        this.expiry = expiry;
        this.pacer = pacer;
        source.getDatabase().linkFiles(getSourceDatabase());
        target = Files.createDirectory(directory.resolve("target"));
        database = RecordDatabase.openDatabase(target.resolve(RecordDatabase.DIRECTORY_NAME), options, true);
        keyFilter = new KeyFilter(target, pacer, filterLimitBytes);
    }

    /** Retains the record file of a committed checkpoint. A failure ends the purge, not the checkpoint. */
    void addCheckpoint(Path recordFile) {
        try {
            pendingFiles.add(Files.createLink(directory.resolve(recordFile.getFileName()), recordFile));
        } catch (IOException failure) {
            linkFailure = failure;
        }
    }

    void copyDatabase() throws IOException {
        try (var readOptions = new ReadOptions();
                RocksDB source =
                        RocksDB.openReadOnly(options, getSourceDatabase().toString());
                RocksIterator records = source.newIterator(readOptions.setFillCache(false))) {
            copyRecords(records, records::key, records::value, true);
        } catch (RocksDBException cause) {
            throw RecordDatabase.translateFailure(cause);
        }
    }

    /** Copies the checkpoints that were added before the call. All their records are kept, since they replace others. */
    void copyCheckpoints() throws IOException {
        for (int remainingCount = pendingFiles.size(); remainingCount > 0; remainingCount--) {
            try (var readOptions = new ReadOptions();
                    var reader = new SstFileReader(options)) {
                reader.open(pendingFiles.remove().toString());
                try (SstFileReaderIterator records = reader.newIterator(readOptions.setFillCache(false))) {
                    copyRecords(records, records::key, records::value, false);
                }
            } catch (RocksDBException cause) {
                throw RecordDatabase.translateFailure(cause);
            }
        }
        IOException failure = linkFailure;
        if (failure != null) {
            throw failure;
        }
    }

    /** Completes the copy as the successor of {@code current}, moves it to its path, and returns its manifest. */
    Manifest completeStore(Manifest current, PartitionPaths paths) throws IOException {
        copyCheckpoints();
        close();
        for (Manifest.WindowSegment segment : current.windowSegments()) {
            String name = segment.getFileName();
            Files.createLink(target.resolve(name), paths.getStore(current).resolve(name));
        }
        Directories.syncPath(target);
        Manifest next = new Manifest(
                current.partition(),
                current.storeNumber() + 1,
                Math.max(sequence, current.sequence()),
                recordSequence,
                current.windowSegments(),
                filterStages,
                current.checkpoint(),
                purgeTime);
        Directories.deleteRecursively(paths.getStore(next));
        Directories.renameDurably(target, paths.getStore(next));
        return next;
    }

    @Override
    public void close() {
        database.close();
        keyFilter.close();
    }

    private Path getSourceDatabase() {
        return directory.resolve("source");
    }

    private void copyRecords(
            RocksIteratorInterface records, Supplier<byte[]> keys, Supplier<byte[]> values, boolean dropsExpired)
            throws IOException, RocksDBException {
        Path file = target.resolve("copy.sst");
        recordSequence = ++sequence;
        long[] hashes = new long[HASH_BATCH_COUNT];
        int hashCount = 0;
        try (RecordFileWriter writer = database.createFileWriter(expiry, pacer)) {
            writer.openFile(file, recordSequence);
            for (records.seekToFirst(); records.isValid(); records.next()) {
                byte[] key = keys.get();
                byte[] value = values.get();
                if (key.length == 0 || (dropsExpired && expiry.isExpired(key, value))) {
                    writer.paceRecord(key, value);
                    continue;
                }
                hashes[hashCount++] = writer.addRecord(key, value);
                if (hashCount == hashes.length) {
                    filterStages = keyFilter.addHashes(filterStages, hashes, ++sequence);
                    hashCount = 0;
                }
            }
            // A damaged block ends the iteration like the last record does.
            records.status();
            purgeTime = Math.min(purgeTime, writer.finishFile());
        }
        if (hashCount > 0) {
            filterStages = keyFilter.addHashes(filterStages, Arrays.copyOf(hashes, hashCount), ++sequence);
        }
        database.ingestFile(file);
    }
}
