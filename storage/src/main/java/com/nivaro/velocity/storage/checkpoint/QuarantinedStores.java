package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directories that resets have set aside for one partition. Any of them may be the last copy of its records. */
record QuarantinedStores(int partition, PartitionPaths paths) {
    private static final Logger LOGGER = LoggerFactory.getLogger(QuarantinedStores.class);
    private static final long NO_INDEX = -1;

    /** Moves the partition's directory beside those of earlier resets, and returns its new path. */
    Path addCurrentStore() throws IOException {
        Path first = paths.getQuarantine();
        Path target = first;
        for (int number = 2; Files.exists(target); number++) {
            target = first.resolveSibling(first.getFileName() + "-" + number);
        }
        Directories.renameDurably(paths.root(), target);
        return target;
    }

    List<Path> listDirectories() throws IOException {
        String prefix = paths.getQuarantine().getFileName().toString();
        return Directories.listChildren(paths.root().resolveSibling(".").normalize()).stream()
                .filter(path -> path.getFileName().toString().startsWith(prefix))
                .toList();
    }

    /** Returns the directory with the latest checkpoint whose manifest can be read, or null. */
    @Nullable
    Path findLatestReadable() throws IOException {
        return listDirectories().stream()
                .filter(directory -> readLogIndex(directory) != NO_INDEX)
                .max(Comparator.comparingLong(this::readLogIndex))
                .orElse(null);
    }

    /** Returns the directories that are not known to hold more than a checkpoint at {@code index} does. */
    List<Path> listSuperseded(long index) throws IOException {
        return listDirectories().stream()
                .filter(directory -> readLogIndex(directory) <= index)
                .toList();
    }

    private long readLogIndex(Path directory) {
        try {
            return FileVerifier.readLogIndex(directory, partition);
        } catch (IOException failure) {
            LOGGER.debug("Cannot read the manifest in {}", directory, failure);
            return NO_INDEX;
        }
    }
}
