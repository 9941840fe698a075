package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The dictionaries of a partition that are in memory: those that are written, the texts of expiring ones that still fit, and
 * the texts of one that is scanned. The writing thread loads and releases the first two; any thread may open a {@link TextSource}.
 */
public final class ResidentDictionaries implements AutoCloseable {
    /** Returns the newest block of each ordinal. */
    public interface HeadsLoader {
        int[] loadHeads(Pacer pacer) throws IOException;
    }

    private record ScannedTexts(long dictionaryId, long salt, boolean isRetired, EntryArena arena) {}

    /** Under a tiny bound, streams would otherwise evict each other in every checkpoint, and each time seal a segment. */
    private static final int MIN_EVICTED_BYTES = 1 << 20;

    /**
     * Strings of fields get the memory beyond this, and at least their minimum share. An entry saves a hashed key more bytes
     * than a string, and keys that do not fit end the dictionary ({@code journal/design/history-segments.md}).
     */
    private static final long RESERVED_KEY_BYTES = 128L << 20;

    private static final int MIN_VALUE_SHARE_DIVISOR = 16;

    private final DictionaryFiles files;
    private final long maxBytes;
    private final BooleanSupplier isMemoryShort;
    private final Map<Long, Dictionary> dictionariesById = new ConcurrentHashMap<>();
    private final ConcurrentNavigableMap<Long, EntryArena> expiringTextsById = new ConcurrentSkipListMap<>();
    private final AtomicReference<@Nullable ScannedTexts> scanned = new AtomicReference<>();
    private final KeyDirectories keyDirectories;
    private volatile boolean hasRecentScan;
    private volatile boolean isClosed;

    public ResidentDictionaries(DictionaryFiles files, long maxBytes, BooleanSupplier isMemoryShort) {
        this.isMemoryShort = isMemoryShort;
        this.files = files;
        this.maxBytes = maxBytes;
        keyDirectories = new KeyDirectories(files, () -> getCurrentMaxBytes() / 2);
    }

    public KeyDirectories getKeyDirectories() {
        return keyDirectories;
    }

    public @Nullable Dictionary findDictionary(long id) {
        return dictionariesById.get(id);
    }

    /** Reads the texts of {@code state} unless a scan has left them in memory, and then their newest blocks. */
    public Dictionary loadDictionary(DictionaryState state, HeadsLoader headsLoader, long hashSeed, Pacer pacer)
            throws IOException {
        ScannedTexts texts = findScannedTexts(state);
        boolean adoptsTexts = texts != null
                && texts.arena.getPublishedCount() == state.entryCount()
                && texts.arena.tryAcquireReference();
        EntryArena arena = texts != null && adoptsTexts ? texts.arena : files.readArena(state, pacer);
        try {
            int[] heads = headsLoader.loadHeads(pacer);
            for (int ordinal = 0; ordinal < heads.length; ordinal++) {
                arena.setNewestBlock(arena.getHandle(ordinal), heads[ordinal]);
            }
        } catch (IOException | RuntimeException failure) {
            arena.releaseReference();
            throw failure;
        }
        long maxValueBytes = Math.max(maxBytes / MIN_VALUE_SHARE_DIVISOR, maxBytes - RESERVED_KEY_BYTES);
        Dictionary dictionary = new Dictionary(arena, hashSeed, state.valueBytes(), maxValueBytes);
        if (state.isFull()) {
            dictionary.markFull();
        }
        dictionariesById.put(state.getId(), dictionary);
        // The arena may now get entries that are never committed, so it must not outlive the dictionary.
        releaseTexts(texts);
        return dictionary;
    }

    public boolean exceedsBound() {
        return getWrittenBytes() > getCurrentMaxBytes();
    }

    /** Returns the id of a dictionary to retire so that a new one has half of the memory, or -1. */
    public long findIdToEvict() {
        if (getWrittenBytes() <= getCurrentMaxBytes() / 2) {
            return -1;
        }
        return dictionariesById.entrySet().stream()
                .filter(entry -> entry.getValue().getAllocatedBytes() > MIN_EVICTED_BYTES)
                .max(Comparator.comparingLong(entry -> entry.getValue().getAllocatedBytes()))
                .map(Map.Entry::getKey)
                .orElse(-1L);
    }

    /** The result is approximate unless the writing thread calls. */
    public long getAllocatedBytes() {
        ScannedTexts texts = scanned.get();
        return getWrittenBytes()
                + getExpiringBytes()
                + keyDirectories.getAllocatedBytes()
                + (texts == null ? 0 : texts.arena.getAllocatedBytes());
    }

    /**
     * Releases a written dictionary. If it {@code isExpiring}, its texts stay while the bound allows: it has nearly all
     * retained events at first, whose lookups would take more than twice the reads ({@code journal/design/expiry-stall.md}).
     */
    public void retireDictionary(long id, boolean isExpiring) {
        Dictionary dictionary = dictionariesById.get(id);
        if (dictionary == null) {
            return;
        }
        releaseExpiringTexts(id);
        if (isExpiring && dictionary.arena.tryAcquireReference()) {
            expiringTextsById.put(id, dictionary.arena);
        }
        dictionariesById.remove(id);
        dictionary.releaseMemory();
    }

    /** Releases the texts of expiring dictionaries, oldest first, while the written ones need their memory. */
    public void evictExpiringTexts() {
        while (!expiringTextsById.isEmpty() && getWrittenBytes() + getExpiringBytes() > getCurrentMaxBytes()) {
            releaseExpiringTexts(expiringTextsById.firstKey());
        }
    }

    /** Releases each written or expiring dictionary whose id fails {@code isRetained}. */
    public void retainDictionaries(LongPredicate isRetained) {
        for (long id : List.copyOf(dictionariesById.keySet())) {
            if (!isRetained.test(id)) {
                Objects.requireNonNull(dictionariesById.remove(id)).releaseMemory();
            }
        }
        for (long id : expiringTextsById.keySet()) {
            if (!isRetained.test(id)) {
                releaseExpiringTexts(id);
            }
        }
    }

    /** Returns a source that reads the file for each text, unless the dictionary is in memory. */
    public TextSource openTexts(DictionaryState state) {
        return new Texts(state, findArena(state));
    }

    /**
     * Returns whether {@link #loadTexts} would stay within the bound. It always does for a dictionary that is written, whose
     * memory the next checkpoint needs anyway, and for one that is alone.
     */
    public boolean canLoadTexts(DictionaryState state) {
        EntryArena arena = findArena(state);
        if (arena != null) {
            arena.releaseReference();
        }
        long residentBytes = getWrittenBytes() + getExpiringBytes() + keyDirectories.getAllocatedBytes();
        long textBytes = state.texts().getCommittedBytes()
                + (long) state.entryCount() * (EntryArena.computeEntryBytes(1) + Integer.BYTES);
        return arena != null
                || !state.isRetired()
                || residentBytes + Math.min(textBytes, maxBytes) <= getCurrentMaxBytes();
    }

    /** Returns a source in memory. Loaded texts stay until they are released or replaced. */
    public TextSource loadTexts(DictionaryState state, Pacer pacer) throws IOException {
        hasRecentScan = true;
        EntryArena arena = findArena(state);
        if (arena == null) {
            arena = files.readArena(state, pacer);
            arena.tryAcquireReference();
            replaceScannedTexts(new ScannedTexts(state.getId(), state.texts().salt(), state.isRetired(), arena));
            if (isClosed) {
                releaseScannedTexts();
            }
        }
        return new Texts(state, arena);
    }

    /** Releases the scanned texts, unless {@link #loadDictionary} can use them. */
    public void releaseRetiredTexts() {
        ScannedTexts texts = scanned.get();
        if (texts != null && texts.isRetired) {
            releaseTexts(texts);
        }
    }

    /** Follows each publication. Releases the scanned texts unless a scan has started since the last call. */
    public void releaseIdleTexts() {
        dictionariesById.values().forEach(Dictionary::clearHeadLog);
        keyDirectories.releaseIdleDirectories();
        if (!hasRecentScan) {
            releaseScannedTexts();
        }
        hasRecentScan = false;
    }

    @Override
    public void close() {
        isClosed = true;
        keyDirectories.close();
        retainDictionaries(_ -> false);
        releaseScannedTexts();
    }

    private long getCurrentMaxBytes() {
        return isMemoryShort.getAsBoolean() ? 0 : maxBytes;
    }

    private long getWrittenBytes() {
        long totalBytes = 0;
        for (Dictionary dictionary : dictionariesById.values()) {
            totalBytes += dictionary.getAllocatedBytes();
        }
        return totalBytes;
    }

    private long getExpiringBytes() {
        return expiringTextsById.values().stream()
                .mapToLong(EntryArena::getAllocatedBytes)
                .sum();
    }

    private void releaseExpiringTexts(long id) {
        EntryArena arena = expiringTextsById.remove(id);
        if (arena != null) {
            arena.releaseReference();
        }
    }

    private void releaseScannedTexts() {
        replaceScannedTexts(null);
    }

    private void releaseTexts(@Nullable ScannedTexts texts) {
        if (texts != null && scanned.compareAndSet(texts, null)) {
            texts.arena.releaseReference();
        }
    }

    private void replaceScannedTexts(@Nullable ScannedTexts texts) {
        ScannedTexts replaced = scanned.getAndSet(texts);
        if (replaced != null) {
            replaced.arena.releaseReference();
        }
    }

    /** Returns an arena with a reference for the caller, or null. */
    private @Nullable EntryArena findArena(DictionaryState state) {
        Dictionary dictionary = dictionariesById.get(state.getId());
        if (dictionary != null && dictionary.arena.tryAcquireReference()) {
            return dictionary.arena;
        }
        EntryArena expiring = expiringTextsById.get(state.getId());
        if (expiring != null && expiring.tryAcquireReference()) {
            return expiring;
        }
        ScannedTexts texts = findScannedTexts(state);
        return texts != null && texts.arena.tryAcquireReference() ? texts.arena : null;
    }

    private @Nullable ScannedTexts findScannedTexts(DictionaryState state) {
        ScannedTexts texts = scanned.get();
        boolean isCurrent = texts != null
                && texts.dictionaryId == state.getId()
                && texts.salt == state.texts().salt()
                && texts.arena.getPublishedCount() >= state.entryCount();
        return isCurrent ? texts : null;
    }

    private final class Texts implements TextSource {
        private final DictionaryState state;
        private final @Nullable EntryArena arena;
        private final int residentCount;

        Texts(DictionaryState state, @Nullable EntryArena arena) {
            this.state = state;
            this.arena = arena;
            residentCount = arena == null ? 0 : arena.getPublishedCount();
        }

        @Override
        public void copyText(long ordinal, ByteWriter output) throws IOException {
            int validOrdinal = state.requireOrdinal(ordinal);
            if (arena != null && validOrdinal < residentCount) {
                arena.copyText(arena.getHandle(validOrdinal), output);
            } else {
                files.copyText(state, validOrdinal, output);
            }
        }

        @Override
        public void prefetchTexts(int[] ordinals, int count) {
            if (arena != null && residentCount > 0) {
                for (int index = 0; index < count; index++) {
                    ordinals[index] = arena.getHandle(Math.clamp(ordinals[index], 0, residentCount - 1));
                }
                arena.prefetchEntries(ordinals, 0, count);
            }
        }

        @Override
        public void close() {
            if (arena != null) {
                arena.releaseReference();
            }
        }
    }
}
