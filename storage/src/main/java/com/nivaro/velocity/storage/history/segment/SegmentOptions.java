package com.nivaro.velocity.storage.history.segment;

import java.util.function.BooleanSupplier;

/**
 * The bounds of one partition's {@link SegmentStore}.
 *
 * @param maxSegmentPages the number of 4 KiB pages at which a segment is sealed
 * @param maxDictionaryBytes the memory of the dictionaries that are written, about 40 bytes for each card. Above it, new
 *     texts are stored inline, and the next segment starts a new dictionary.
 * @param maxOpenFiles the number of files that stay open for lookups
 * @param isMemoryShort while it is true, the next change releases the dictionaries, and texts are stored inline
 */
public record SegmentOptions(
        int maxSegmentPages, long maxDictionaryBytes, int maxOpenFiles, BooleanSupplier isMemoryShort) {
    /** Leaves addresses for the rows that are buffered when a segment becomes full. */
    private static final int MAX_SEGMENT_PAGES = (1 << BlockAddress.PAGE_BITS) - 4096;

    /** Segments of 256 MiB, because an incremental backup copies each open file again. */
    public static final SegmentOptions DEFAULT = new SegmentOptions(1 << 16, 384L << 20, 64);

    public SegmentOptions {
        if (maxSegmentPages < 1 || maxSegmentPages > MAX_SEGMENT_PAGES || maxDictionaryBytes < 1 || maxOpenFiles < 1) {
            throw new IllegalArgumentException(
                    "maxSegmentPages=%s, maxDictionaryBytes=%s or maxOpenFiles=%s is out of range"
                            .formatted(maxSegmentPages, maxDictionaryBytes, maxOpenFiles));
        }
    }

    public SegmentOptions(int maxSegmentPages, long maxDictionaryBytes, int maxOpenFiles) {
        this(maxSegmentPages, maxDictionaryBytes, maxOpenFiles, () -> false);
    }

    public SegmentOptions withMemoryShortage(BooleanSupplier isShort) {
        return new SegmentOptions(maxSegmentPages, maxDictionaryBytes, maxOpenFiles, isShort);
    }

    public SegmentOptions withMaxDictionaryBytes(long newMaxBytes) {
        return new SegmentOptions(maxSegmentPages, newMaxBytes, maxOpenFiles, isMemoryShort);
    }
}
