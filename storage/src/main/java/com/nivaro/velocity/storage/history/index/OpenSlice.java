package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.NativeFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.HdrHistogram.WriterReaderPhaser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The channels that lookups share, and the filter, of a slice. Thread-safe. */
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
            mainFile.getChannel();
            if (slice.historyPageCount() > 0) {
                historyFile.getChannel();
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
        mainFile.closeChannel();
        historyFile.closeChannel();
    }

    static final class SharedFile {
        final PageFile file;
        final NativeFile nativeFile;
        private @Nullable FileChannel channel;
        private boolean isClosed;

        SharedFile(PageFile file) {
            this.file = file;
            nativeFile = new NativeFile(file.path());
        }

        /** Opens the file again if the interrupt of one lookup has closed its channel. */
        synchronized FileChannel getChannel() throws IOException {
            if (isClosed) {
                throw new ClosedChannelException();
            }
            if (channel == null || !channel.isOpen()) {
                channel = file.openChannel();
            }
            return channel;
        }

        private synchronized void closeChannel() {
            isClosed = true;
            closeInput(channel);
            nativeFile.close();
        }
    }
}
