package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.CachedFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.HdrHistogram.WriterReaderPhaser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that lookups share, and the filter, of a slice. Thread-safe. */
final class OpenSlice {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenSlice.class);

    final Slice slice;
    final SliceFilter filter;
    final SharedFile mainFile;
    final SharedFile historyFile;

    /** The number of views and changes that hold this slice. Guarded by its {@link SliceRegistry}. */
    int referenceCount;

    OpenSlice(Slice slice, Path directory, WriterReaderPhaser phaser) throws IOException {
        this.slice = slice;
        filter = new SliceFilter(slice, directory, phaser);
        mainFile = new SharedFile(slice.getMainFile(directory));
        historyFile = new SharedFile(slice.getHistoryFile(directory));
        try {
            mainFile.requireFile();
            if (slice.historyPageCount() > 0) {
                historyFile.requireFile();
            }
        } catch (IOException failure) {
            closeFiles();
            throw failure;
        }
    }

    /** Nothing was written through {@code input}, so a failure loses nothing. */
    static void closeInput(@Nullable Closeable input) {
        try {
            if (input != null) {
                input.close();
            }
        } catch (IOException failure) {
            LOGGER.warn("cannot close an index file: {}", failure.toString());
        }
    }

    void closeFiles() {
        mainFile.cached.close();
        historyFile.cached.close();
    }

    static final class SharedFile {
        final PageFile file;
        final CachedFile cached;

        SharedFile(PageFile file) {
            this.file = file;
            cached = new CachedFile(file.path(), file::openChannel);
        }

        /** Throws if the file is missing or too short. */
        private void requireFile() throws IOException {
            try (CachedFile.Handle handle = cached.acquireHandle()) {
                handle.getChannel();
            }
        }
    }
}
