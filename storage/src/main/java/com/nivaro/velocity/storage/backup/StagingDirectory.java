package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.storage.file.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A private directory in {@code java.io.tmpdir}. If its process is killed, the next one that creates such a directory deletes it. */
public final class StagingDirectory implements Closeable {
    private static final String PREFIX = "velocity-staging-";
    private static final String LOCK_NAME = "_lock";

    /** Closing any channel of a file would release this process's lock on it. */
    private static final Set<Path> OWN_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel lock;

    public StagingDirectory() throws IOException {
        path = Files.createTempDirectory(PREFIX);
        OWN_DIRECTORIES.add(path);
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
        try (lock) {
            Directories.deleteRecursively(path);
        } finally {
            OWN_DIRECTORIES.remove(path);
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
                Directories.deleteRecursively(directory);
            }
        } catch (IOException _) {
            // It belongs to another user, or is just being created or deleted.
        }
    }
}
