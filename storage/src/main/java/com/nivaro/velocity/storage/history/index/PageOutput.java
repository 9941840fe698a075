package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.FileShrinker;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes consecutive pages in paced requests. Two outputs may write different parts of one file. Not thread-safe. */
final class PageOutput implements Closeable {
    private final long salt;
    private final Pacer pacer;
    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer;
    private long nextPageIndex;

    /** Creates the file unless it exists. */
    PageOutput(Path path, long salt, long firstPageIndex, Pacer pacer) throws IOException {
        this.salt = salt;
        this.pacer = pacer;
        nextPageIndex = firstPageIndex;
        channel = DirectFiles.openDirect(PrivateFiles.createFileIfAbsent(path), StandardOpenOption.WRITE);
        buffer = arena.allocate(DirectFiles.BACKGROUND_REQUEST_BYTES, DirectFiles.BLOCK_BYTES)
                .asByteBuffer();
    }

    /** Appends the content of {@code page}, a result of {@link PageFile#createPage}. */
    void writePage(byte[] page) throws IOException {
        LittleEndian.putInt(page, PageFile.CONTENT_BYTES, PageFile.computeChecksum(page, salt, nextPageIndex++));
        if (!buffer.put(page, 0, PageFile.PAGE_BYTES).hasRemaining()) {
            flushPages();
        }
    }

    void flushPages() throws IOException {
        int byteCount = buffer.flip().remaining();
        pacer.acquireBytes(byteCount);
        DirectFiles.writeFully(channel, buffer, nextPageIndex * PageFile.PAGE_BYTES - byteCount);
        buffer.clear();
    }

    /** Ends the file after the last page of this output. Also syncs what other outputs have flushed to the file. */
    void syncFile() throws IOException {
        flushPages();
        FileShrinker.truncateFile(channel, nextPageIndex * PageFile.PAGE_BYTES);
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            channel.close();
        }
    }
}
