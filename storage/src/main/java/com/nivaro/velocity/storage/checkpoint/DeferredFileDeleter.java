package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.FileShrinker;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files in the background at a limited rate, because freeing gigabytes at once delays the WAL's fsync
 * ({@code journal/measurements/library-review.md}). Thread-safe.
 */
final class DeferredFileDeleter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeferredFileDeleter.class);

    /** A smaller backlog is deleted more slowly, so that steady expiry is a steady load instead of bursts. */
    private static final long FULL_RATE_BACKLOG_BYTES = 2L << 30;

    static final int MAX_SLOWDOWN = 8;

    private final Path directory;
    private final SpareFiles spareFiles;
    private final Pacer pacer;
    private final RandomGenerator random;
    private final ExecutorService executor;

    /** The factor by which the running pass stays below the rate of {@link #pacer}. */
    private int slowdown = 1;

    /** Starts deleting what an earlier process left in {@code directory}. */
    DeferredFileDeleter(
            Path directory, SpareFiles spareFiles, Pacer pacer, RandomGenerator random, ExecutorService executor)
            throws IOException {
        this.directory = Files.createDirectories(directory);
        this.spareFiles = spareFiles;
        this.pacer = pacer;
        this.random = random;
        this.executor = executor;
        executor.execute(this::deleteContent);
    }

    /** A queued pass deletes everything that was discarded before it starts, so one is enough. */
    static ExecutorService createExecutor() {
        return new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(1),
                Thread.ofPlatform().name("trash").daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /**
     * Removes {@code path}, if it exists, from its parent at once. Its files are truncated or overwritten later unless they
     * have another hard link, so a reader that still has one open can find any content.
     */
    void discardPath(Path path) throws IOException {
        discardPath(path, false);
    }

    /** The same. If the file {@code mayHaveErasedKey}, no part of its content stays in a file that overwrites it. */
    void discardPath(Path path, boolean mayHaveErasedKey) throws IOException {
        try {
            Path target = directory.resolve(Long.toUnsignedString(random.nextLong()));
            if (!spareFiles.tryAddFile(path, target, mayHaveErasedKey)) {
                Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
                executor.execute(this::deleteContent);
            }
        } catch (IOException absentOrDiskFull) {
            Directories.deleteRecursively(path);
        }
    }

    /** Returns the discarded paths that have been neither deleted nor reused. */
    List<Path> listDiscardedPaths() throws IOException {
        return Directories.listChildren(directory);
    }

    /** Repeats the deletions that have failed. */
    void requestPass() {
        executor.execute(this::deleteContent);
    }

    /** Deletes the spare files that are too old, or exceed {@code limitBytes} together. */
    void limitSpareFiles(long limitBytes) {
        if (spareFiles.releaseSurplus(limitBytes)) {
            executor.execute(this::deleteContent);
        }
    }

    /** Leaves the remaining files to the next process. */
    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    private void deleteContent() {
        try {
            List<Path> children = Directories.listChildren(directory).stream()
                    .filter(child -> !spareFiles.isSpare(child))
                    .toList();
            // A directory is a whole replica or snapshot, whose space may be needed soon.
            long backlogBytes = 0;
            for (Path child : children) {
                backlogBytes += Files.isRegularFile(child) ? Files.size(child) : FULL_RATE_BACKLOG_BYTES;
            }
            slowdown = Math.clamp(FULL_RATE_BACKLOG_BYTES / Math.max(1, backlogBytes), 1, MAX_SLOWDOWN);
            for (Path child : children) {
                deleteTree(child);
            }
        } catch (IOException failure) {
            logFailure(directory, failure);
        }
    }

    /** A failure leaves the path for the next pass, and does not keep the others from being deleted. */
    private void deleteTree(Path path) {
        if (executor.isShutdown()) {
            return;
        }
        try {
            if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
                Directories.listChildren(path).forEach(this::deleteTree);
            } else if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
                    && Files.getAttribute(path, "unix:nlink").equals(1)) {
                deleteInSteps(path);
            }
            Files.deleteIfExists(path);
        } catch (IOException failure) {
            logFailure(path, failure);
        }
    }

    private void deleteInSteps(Path path) throws IOException {
        for (long byteCount = Files.size(path); byteCount > 0; byteCount = FileShrinker.shrinkFile(path)) {
            pacer.acquireBytes(slowdown * Math.min(byteCount, FileShrinker.STEP_BYTES));
        }
    }

    private void logFailure(Path path, IOException failure) {
        if (!executor.isShutdown() && !(failure instanceof NoSuchFileException)) {
            LOGGER.warn("Cannot delete {}: {}", path, failure.toString());
        }
    }
}
