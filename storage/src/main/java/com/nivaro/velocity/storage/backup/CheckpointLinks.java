package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.storage.checkpoint.V010Migration;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A temporary directory of symbolic links, which gives stored files the names that they had in their checkpoint. */
record CheckpointLinks(Path directory) implements AutoCloseable {
    /** The links are not next to the files, because the directory of the backups may be read-only. */
    static CheckpointLinks createLinks(Path partitionDirectory, Map<String, String> storedNames) throws IOException {
        var links = new CheckpointLinks(Files.createTempDirectory("velocity-checkpoint-"));
        try {
            Files.createDirectory(links.directory.resolve(V010Migration.DATABASE_NAME));
            for (Map.Entry<String, String> name : storedNames.entrySet()) {
                Files.createSymbolicLink(
                        links.directory.resolve(name.getKey()),
                        partitionDirectory.resolve(name.getValue()).toAbsolutePath());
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
