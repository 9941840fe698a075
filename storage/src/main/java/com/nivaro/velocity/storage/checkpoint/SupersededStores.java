package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The records of the stores that an unproven copy has replaced. Each may be the last with some record, until it has been merged. */
record SupersededStores(PartitionPaths paths, StoreContext context) {
    /** Links the segments of the present store. Its manifest is last, so a directory without one is incomplete. */
    void addStore(Manifest manifest) throws IOException {
        Path directory = paths.getSuperseded(manifest.storeNumber());
        if (Files.exists(directory)) {
            discardStore(directory);
        }
        PrivateFiles.createDirectory(directory);
        for (String name : manifest.history().segments().listFiles().keySet()) {
            Path file = paths.getStore(manifest.storeNumber()).resolve(name);
            // A damaged store can lack it.
            if (Files.isRegularFile(file)) {
                Files.createLink(directory.resolve(name), file);
            }
        }
        Directories.syncPath(directory);
        manifest.writeTo(directory, context.writePacer());
        Directories.syncPath(paths.root());
    }

    void discardStore(Path directory) throws IOException {
        context.fileDeleter().discardPath(directory);
    }

    List<Path> listDirectories() throws IOException {
        return paths.listSuperseded();
    }
}
