package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.record.SortedRecordCursor;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.Manifest.WindowSegment;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;

/**
 * The open files that a {@link Manifest} refers to: records, key filter and window segments. Lookups are thread-safe;
 * the caller serializes everything else.
 */
final class StoreDirectory implements AutoCloseable {
    private final Path path;
    private final Pacer pacer;
    private final DeferredFileDeleter fileDeleter;
    private final RecordDatabase database;
    private final KeyFilter keyFilter;

    private StoreDirectory(
            Path path,
            Pacer pacer,
            DeferredFileDeleter fileDeleter,
            RecordDatabase database,
            LongSupplier filterLimitBytes) {
        this.path = path;
        this.pacer = pacer;
        this.fileDeleter = fileDeleter;
        this.database = database;
        keyFilter = new KeyFilter(path, pacer, filterLimitBytes);
    }

    /** Verifies everything but RocksDB's data blocks, and completes an interrupted checkpoint. */
    static StoreDirectory openDirectory(
            Path path,
            Manifest manifest,
            Options options,
            Pacer pacer,
            DeferredFileDeleter fileDeleter,
            LongSupplier filterLimitBytes)
            throws IOException {
        if (manifest.checkpoint() == null) {
            Files.createDirectories(path);
            Directories.syncPath(path.resolveSibling("."));
        } else if (!Files.isDirectory(path)) {
            throw new DamagedStoreException(path + " is missing");
        }
        Path databasePath = path.resolve(RecordDatabase.DIRECTORY_NAME);
        var store = new StoreDirectory(
                path,
                pacer,
                fileDeleter,
                RecordDatabase.openDatabase(databasePath, options, manifest.recordSequence() == 0),
                filterLimitBytes);
        try {
            store.keyFilter.loadStages(manifest.filterStages());
            store.replayWindowChunks(manifest, _ -> {});
            store.completeCheckpoint(manifest);
            return store;
        } catch (IOException | RuntimeException failure) {
            store.close();
            throw failure;
        }
    }

    RecordDatabase getDatabase() {
        return database;
    }

    boolean[] queryFilter(List<byte[]> keys) {
        return keyFilter.queryKeys(keys);
    }

    List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException {
        boolean[] matches = queryFilter(keys);
        List<byte @Nullable []> values = new ArrayList<>(matches.length);
        for (int i = 0; i < matches.length; i++) {
            values.add(matches[i] ? database.readRecord(keys.get(i)) : null);
        }
        return values;
    }

    void replayWindowChunks(Manifest manifest, Consumer<byte[]> consumer) throws IOException {
        for (WindowSegment segment : manifest.windowSegments()) {
            ChunkFile.readChunks(path.resolve(segment.getFileName()), consumer);
        }
    }

    /** Writes the files of a checkpoint durably, without making them visible, and returns the manifest to commit. */
    Manifest prepareCheckpoint(Manifest previous, RecoveryPoint point, CheckpointCut cut) throws IOException {
        long sequence = previous.sequence() + 1;
        long recordSequence = previous.recordSequence();
        List<FilterStage> filterStages = previous.filterStages();
        long purgeTime = cut.recordExpiry().isRetentionShortened() && recordSequence > 0 ? 0 : previous.purgeTime();
        SortedRecordCursor cursor = cut.records().sortRecords();
        if (cursor.getRecordCount() > 0) {
            long[] hashes = new long[cursor.getRecordCount()];
            try (RecordFileWriter writer = database.createFileWriter(cut.recordExpiry(), pacer)) {
                writer.openFile(getRecordFile(sequence), sequence);
                for (int i = 0; cursor.moveToNext(); i++) {
                    hashes[i] = writer.addRecord(cursor.getKey(), cursor.getValue());
                }
                purgeTime = Math.min(purgeTime, writer.finishFile());
            }
            filterStages = keyFilter.addHashes(filterStages, hashes, sequence);
            recordSequence = sequence;
        }
        List<WindowSegment> segments = new ArrayList<>(previous.windowSegments());
        segments.removeIf(segment -> cut.logTime() >= segment.expiryTime());
        if (!cut.windowChunks().isEmpty() && cut.logTime() < cut.windowExpiryTime()) {
            segments.add(new WindowSegment(sequence, cut.windowExpiryTime()));
            ChunkFile.writeChunks(path.resolve(segments.getLast().getFileName()), cut.windowChunks(), pacer);
        }
        Directories.syncPath(path);
        return new Manifest(
                previous.partition(),
                previous.storeNumber(),
                sequence,
                recordSequence,
                segments,
                filterStages,
                new StoredCheckpoint(point, cut.encodeMetadata()),
                purgeTime);
    }

    /** Ingests the records of a committed manifest and discards the files that it does not refer to. Idempotent. */
    void completeCheckpoint(Manifest manifest) throws IOException {
        Path recordFile = getRecordFile(manifest.recordSequence());
        if (database.readSequence() < manifest.recordSequence() && Files.exists(recordFile)) {
            database.ingestFile(recordFile);
        }
        long ingestedSequence = database.readSequence();
        if (ingestedSequence != manifest.recordSequence()) {
            throw new DamagedStoreException("%s has the records of sequence=%s, expected %s"
                    .formatted(path, ingestedSequence, manifest.recordSequence()));
        }
        Set<String> retainedNames = new HashSet<>(manifest.listFileNames());
        retainedNames.add(RecordDatabase.DIRECTORY_NAME);
        for (Path child : Directories.listChildren(path)) {
            if (!retainedNames.contains(child.getFileName().toString())) {
                fileDeleter.discardPath(child);
            }
        }
    }

    /** Fills the empty directory {@code target} with hard links to the files of a completed checkpoint. */
    void linkFiles(Manifest manifest, Path target) throws IOException {
        database.linkFiles(target.resolve(RecordDatabase.DIRECTORY_NAME));
        for (String name : manifest.listFileNames()) {
            if (!Files.exists(path.resolve(name))) {
                throw new DamagedStoreException(path.resolve(name) + " is missing");
            }
            Files.createLink(target.resolve(name), path.resolve(name));
        }
    }

    /** Reads every file in full. */
    void verifyChecksums(Manifest manifest) throws IOException {
        database.verifyChecksums();
        for (String name : manifest.listFileNames()) {
            ChunkFile.readChunks(path.resolve(name), _ -> {});
        }
    }

    @Override
    public void close() {
        database.close();
        keyFilter.close();
    }

    Path getRecordFile(long sequence) {
        return path.resolve("records-" + sequence + ".sst");
    }
}
