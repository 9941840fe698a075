package com.nivaro.velocity.storage.history.segment.block;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DirectFiles;
import java.util.zip.CRC32C;

/**
 * The layout of a page: {@code i32} checksum, {@code i32} length, {@code i64} sort key, and content. The length is that
 * of the block's content on its first page, and the negated distance to the first page on the others.
 */
final class Page {
    static final int BYTES = DirectFiles.BLOCK_BYTES;
    static final int LENGTH_OFFSET = 4;
    static final int SORT_KEY_OFFSET = 8;
    static final int CONTENT_OFFSET = 16;
    static final int CONTENT_BYTES = BYTES - CONTENT_OFFSET;

    private final CRC32C checksum = new CRC32C();
    private final byte[] identity = new byte[Long.BYTES + Integer.BYTES];

    static int countPages(int contentBytes) {
        return Math.ceilDiv(contentBytes, CONTENT_BYTES);
    }

    static long extendContentHash(long contentHash, int pageChecksum) {
        return (Long.rotateLeft(contentHash, 29) + Integer.toUnsignedLong(pageChecksum)) * 0x9E3779B97F4A7C15L;
    }

    /** Returns the CRC-32C of {@code salt}, {@code pageIndex} and the rest of the page at {@code offset}. */
    int computeChecksum(long salt, int pageIndex, byte[] array, int offset) {
        LittleEndian.putLong(identity, 0, salt);
        LittleEndian.putInt(identity, Long.BYTES, pageIndex);
        checksum.reset();
        checksum.update(identity);
        checksum.update(array, offset + LENGTH_OFFSET, BYTES - LENGTH_OFFSET);
        return (int) checksum.getValue();
    }
}
