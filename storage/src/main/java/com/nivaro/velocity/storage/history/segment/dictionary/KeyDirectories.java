package com.nivaro.velocity.storage.history.segment.dictionary;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Finds primary keys in the dictionaries that are not in memory. The first search of one reads its files, and keeps a hash
 * table of its ordinals with their newest blocks. That takes about 10 bytes per entry, off the heap. Thread-safe.
 */
public final class KeyDirectories implements AutoCloseable {
    /** A directory is released after this many calls of {@link #releaseIdleDirectories} without a search. */
    private static final int MAX_IDLE_COUNT = 64;

    private static final int TAG_BITS = 7;
    private static final int TAG_MASK = (1 << TAG_BITS) - 1;

    /** {@code hasLoaded} tells whether the search had to read the whole dictionary. */
    public record Result(KeyEntry entry, boolean hasLoaded) {}

    /** A slot is an ordinal plus 1, followed by a tag of its hash. The newest block of each ordinal follows the slots. */
    private static final class Directory {
        final MemorySegment memory;
        final int slotCount;
        final long endOffset;
        final Hasher64 hasher;
        int idleCount;

        Directory(DictionaryState state, long endOffset) {
            this.endOffset = endOffset;
            slotCount = state.entryCount() + state.entryCount() / 2 + 1;
            memory = NativeMemory.allocateZeroed((long) (slotCount + state.entryCount()) * Integer.BYTES);
            hasher = Hashing.komihash5_0(state.texts().salt());
        }

        int getHomeIndex(long hash) {
            return (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
        }

        int getInt(int index) {
            return memory.getAtIndex(ValueLayout.JAVA_INT, index);
        }

        void addText(int ordinal, byte[] array, int offset, int length) {
            if (DictionaryFiles.isBlank(length)) {
                return;
            }
            long hash = hasher.hashBytesToLong(array, offset, length);
            int index = getHomeIndex(hash);
            while (getInt(index) != 0) {
                index = (index + 1) % slotCount;
            }
            memory.setAtIndex(ValueLayout.JAVA_INT, index, (ordinal + 1) << TAG_BITS | ((int) hash & TAG_MASK));
        }
    }

    private final DictionaryFiles files;
    private final LongSupplier maxBytes;

    /** Held while a directory is loaded, so that concurrent searches read the files once. */
    private final Lock lock = new ReentrantLock();

    /** The least recently used is first. */
    private final SequencedMap<Long, Directory> directoriesById = new LinkedHashMap<>();

    private final AtomicLong allocatedBytes = new AtomicLong();

    /** The directory in use may exceed {@code maxBytes}. */
    KeyDirectories(DictionaryFiles files, LongSupplier maxBytes) {
        this.files = files;
        this.maxBytes = maxBytes;
    }

    /** {@code endOffset} follows the newest event of the dictionary's segments, as {@code headsLoader} sees them. */
    public Result findKey(
            DictionaryState state,
            long endOffset,
            ResidentDictionaries.HeadsLoader headsLoader,
            byte[] primaryKey,
            Pacer pacer)
            throws IOException {
        lock.lock();
        try {
            Directory directory = directoriesById.get(state.getId());
            boolean isLoaded = directory != null && directory.endOffset >= endOffset;
            if (directory == null || !isLoaded) {
                releaseDirectory(state.getId());
                directory = loadDirectory(state, endOffset, headsLoader, pacer);
                allocatedBytes.addAndGet(directory.memory.byteSize());
            }
            directory.idleCount = 0;
            directoriesById.putLast(state.getId(), directory);
            while (allocatedBytes.get() > maxBytes.getAsLong() && directoriesById.size() > 1) {
                releaseDirectory(directoriesById.firstEntry().getKey());
            }
            return new Result(searchDirectory(directory, state, primaryKey), !isLoaded);
        } finally {
            lock.unlock();
        }
    }

    long getAllocatedBytes() {
        return allocatedBytes.get();
    }

    /** Never waits for a search. */
    void releaseIdleDirectories() {
        if (lock.tryLock()) {
            try {
                Map.copyOf(directoriesById).forEach((id, directory) -> {
                    if (++directory.idleCount > MAX_IDLE_COUNT || maxBytes.getAsLong() == 0) {
                        releaseDirectory(id);
                    }
                });
            } finally {
                lock.unlock();
            }
        }
    }

    @Override
    public void close() {
        lock.lock();
        try {
            List.copyOf(directoriesById.keySet()).forEach(this::releaseDirectory);
        } finally {
            lock.unlock();
        }
    }

    private Directory loadDirectory(
            DictionaryState state, long endOffset, ResidentDictionaries.HeadsLoader headsLoader, Pacer pacer)
            throws IOException {
        int[] heads = headsLoader.loadHeads(pacer);
        var directory = new Directory(state, endOffset);
        try {
            files.visitTexts(state, pacer, directory::addText);
        } catch (IOException | RuntimeException failure) {
            NativeMemory.free(directory.memory);
            throw failure;
        }
        MemorySegment.copy(
                heads,
                0,
                directory.memory,
                ValueLayout.JAVA_INT,
                (long) directory.slotCount * Integer.BYTES,
                heads.length);
        return directory;
    }

    private KeyEntry searchDirectory(Directory directory, DictionaryState state, byte[] primaryKey) throws IOException {
        long hash = directory.hasher.hashBytesToLong(primaryKey);
        var text = new ByteWriter();
        for (int index = directory.getHomeIndex(hash);
                directory.getInt(index) != 0;
                index = (index + 1) % directory.slotCount) {
            int slot = directory.getInt(index);
            int ordinal = (slot >>> TAG_BITS) - 1;
            if (((slot ^ (int) hash) & TAG_MASK) == 0 && ordinal < state.entryCount()) {
                text.clear();
                files.copyText(state, ordinal, text);
                if (Arrays.equals(text.getArray(), 0, text.getSize(), primaryKey, 0, primaryKey.length)) {
                    return new KeyEntry(ordinal, directory.getInt(directory.slotCount + ordinal));
                }
            }
        }
        return KeyEntry.ABSENT;
    }

    private void releaseDirectory(long id) {
        Directory directory = directoriesById.remove(id);
        if (directory != null) {
            allocatedBytes.addAndGet(-directory.memory.byteSize());
            NativeMemory.free(directory.memory);
        }
    }
}
