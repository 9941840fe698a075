package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads and verifies pages in paced requests. It has its own channel, which an interrupt may close. Not thread-safe. */
final class PageInput implements Closeable {
    private static final int REQUEST_PAGE_COUNT = DirectFiles.BACKGROUND_REQUEST_BYTES / PageFile.PAGE_BYTES;

    private final PageFile file;
    private final Pacer pacer;
    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer;
    private final byte[] page = PageFile.createPage();
    private long firstBufferedIndex;

    PageInput(PageFile file, Pacer pacer) throws IOException {
        this.file = file;
        this.pacer = pacer;
        channel = file.openChannel();
        MemorySegment memory = arena.allocate(
                Math.min(file.getByteCount(), DirectFiles.BACKGROUND_REQUEST_BYTES), DirectFiles.BLOCK_BYTES);
        buffer = memory.asByteBuffer().limit(0);
    }

    PageFile getFile() {
        return file;
    }

    /** Returns a page, which is valid until the next call. Reads ahead up to {@code endPageIndex}. */
    byte[] readPage(long pageIndex, long endPageIndex) throws IOException {
        if (pageIndex >= file.pageCount()) {
            throw file.reportDamage(pageIndex, "is missing");
        }
        if (pageIndex < firstBufferedIndex || pageIndex >= firstBufferedIndex + buffer.limit() / PageFile.PAGE_BYTES) {
            long pageCount = Math.min(endPageIndex, file.pageCount()) - pageIndex;
            int byteCount = Math.clamp(pageCount, 1, REQUEST_PAGE_COUNT) * PageFile.PAGE_BYTES;
            pacer.acquireBytes(byteCount);
            file.readPages(channel, pageIndex, buffer.clear().limit(byteCount));
            firstBufferedIndex = pageIndex;
        }
        file.takePage(buffer.position((int) (pageIndex - firstBufferedIndex) * PageFile.PAGE_BYTES), pageIndex, page);
        return page;
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            channel.close();
        }
    }
}
