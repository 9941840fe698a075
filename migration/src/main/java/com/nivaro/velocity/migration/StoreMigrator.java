package com.nivaro.velocity.migration;

import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.Manifest;
import com.nivaro.velocity.storage.checkpoint.Manifest.WindowSegment;
import com.nivaro.velocity.storage.checkpoint.PartitionPaths;
import com.nivaro.velocity.storage.checkpoint.PurgeState;
import com.nivaro.velocity.storage.checkpoint.StoredCheckpoint;
import com.nivaro.velocity.storage.checkpoint.V010Migration;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryResources;
import com.nivaro.velocity.storage.history.HistoryState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a store of the current format beside one of release 0.1.0, which stays intact. Thread-safe: it runs as many
 * migrations at a time as the disk has room for.
 */
public final class StoreMigrator implements V010Migration {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreMigrator.class);

    /** Each takes about 250 MB of memory, and its dictionaries. */
    private static final int MAX_RUNNING_COUNT = 8;

    /** The sorted copy and the new store are each at most about as large as the old records. */
    private static final int SPACE_FACTOR = 2;

    private final ToLongFunction<Path> usableBytes;
    private int runningCount;
    private long promisedBytes;

    public StoreMigrator() {
        this(path -> path.toFile().getUsableSpace());
    }

    /** {@code usableBytes} measures the free space of a directory's disk. */
    public StoreMigrator(ToLongFunction<Path> usableBytes) {
        this.usableBytes = usableBytes;
    }

    @Override
    public @Nullable RecoveryPoint readRecoveryPoint(Path directory, int partition) throws IOException {
        return readManifest(directory, partition).point();
    }

    @Override
    public void verifyFiles(Path directory, int partition, Predicate<String> fileNames) throws IOException {
        readManifest(directory, partition).verifyFiles(directory, fileNames);
    }

    @Override
    public Manifest migrateOwnStore(int partition, PartitionPaths paths, CheckpointOptions options) throws IOException {
        V010Manifest original = readManifest(paths.root(), partition);
        Directories.syncPath(paths.root());
        paths.deleteObsoleteFiles(original.storeNumber());
        Directories.deleteRecursively(paths.getIncoming());
        V010Manifest.normalizeFileNames(paths.root());
        return migrateStore(
                original, paths.getStore(original.storeNumber()), paths, original.storeNumber() + 1, options);
    }

    @Override
    public Manifest migrateIncoming(int partition, PartitionPaths paths, long storeNumber, CheckpointOptions options)
            throws IOException {
        return migrateStore(
                readManifest(paths.getIncoming(), partition), paths.getIncoming(), paths, storeNumber, options);
    }

    private static V010Manifest readManifest(Path directory, int partition) throws IOException {
        return Objects.requireNonNull(V010Manifest.findIn(directory, partition));
    }

    /**
     * Converts the store in {@code source} into the store {@code storeNumber} of {@code paths}, durably, and returns the
     * manifest to commit. After a failure nothing of the new store remains.
     */
    private Manifest migrateStore(
            V010Manifest original, Path source, PartitionPaths paths, long storeNumber, CheckpointOptions options)
            throws IOException {
        Path target = paths.getStore(storeNumber);
        Directories.deleteRecursively(target);
        long requiredBytes = SPACE_FACTOR * original.measureRecordBytes(source);
        acquireSpace(original.partition(), source, paths.root(), requiredBytes);
        try {
            Files.createDirectory(target);
            Manifest manifest = convertFiles(original, source, target, options).withStoreNumber(storeNumber);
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

    private static Manifest convertFiles(V010Manifest original, Path source, Path target, CheckpointOptions options)
            throws IOException {
        Pacer unpaced = new Pacer(Long.MAX_VALUE);
        HistoryState history;
        try (var resources = new HistoryResources(options.history(), unpaced, unpaced, new SecureRandom())) {
            history = new RecordConverter(original, source, target)
                    .convertRecords(resources.createEmptyState(options.partitionCount()), resources);
        }
        List<WindowSegment> windowSegments = new ArrayList<>();
        for (V010Manifest.WindowSegment segment : original.windowSegments()) {
            String name = WindowSegment.formatFileName(segment.sequence());
            if (!Files.isRegularFile(source.resolve(name))) {
                throw new DamagedStoreException(source.resolve(name) + " is missing");
            }
            Path link = Files.createLink(target.resolve(name), source.resolve(name));
            windowSegments.add(new WindowSegment(segment.sequence(), segment.expiryTime(), Files.size(link)));
        }
        RecoveryPoint point = original.point();
        return new Manifest(
                original.partition(),
                original.storeNumber(),
                original.sequence(),
                windowSegments,
                history,
                point == null ? null : new StoredCheckpoint(point, original.metadata()),
                PurgeState.NONE);
    }

    private synchronized void acquireSpace(int partition, Path source, Path root, long byteCount) throws IOException {
        try {
            while (runningCount == MAX_RUNNING_COUNT
                    || (runningCount > 0 && byteCount > usableBytes.applyAsLong(root) - promisedBytes)) {
                wait();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted before the migration of " + source);
        }
        if (byteCount > usableBytes.applyAsLong(root)) {
            throw new IOException(
                    ("the migration of %s from release 0.1.0 needs %s MiB of free disk, but there are %s MiB."
                                    + " Nothing is lost: free or add disk space, and start again")
                            .formatted(source, Math.ceilDiv(byteCount, 1 << 20), usableBytes.applyAsLong(root) >> 20));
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
