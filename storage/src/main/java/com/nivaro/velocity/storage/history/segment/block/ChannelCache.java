package com.nivaro.velocity.storage.history.segment.block;

import com.nivaro.velocity.storage.file.CachedFile;
import com.nivaro.velocity.storage.file.DeferredReads;
import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The most recently read files of a directory. Thread-safe; no lock is held during I/O. */
final class ChannelCache {
    /** A failed append can leave a file whose name is used again, but not its salt. */
    private record FileKey(long id, long salt) {
        FileKey(BlockFile file) {
            this(file.id(), file.salt());
        }
    }

    private final Path directory;
    private final int maxOpenFiles;
    private final LinkedHashMap<FileKey, CachedFile> channels = new LinkedHashMap<>(16, 0.75f, true);
    private volatile boolean isClosed;

    ChannelCache(Path directory, int maxOpenFiles) {
        this.directory = directory;
        this.maxOpenFiles = maxOpenFiles;
    }

    int readFile(BlockFile file, ByteBuffer target, long fileOffset) throws IOException {
        int startPosition = target.position();
        while (true) {
            try (CachedFile.Handle handle = findOrAddFile(file).acquireHandle()) {
                return DeferredReads.tryReadBlock(handle.getNativeFile(), fileOffset, target.position(startPosition))
                        ? DirectFiles.BLOCK_BYTES
                        : handle.getChannel().read(target, fileOffset);
            } catch (ClosedChannelException closure) {
                // The interruption of any reading thread closes the channel for all.
                if (Thread.currentThread().isInterrupted()) {
                    throw closure;
                }
            }
        }
    }

    void retainFiles(List<BlockFile> files) {
        Set<FileKey> retainedKeys = files.stream().map(FileKey::new).collect(Collectors.toSet());
        List<CachedFile> removed = new ArrayList<>();
        synchronized (this) {
            channels.entrySet()
                    .removeIf(entry -> !retainedKeys.contains(entry.getKey()) && removed.add(entry.getValue()));
        }
        removed.forEach(CachedFile::close);
    }

    void close() {
        isClosed = true;
        retainFiles(List.of());
    }

    private CachedFile findOrAddFile(BlockFile file) {
        FileKey key = new FileKey(file);
        CachedFile added;
        CachedFile evicted;
        synchronized (this) {
            CachedFile cached = channels.get(key);
            if (cached != null) {
                return cached;
            }
            Path path = directory.resolve(file.getName());
            added = new CachedFile(path, () -> DirectFiles.openDirect(path, StandardOpenOption.READ));
            channels.put(key, added);
            evicted = isClosed
                    ? channels.remove(key)
                    : channels.size() > maxOpenFiles ? channels.pollFirstEntry().getValue() : null;
        }
        if (evicted != null) {
            evicted.close();
        }
        return added;
    }
}
