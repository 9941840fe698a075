package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.storage.checkpoint.RecordDatabase;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A temporary directory of symbolic links, which gives stored files the names that they had in their checkpoint. */
record CheckpointLinks(Path directory) implements AutoCloseable {
    /** The links are not next to the files, because the directory of the backups may be read-only. */
    static CheckpointLinks createLinks(Path partitionDirectory, List<BackupFile> files) throws IOException {
        var links = new CheckpointLinks(Files.createTempDirectory("velocity-checkpoint-"));
        try {
            Files.createDirectory(links.directory.resolve(RecordDatabase.DIRECTORY_NAME));
            for (BackupFile file : files) {
                Files.createSymbolicLink(
                        links.directory.resolve(file.name()),
                        partitionDirectory.resolve(file.getStoredName()).toAbsolutePath());
            }
            return links;
        } catch (IOException failure) {
            links.close();
            throw failure;
        }
    }

    @Override
    public void close() throws IOException {
        Directories.deleteRecursively(directory);
    }
}
