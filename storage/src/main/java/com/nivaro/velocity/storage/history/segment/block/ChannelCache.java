package com.nivaro.velocity.storage.history.segment.block;

import com.nivaro.velocity.storage.file.DeferredReads;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.NativeFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** The most recently read files of a directory. Thread-safe; no lock is held during I/O. */
final class ChannelCache {
    /** A failed append can leave a file whose name is used again, but not its salt. */
    private record FileKey(long id, long salt) {
        FileKey(BlockFile file) {
            this(file.id(), file.salt());
        }
    }

    private static final class SharedChannel {
        private final FileChannel channel;
        private final NativeFile nativeFile;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        SharedChannel(Path path) throws IOException {
            channel = DirectFiles.openDirect(path, StandardOpenOption.READ);
            nativeFile = new NativeFile(path);
        }

        void releaseReference() {
            if (referenceCount.decrementAndGet() == 0) {
                nativeFile.close();
                try {
                    channel.close();
                } catch (IOException ignored) {
                    // The descriptor is released, and nothing was written through it.
                }
            }
        }
    }

    private final Path directory;
    private final int maxOpenFiles;
    private final LinkedHashMap<FileKey, SharedChannel> channels = new LinkedHashMap<>(16, 0.75f, true);
    private volatile boolean isClosed;

    ChannelCache(Path directory, int maxOpenFiles) {
        this.directory = directory;
        this.maxOpenFiles = maxOpenFiles;
    }

    int readFile(BlockFile file, ByteBuffer target, long fileOffset) throws IOException {
        int startPosition = target.position();
        while (true) {
            SharedChannel shared = acquireChannel(file);
            try {
                return DeferredReads.tryReadBlock(shared.nativeFile, fileOffset, target.position(startPosition))
                        ? DirectFiles.BLOCK_BYTES
                        : shared.channel.read(target, fileOffset);
            } catch (ClosedChannelException closure) {
                // The interruption of any reading thread closes the channel for all.
                if (Thread.currentThread().isInterrupted()) {
                    throw closure;
                }
            } finally {
                shared.releaseReference();
            }
        }
    }

    void retainFiles(List<BlockFile> files) {
        Set<FileKey> retainedKeys = files.stream().map(FileKey::new).collect(Collectors.toSet());
        List<SharedChannel> removed = new ArrayList<>();
        synchronized (this) {
            channels.entrySet()
                    .removeIf(entry -> !retainedKeys.contains(entry.getKey()) && removed.add(entry.getValue()));
        }
        removed.forEach(SharedChannel::releaseReference);
    }

    void close() {
        isClosed = true;
        retainFiles(List.of());
    }

    private SharedChannel acquireChannel(BlockFile file) throws IOException {
        FileKey key = new FileKey(file);
        synchronized (this) {
            SharedChannel cached = channels.get(key);
            if (cached != null && cached.channel.isOpen()) {
                cached.referenceCount.incrementAndGet();
                return cached;
            }
        }
        var opened = new SharedChannel(directory.resolve(file.getName()));
        SharedChannel evicted = null;
        synchronized (this) {
            if (!isClosed) {
                opened.referenceCount.incrementAndGet();
                evicted = channels.put(key, opened);
                if (channels.size() > maxOpenFiles) {
                    evicted = channels.pollFirstEntry().getValue();
                }
            }
        }
        if (evicted != null) {
            evicted.releaseReference();
        }
        return opened;
    }
}
