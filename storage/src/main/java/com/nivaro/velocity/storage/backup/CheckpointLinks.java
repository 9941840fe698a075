package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.storage.checkpoint.V010Migration;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A temporary directory of symbolic links, which gives stored files the names that they had in their checkpoint. */
record CheckpointLinks(StagingDirectory staging, Path directory) implements AutoCloseable {
    /**
     * The links are not next to the files, because the directory of the backups may be read-only. Of files that are not
     * local, only those that describe the checkpoint are copied; each other one is a sparse file of its size.
     */
    static CheckpointLinks createLinks(BackupTarget target, int partition, List<BackupFile> files) throws IOException {
        var staging = new StagingDirectory();
        var links = new CheckpointLinks(staging, staging.getPath());
        try {
            Files.createDirectory(links.directory.resolve(V010Migration.DATABASE_NAME));
            for (BackupFile file : files) {
                Path path =
                        target.getStore().findLocalPath(BackupTarget.formatObjectName(partition, file.getStoredName()));
                if (path != null) {
                    links.addLink(file.name(), path);
                } else if (file.name().equals("manifest")
                        || file.name().startsWith(V010Migration.DATABASE_NAME + "/")) {
                    try (OutputStream output = Files.newOutputStream(links.directory.resolve(file.name()))) {
                        target.copyVerified(partition, file, output);
                    }
                } else {
                    try (var sparse = new RandomAccessFile(
                            links.directory.resolve(file.name()).toFile(), "rw")) {
                        sparse.setLength(file.byteCount());
                    }
                }
            }
            return links;
        } catch (IOException | RuntimeException failure) {
            links.close();
            throw failure;
        }
    }

    void addLink(String name, Path file) throws IOException {
        Files.createSymbolicLink(directory.resolve(name), file.toAbsolutePath());
    }

    @Override
    public void close() throws IOException {
        staging.close();
    }
}
