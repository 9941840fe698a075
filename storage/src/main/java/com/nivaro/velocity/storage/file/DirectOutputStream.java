package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a file at a limited rate and past the page cache, whose growth would stall the whole node ({@code
 * journal/design/background-io.md}). The file is complete only after {@link #finishFile}. Not thread-safe.
 */
public final class DirectOutputStream extends OutputStream {
    private final Pacer pacer;
    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer;
    private long fileOffset;

    /** Writes the existing file {@code path} from {@code fileOffset}, a multiple of the block size. */
    public DirectOutputStream(Path path, long fileOffset, Pacer pacer) throws IOException {
        this.fileOffset = fileOffset;
        this.pacer = pacer;
        channel = DirectFiles.openDirect(path, StandardOpenOption.WRITE);
        buffer = arena.allocate(DirectFiles.BACKGROUND_REQUEST_BYTES, DirectFiles.BLOCK_BYTES)
                .asByteBuffer();
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        for (int endOffset = offset + length; offset < endOffset; ) {
            int copiedBytes = Math.min(endOffset - offset, buffer.remaining());
            buffer.put(source, offset, copiedBytes);
            offset += copiedBytes;
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
        }
    }

    /** Writes the rest of the content, removes all bytes after it, and syncs the file. */
    public void finishFile() throws IOException {
        writeBuffer();
        FileShrinker.truncateFile(channel, fileOffset);
    }

    /** Like {@link #finishFile} after whole blocks, but leaves the bytes after them if there are at most {@code maxSpareBytes}. */
    public void finishAppend(long maxSpareBytes) throws IOException {
        writeBuffer();
        long size = channel.size();
        FileShrinker.truncateFile(channel, size - fileOffset <= maxSpareBytes ? size : fileOffset);
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            channel.close();
        }
    }

    private void writeBuffer() throws IOException {
        int contentBytes = buffer.position();
        pacer.acquireBytes(contentBytes);
        DirectFiles.writeFully(channel, buffer.position(0).limit(DirectFiles.roundUpToBlock(contentBytes)), fileOffset);
        fileOffset += contentBytes;
        buffer.clear();
    }
}
