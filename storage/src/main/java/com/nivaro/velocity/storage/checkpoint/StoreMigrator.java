package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.Manifest.WindowSegment;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryResources;
import com.nivaro.velocity.storage.history.HistoryState;
import com.nivaro.velocity.storage.migration.RecordConverter;
import com.nivaro.velocity.storage.migration.ReleasedManifest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a store of the current format beside one of release 0.1.0, which stays intact. Thread-safe: it runs as many
 * migrations at a time as the disk has room for.
 */
final class StoreMigrator {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreMigrator.class);

    /** Each takes about 250 MB of memory, and its dictionaries. */
    private static final int MAX_RUNNING_COUNT = 8;

    /** The sorted copy and the new store are each at most about as large as the old records. */
    private static final int SPACE_FACTOR = 2;

    private final CheckpointOptions options;
    private final LongSupplier usableBytes;
    private int runningCount;
    private long promisedBytes;

    StoreMigrator(CheckpointOptions options, LongSupplier usableBytes) {
        this.options = options;
        this.usableBytes = usableBytes;
    }

    /** Replacing the manifest is the only change to what release 0.1.0 would open, so a crash before it loses nothing. */
    void migrateIfV010(int partition, PartitionPaths paths, Pacer pacer) throws IOException {
        ReleasedManifest released = ReleasedManifest.findIn(paths.root(), partition);
        if (released != null) {
            Directories.syncPath(paths.root());
            paths.deleteObsoleteFiles(released.storeNumber());
            Directories.deleteRecursively(paths.getIncoming());
            ReleasedManifest.normalizeFileNames(paths.root());
            migrateStore(released, paths.getStore(released.storeNumber()), paths, released.storeNumber() + 1)
                    .writeTo(paths.root(), pacer);
        }
    }

    /**
     * Converts the store in {@code source} into the store {@code storeNumber} of {@code paths}, durably, and returns the
     * manifest to commit. After a failure nothing of the new store remains.
     */
    Manifest migrateStore(ReleasedManifest released, Path source, PartitionPaths paths, long storeNumber)
            throws IOException {
        Path target = paths.getStore(storeNumber);
        Directories.deleteRecursively(target);
        long requiredBytes = SPACE_FACTOR * released.measureRecordBytes(source);
        acquireSpace(released.partition(), source, requiredBytes);
        try {
            Files.createDirectory(target);
            Manifest manifest = convertFiles(released, source, target).withStoreNumber(storeNumber);
            Directories.syncPath(target);
            Directories.syncPath(paths.root());
            return manifest;
        } catch (IOException failure) {
            Directories.deleteRecursively(target);
            throw failure;
        } finally {
            releaseSpace(requiredBytes);
        }
    }

    private Manifest convertFiles(ReleasedManifest released, Path source, Path target) throws IOException {
        Pacer unpaced = new Pacer(Long.MAX_VALUE);
        HistoryState history;
        try (var resources = new HistoryResources(options.history(), unpaced, unpaced, new SecureRandom())) {
            history = new RecordConverter(released, source, target)
                    .convertRecords(resources.createEmptyState(options.partitionCount()), resources);
        }
        List<WindowSegment> windowSegments = new ArrayList<>();
        for (ReleasedManifest.WindowSegment segment : released.windowSegments()) {
            String name = WindowSegment.formatFileName(segment.sequence());
            if (!Files.isRegularFile(source.resolve(name))) {
                throw new DamagedStoreException(source.resolve(name) + " is missing");
            }
            Path link = Files.createLink(target.resolve(name), source.resolve(name));
            windowSegments.add(new WindowSegment(segment.sequence(), segment.expiryTime(), Files.size(link)));
        }
        RecoveryPoint point = released.point();
        return new Manifest(
                released.partition(),
                released.storeNumber(),
                released.sequence(),
                windowSegments,
                history,
                point == null ? null : new StoredCheckpoint(point, released.metadata()));
    }

    private synchronized void acquireSpace(int partition, Path source, long byteCount) throws IOException {
        try {
            while (runningCount == MAX_RUNNING_COUNT
                    || (runningCount > 0 && byteCount > usableBytes.getAsLong() - promisedBytes)) {
                wait();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted before the migration of " + source);
        }
        if (byteCount > usableBytes.getAsLong()) {
            throw new IOException(
                    ("the migration of %s from release 0.1.0 needs %s MiB of free disk, but there are %s MiB."
                                    + " Nothing is lost: free or add disk space, and start again")
                            .formatted(source, Math.ceilDiv(byteCount, 1 << 20), usableBytes.getAsLong() >> 20));
        }
        LOGGER.info("migrating partition {} from release 0.1.0", partition);
        runningCount++;
        promisedBytes += byteCount;
    }

    private synchronized void releaseSpace(long byteCount) {
        runningCount--;
        promisedBytes -= byteCount;
        notifyAll();
    }
}
