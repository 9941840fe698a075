package com.nivaro.velocity.storage.history.segment.block;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the blocks of one file, with read-ahead. Not thread-safe. */
final class BlockScanner {
    static final int MAX_REQUEST_PAGES = DirectFiles.BACKGROUND_REQUEST_BYTES / Page.BYTES;

    private final BlockReader reader;
    private final BlockFile file;
    private final int readAheadPages;
    private final @Nullable Pacer pacer;
    private final Page checksums = new Page();
    private byte[] window = {};
    private int windowStart;
    private int windowEnd;

    BlockScanner(BlockReader reader, BlockFile file, int readAheadPages, @Nullable Pacer pacer) {
        this.reader = reader;
        this.file = file;
        this.readAheadPages = readAheadPages;
        this.pacer = pacer;
    }

    /** Returns the block that includes the page {@code pageIndex}, which is less than {@link BlockFile#getEndPage}. */
    Block readBlock(int pageIndex) throws IOException {
        if (pageIndex == file.pageCount()) {
            byte[] tail = file.tail();
            return new Block(
                    pageIndex,
                    pageIndex + 1,
                    file.tailSortKey(),
                    Arrays.copyOf(tail, tail.length + Block.PADDING_BYTES),
                    tail.length);
        }
        int firstPage = pageIndex;
        int offset = loadPage(firstPage, 1);
        int length = LittleEndian.getInt(window, offset + Page.LENGTH_OFFSET);
        if (length < 0 && firstPage + length >= 0) {
            firstPage += length;
            offset = loadPage(firstPage, 1);
            length = LittleEndian.getInt(window, offset + Page.LENGTH_OFFSET);
        }
        int pageCount = Page.countPages(length);
        if (length <= 0 || pageCount > file.pageCount() - firstPage || firstPage + pageCount <= pageIndex) {
            throw reader.createDamageError(file, pageIndex, "its block has length=" + length);
        }
        long sortKey = LittleEndian.getLong(window, offset + Page.SORT_KEY_OFFSET);
        byte[] content = new byte[pageCount * Page.CONTENT_BYTES + Block.PADDING_BYTES];
        for (int index = 0; index < pageCount; index++) {
            if (index > 0) {
                offset = loadPage(firstPage + index, pageCount - index);
            }
            System.arraycopy(
                    window, offset + Page.CONTENT_OFFSET, content, index * Page.CONTENT_BYTES, Page.CONTENT_BYTES);
        }
        return new Block(firstPage, firstPage + pageCount, sortKey, content, length);
    }

    void verifyPages() throws IOException {
        long contentHash = 0;
        for (int pageIndex = 0; pageIndex < file.pageCount(); pageIndex++) {
            int offset = loadPage(pageIndex, 1);
            contentHash = Page.extendContentHash(contentHash, LittleEndian.getInt(window, offset));
        }
        if (contentHash != file.contentHash()) {
            throw reader.createDamageError(file, file.pageCount(), "an earlier page is not the one that was committed");
        }
    }

    /** Returns the offset in {@code window} of a verified page, of which {@code neededPages} - 1 successors follow. */
    private int loadPage(int pageIndex, int neededPages) throws IOException {
        if (pageIndex < windowStart || pageIndex >= windowEnd) {
            int pageCount =
                    Math.min(Math.clamp(neededPages, readAheadPages, MAX_REQUEST_PAGES), file.pageCount() - pageIndex);
            if (window.length < pageCount * Page.BYTES) {
                window = new byte[pageCount * Page.BYTES];
            }
            if (pacer != null) {
                pacer.acquireBytes((long) pageCount * Page.BYTES);
            }
            reader.readPages(file, pageIndex, pageCount, window);
            windowStart = pageIndex;
            windowEnd = pageIndex + pageCount;
        }
        int offset = (pageIndex - windowStart) * Page.BYTES;
        if (LittleEndian.getInt(window, offset) != checksums.computeChecksum(file.salt(), pageIndex, window, offset)) {
            throw reader.createDamageError(file, pageIndex, "it fails its checksum");
        }
        return offset;
    }
}
