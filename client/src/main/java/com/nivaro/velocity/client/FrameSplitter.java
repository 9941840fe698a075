package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.LittleEndian;
import com.nivaro.velocity.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Splits the bytes of one socket into length-prefixed frames, without allocating per frame. */
final class FrameSplitter {
    private static final int MAX_FRAME_BYTES = 64 * 1024 * 1024;

    private final ByteWriter buffer = new ByteWriter(4096);
    private final ByteReader frame = new ByteReader();
    private int offset;

    void addBytes(ByteBuf bytes) {
        if (offset > 0) {
            int remainingCount = buffer.getSize() - offset;
            System.arraycopy(buffer.getArray(), offset, buffer.getArray(), 0, remainingCount);
            buffer.truncate(remainingCount);
            offset = 0;
        }
        int length = bytes.readableBytes();
        int targetOffset = buffer.reserveBytes(length);
        bytes.readBytes(buffer.getArray(), targetOffset, length);
    }

    /** Returns the next complete frame, which is valid until the next call of either method. */
    @Nullable
    ByteReader pollFrame() {
        int availableCount = buffer.getSize() - offset - Integer.BYTES;
        if (availableCount < 0) {
            return null;
        }
        int length = LittleEndian.getInt(buffer.getArray(), offset);
        if (length < 1 || length > MAX_FRAME_BYTES) {
            throw new MalformedDataException("frame length=%d is outside 1 to %d".formatted(length, MAX_FRAME_BYTES));
        }
        if (length > availableCount) {
            return null;
        }
        offset += Integer.BYTES + length;
        return frame.wrap(buffer.getArray(), offset - length, length);
    }
}
