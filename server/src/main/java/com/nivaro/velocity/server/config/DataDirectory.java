package com.nivaro.velocity.server.config;

import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Exclusive use of a directory whose content belongs to one {@link NodeIdentity}. */
public final class DataDirectory implements AutoCloseable {
    /** No peer can repair the identity, so it is stored twice. */
    private static final List<String> IDENTITY_FILE_NAMES = List.of("identity", "identity.copy");

    /** Closing any descriptor of a file drops the process's lock on it, so a second one must never be opened. */
    private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel lockChannel;

    private DataDirectory(Path path, FileChannel lockChannel) {
        this.path = path;
        this.lockChannel = lockChannel;
    }

    /** Creates or locks the directory. Throws {@link ConfigException} if it is in use or has another identity. */
    public static DataDirectory open(Path configuredPath, NodeIdentity identity) throws IOException {
        Path path = PrivateFiles.createDirectories(configuredPath).toRealPath();
        if (!LOCKED_PATHS.add(path)) {
            throw createInUseError(path);
        }
        FileChannel lockChannel;
        try {
            lockChannel = FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException exception) {
            LOCKED_PATHS.remove(path);
            throw exception;
        }
        DataDirectory directory = new DataDirectory(path, lockChannel);
        try {
            if (lockChannel.tryLock() == null) {
                throw createInUseError(path);
            }
            directory.requireIdentity(identity);
            for (Path content :
                    List.of(directory.getLogDirectory(), directory.getStateDirectory(), directory.getMetadataFile())) {
                PrivateFiles.restrictIfPublic(content);
            }
            return directory;
        } catch (IOException | RuntimeException exception) {
            directory.close();
            throw exception;
        }
    }

    public Path getLogDirectory() {
        return path.resolve("wal");
    }

    public Path getGivenUpDirectory() {
        return path.resolve("given-up");
    }

    public Path getMetadataFile() {
        return getMetadataFile(path);
    }

    public static Path getMetadataFile(Path dataDirectory) {
        return dataDirectory.resolve("metadata");
    }

    public Path getUnpurgedLogFile() {
        return getProbeFile().resolveSibling("unpurged-log");
    }

    public Path getProbeFile() {
        return path.resolve("probe");
    }

    public Path getStateDirectory() {
        return path.resolve("state");
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
        LOCKED_PATHS.remove(path);
    }

    private void requireIdentity(NodeIdentity identity) throws IOException {
        List<Path> invalidFiles = new ArrayList<>();
        for (String name : IDENTITY_FILE_NAMES) {
            Path file = path.resolve(name);
            NodeIdentity stored = NodeIdentity.decode(ChecksummedFile.readFile(file));
            if (stored == null) {
                invalidFiles.add(file);
                continue;
            }
            String difference = stored.findDifference(identity);
            if (difference != null) {
                throw new ConfigException(
                        "data_directory %s %s. Restore that setting, or use an empty directory for a new cluster."
                                .formatted(path, difference));
            }
        }
        if (invalidFiles.size() == IDENTITY_FILE_NAMES.size()
                && (Directories.checkExistence(getLogDirectory()) || Directories.checkExistence(getStateDirectory()))) {
            throw new ConfigException(
                    "data_directory %s has data but no readable identity file. Empty it to rebuild the node from its peers."
                            .formatted(path));
        }
        for (Path file : invalidFiles) {
            ChecksummedFile.replaceFile(file, identity.encode());
            Directories.syncParent(path);
        }
    }

    private static ConfigException createInUseError(Path path) {
        return new ConfigException("data_directory %s is in use by another node".formatted(path));
    }
}
