package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A file that lookups read. Descriptors are a resource of the process, so the files of all stores share one bound: the
 * least recently read one is closed, and opened again at its next read. Thread-safe; the cache's lock is not held during I/O.
 */
public final class CachedFile implements AutoCloseable {
    /** Each open file has a channel and a {@link NativeFile}. */
    public static final int DESCRIPTORS_PER_FILE = 2;

    /** In access order. It also guards {@link #maxOpenCount} and each {@link #isClosed}. */
    private static final LinkedHashMap<CachedFile, Handle> HANDLES = new LinkedHashMap<>(16, 0.75f, true);

    private static int maxOpenCount = Integer.MAX_VALUE;

    private final Path path;
    private final ChannelOpener opener;
    private boolean isClosed;

    /** Opens the file for reading. */
    public interface ChannelOpener {
        FileChannel openChannel() throws IOException;
    }

    /** The descriptors of a file, which are opened on first use and stay valid until {@link #close}. */
    public static final class Handle implements AutoCloseable {
        private final ChannelOpener opener;
        private final NativeFile nativeFile;
        private final AtomicInteger referenceCount = new AtomicInteger(1);
        private @Nullable FileChannel channel;

        private Handle(Path path, ChannelOpener opener) {
            this.opener = opener;
            nativeFile = new NativeFile(path);
        }

        public NativeFile getNativeFile() {
            return nativeFile;
        }

        /** Opens the file again if the interrupt of one reader has closed its channel. */
        public synchronized FileChannel getChannel() throws IOException {
            if (channel == null || !channel.isOpen()) {
                channel = opener.openChannel();
            }
            return channel;
        }

        @Override
        public void close() {
            if (referenceCount.decrementAndGet() == 0) {
                closeDescriptors();
            }
        }

        private synchronized void closeDescriptors() {
            nativeFile.close();
            try {
                if (channel != null) {
                    channel.close();
                }
            } catch (IOException ignored) {
                // The descriptor is released, and nothing was written through it.
            }
        }
    }

    public CachedFile(Path path, ChannelOpener opener) {
        this.path = path;
        this.opener = opener;
    }

    /** Bounds the files that stay open in this process. Each blocking read that is running can hold one more. */
    public static void setMaxOpenCount(int count) {
        synchronized (HANDLES) {
            maxOpenCount = count;
        }
        NativeFile.setMaxDescriptorCount(count);
    }

    /** The caller closes the result. After {@link #close}, the result is not cached. */
    public Handle acquireHandle() {
        List<Handle> evicted = new ArrayList<>(0);
        Handle handle;
        synchronized (HANDLES) {
            if (isClosed) {
                return new Handle(path, opener);
            }
            handle = HANDLES.computeIfAbsent(this, _ -> new Handle(path, opener));
            handle.referenceCount.incrementAndGet();
            while (HANDLES.size() > maxOpenCount) {
                evicted.add(HANDLES.pollFirstEntry().getValue());
            }
        }
        evicted.forEach(Handle::close);
        return handle;
    }

    /** Closes the file once no read uses it. */
    @Override
    public void close() {
        Handle removed;
        synchronized (HANDLES) {
            isClosed = true;
            removed = HANDLES.remove(this);
        }
        if (removed != null) {
            removed.close();
        }
    }
}
