package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Reads a file past the page cache, whose read-ahead of megabytes per request would delay log writes ({@code
 * journal/design/background-io.md}). Not thread-safe.
 */
public final class DirectInputStream extends InputStream {
    private final FileChannel channel;
    private final long fileBytes;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer;
    private long fileOffset;

    public DirectInputStream(Path path) throws IOException {
        channel = DirectFiles.openDirect(path, StandardOpenOption.READ);
        fileBytes = channel.size();
        buffer = arena.allocate(DirectFiles.BACKGROUND_REQUEST_BYTES, DirectFiles.BLOCK_BYTES)
                .asByteBuffer()
                .limit(0);
    }

    /** Returns the size of the file when it was opened. */
    public long getFileBytes() {
        return fileBytes;
    }

    @Override
    public int read() throws IOException {
        return tryFillBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length > 0 && !tryFillBuffer()) {
            return -1;
        }
        int copiedBytes = Math.min(length, buffer.remaining());
        buffer.get(target, offset, copiedBytes);
        return copiedBytes;
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            channel.close();
        }
    }

    /** Makes no read at the end of the file, because that offset is not aligned. */
    private boolean tryFillBuffer() throws IOException {
        if (!buffer.hasRemaining() && fileOffset < fileBytes) {
            channel.read(buffer.clear(), fileOffset);
            fileOffset += buffer.flip().remaining();
        }
        return buffer.hasRemaining();
    }
}
