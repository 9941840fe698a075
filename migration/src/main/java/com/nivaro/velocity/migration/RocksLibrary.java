package com.nivaro.velocity.migration;

import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. */
final class RocksLibrary {
    private static boolean isLoaded;

    private RocksLibrary() {}

    /** Deletes the extracted library at once. RocksDB would do so at exit, which leaks 17 MB for each killed process. */
    static synchronized void loadLibrary() throws IOException {
        if (isLoaded) {
            return;
        }
        Path directory = Files.createTempDirectory("velocity-rocksdb-");
        try {
            NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            RocksDB.loadLibrary();
            isLoaded = true;
        } finally {
            Directories.deleteRecursively(directory);
        }
    }
}
