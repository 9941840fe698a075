package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Finds the objects of an {@link ArchiveLog}, which can have millions. Each listing gives their sizes by sequence number. */
record LogListing(ObjectStore store) {
    /** Exceeds every sequence number that has a name. */
    static final long END_SEQUENCE = 10_000_000_000_000_000L;

    /** What one request to a bucket returns. */
    static final int PAGE_OBJECT_COUNT = 1000;

    private static final String DIRECTORY = "log";
    private static final Pattern OBJECT_NAME = Pattern.compile("[0-9]{16}");
    private static final int SEARCH_GROWTH_FACTOR = 16;

    static String formatName(long sequence) {
        return DIRECTORY + "/" + formatSequence(sequence);
    }

    /** Returns the first {@code maxCount} objects from {@code firstSequence}. */
    NavigableMap<Long, Long> listPage(long firstSequence, int maxCount) throws IOException {
        NavigableMap<Long, Long> sizeBySequence = new TreeMap<>();
        String afterName = firstSequence <= 1 ? "" : formatSequence(firstSequence - 1);
        try {
            while (sizeBySequence.size() < maxCount) {
                int requestedCount = maxCount - sizeBySequence.size();
                SortedMap<String, Long> page = store.listObjectsAfter(DIRECTORY, afterName, requestedCount);
                page.forEach((name, size) -> {
                    if (OBJECT_NAME.matcher(name).matches()) {
                        sizeBySequence.put(Long.parseLong(name), size);
                    }
                });
                if (page.size() < requestedCount) {
                    break;
                }
                afterName = page.lastKey();
            }
        } catch (NoSuchFileException _) {
            // The target is a directory that does not exist yet.
        }
        return sizeBySequence;
    }

    /** Returns the objects from {@code firstSequence} to before {@code endSequence}. Pages grow, because a directory is read whole for each. */
    NavigableMap<Long, Long> listRange(long firstSequence, long endSequence) throws IOException {
        NavigableMap<Long, Long> sizeBySequence = new TreeMap<>();
        for (long next = firstSequence; next < endSequence; ) {
            int maxCount = (int) Math.min(
                    endSequence - next, PAGE_OBJECT_COUNT + (long) SEARCH_GROWTH_FACTOR * sizeBySequence.size());
            NavigableMap<Long, Long> page = listPage(next, maxCount);
            sizeBySequence.putAll(page.headMap(endSequence));
            next = page.size() < maxCount ? endSequence : page.lastKey() + 1;
        }
        return sizeBySequence;
    }

    /** Returns 0 for an empty log. It takes one request if {@code hint} is in the last page, and otherwise logarithmically many. */
    long findLastSequence(long hint) throws IOException {
        long lastSequence = 0;
        long endSequence = END_SEQUENCE;
        for (long probe = hint; lastSequence + 1 < endSequence; ) {
            NavigableMap<Long, Long> page = listPage(probe, PAGE_OBJECT_COUNT);
            if (page.isEmpty()) {
                endSequence = probe;
            } else if (page.size() < PAGE_OBJECT_COUNT) {
                return page.lastKey();
            } else {
                lastSequence = page.lastKey();
            }
            probe = Math.min(1 + SEARCH_GROWTH_FACTOR * lastSequence, (lastSequence + endSequence) >>> 1);
        }
        return lastSequence;
    }

    private static String formatSequence(long sequence) {
        return String.format(Locale.ROOT, "%016d", sequence);
    }
}
