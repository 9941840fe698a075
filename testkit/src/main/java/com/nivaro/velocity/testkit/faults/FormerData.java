package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.os.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the files of wiped and removed nodes until a measurement has ended. Their deletion stalls the disk, which the
 * nodes of a local cluster share and those of a real one do not.
 */
final class FormerData {
    private final List<Path> directories = new ArrayList<>();

    /** Renames the data directory of {@code node}, which must not be running. */
    void addNode(LocalNode node) {
        try {
            directories.add(Files.move(Path.of(node.dataDirectory()), Path.of(node.dataDirectory() + ".former")));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns false if there is nothing to delete. */
    boolean tryDeleteAll() {
        boolean hasDirectories = !directories.isEmpty();
        directories.forEach(Directories::deleteTree);
        directories.clear();
        return hasDirectories;
    }
}
