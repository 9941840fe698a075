package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.storage.file.DirectFiles;
import java.nio.file.Path;

/**
 * Locations and sizes of a {@link WriteAheadLog}.
 *
 * @param markerPath a file that survives a process restart but not a reboot; see {@link MarkerFile#getPath}
 * @param sizeLimitBytes the size up to which segments are kept for lagging peers; lowered when the disk is short
 * @param maxRecoveredBytes the memory for the entries of all partitions that recovery returns; the others stay on disk
 * @param maxOffsetBytes the memory for the offsets of one partition's entries; older entries are searched in their segment
 */
public record WalOptions(
        Path directory,
        Path markerPath,
        int segmentBytes,
        long sizeLimitBytes,
        long maxRecoveredBytes,
        long maxOffsetBytes) {
    public static final int DEFAULT_SEGMENT_BYTES = 64 << 20;
    public static final long DEFAULT_SIZE_LIMIT_BYTES = 8L << 30;

    public WalOptions {
        if (segmentBytes <= 0 || segmentBytes % DirectFiles.BLOCK_BYTES != 0) {
            throw new IllegalArgumentException("segmentBytes=%s must be a positive multiple of %s"
                    .formatted(segmentBytes, DirectFiles.BLOCK_BYTES));
        }
    }

    public WalOptions(Path directory, Path markerPath, int segmentBytes, long sizeLimitBytes) {
        this(directory, markerPath, segmentBytes, sizeLimitBytes, Long.MAX_VALUE, Long.MAX_VALUE);
    }
}
