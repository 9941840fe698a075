package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.storage.file.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A private directory in {@code java.io.tmpdir}, which is also deleted when a signal ends the JVM. After SIGKILL, the next
 * process that creates such a directory deletes it.
 */
public final class StagingDirectory implements Closeable {
    private static final String PREFIX = "velocity-staging-";
    private static final String LOCK_NAME = "_lock";
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

    /** Closing any channel of a file would release this process's lock on it. */
    private static final Set<Path> OWN_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private static volatile boolean isExiting;

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(StagingDirectory::deleteOwnDirectories, "staging-cleanup"));
    }

    private final Path path;
    private final FileChannel lock;

    public StagingDirectory() throws IOException {
        this(Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** Creates it in {@code parent} instead. */
    public StagingDirectory(Path parent) throws IOException {
        path = Files.createTempDirectory(parent, PREFIX);
        OWN_DIRECTORIES.add(path);
        if (isExiting) {
            deleteDirectory(path);
            waitForExit();
        }
        Path unlockedFile = path.resolve(LOCK_NAME + ".new");
        lock = FileChannel.open(unlockedFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        lock.lock();
        Files.move(unlockedFile, path.resolve(LOCK_NAME));
        deleteAbandonedDirectories(path.resolveSibling(""));
    }

    public Path getPath() {
        return path;
    }

    @Override
    public void close() throws IOException {
        if (isExiting) {
            waitForExit();
        }
        try (lock) {
            deleteDirectory(path);
        } finally {
            OWN_DIRECTORIES.remove(path);
        }
    }

    /** The caller must not report the files that the shutdown hook has deleted as damage. */
    private static void waitForExit() throws InterruptedIOException {
        try {
            Thread.sleep(EXIT_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new InterruptedIOException("the command was interrupted");
    }

    /** The lock file is deleted last, because it marks a directory whose deletion the next process continues. */
    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            Directories.deleteChildrenExcept(directory, Set.of(LOCK_NAME));
        }
        Directories.deleteRecursively(directory);
    }

    /** Other threads still run. The rename makes their paths invalid, so that they create no further file. */
    private static void deleteOwnDirectories() {
        isExiting = true;
        for (Path directory : OWN_DIRECTORIES) {
            try {
                deleteDirectory(Files.move(directory, Path.of(directory + "-deleted")));
            } catch (IOException _) {
                // Its thread has deleted it, or the next process will.
            }
        }
    }

    private static synchronized void deleteAbandonedDirectories(Path parent) throws IOException {
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(parent, PREFIX + "*")) {
            for (Path directory : directories) {
                if (!OWN_DIRECTORIES.contains(directory)) {
                    deleteIfAbandoned(directory);
                }
            }
        }
    }

    private static void deleteIfAbandoned(Path directory) {
        try (FileChannel channel = FileChannel.open(directory.resolve(LOCK_NAME), StandardOpenOption.WRITE)) {
            if (channel.tryLock() != null) {
                deleteDirectory(directory);
            }
        } catch (IOException _) {
            // It belongs to another user, or is just being created or deleted.
        }
    }
}
