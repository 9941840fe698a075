package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** Serves reads at any offset from block-aligned reads of a file. Not thread-safe. */
final class FileWindow {
    private ByteBuffer buffer = DirectFiles.allocateAligned(DirectFiles.BLOCK_BYTES);
    private @Nullable FileChannel bufferedChannel;
    private long startOffset;

    /** Returns a view that is valid until the next call. A miss reads at least {@code readAheadBytes}. */
    ByteBuffer readRange(FileChannel channel, long offset, int length, int readAheadBytes) throws IOException {
        if (!channel.equals(bufferedChannel) || offset < startOffset || offset + length > getEndOffset()) {
            fillBuffer(channel, offset, Math.max(length, readAheadBytes));
            if (offset + length > getEndOffset()) {
                throw new EOFException("offset=%s plus length=%s exceeds the file size".formatted(offset, length));
            }
        }
        return buffer.slice((int) (offset - startOffset), length).order(ByteOrder.LITTLE_ENDIAN);
    }

    private long getEndOffset() {
        return startOffset + buffer.position();
    }

    private void fillBuffer(FileChannel channel, long offset, int length) throws IOException {
        bufferedChannel = channel;
        startOffset = offset & -DirectFiles.BLOCK_BYTES;
        int alignedLength = DirectFiles.roundUpToBlock((int) (offset - startOffset) + length);
        if (alignedLength > buffer.capacity()) {
            buffer = DirectFiles.allocateAligned(Math.max(alignedLength, buffer.capacity() * 2));
        }
        buffer.clear().limit(alignedLength);
        int readBytes;
        do {
            readBytes = channel.read(buffer, getEndOffset());
        } while (readBytes > 0 && readBytes % DirectFiles.BLOCK_BYTES == 0 && buffer.hasRemaining());
    }
}
