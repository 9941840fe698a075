package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.LittleEndian;
import com.nivaro.velocity.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into length-prefixed frames. It grows with the bytes received, not with announced lengths. */
final class FrameBuffer {
    private ByteWriter bytes = new ByteWriter();
    private final ByteReader frame = new ByteReader();
    private int readOffset;

    /** Appends the content of {@code input}, and releases it. */
    void addInput(ByteBuf input) {
        if (readOffset > 0) {
            int remaining = bytes.getSize() - readOffset;
            System.arraycopy(bytes.getArray(), readOffset, bytes.getArray(), 0, remaining);
            bytes.truncate(remaining);
            readOffset = 0;
        }
        int length = input.readableBytes();
        int offset = bytes.reserveBytes(length);
        input.readBytes(bytes.getArray(), offset, length).release();
    }

    /** Returns the next frame without its prefix, valid until the next call, or null if it is incomplete. */
    @Nullable
    ByteReader pollFrame(int maxFrameBytes) {
        int available = bytes.getSize() - readOffset - Integer.BYTES;
        if (available < 0) {
            return null;
        }
        int length = LittleEndian.getInt(bytes.getArray(), readOffset);
        if (length < 1 || length > maxFrameBytes) {
            throw new MalformedDataException("frame length=%d is outside 1 to %d".formatted(length, maxFrameBytes));
        }
        if (available < length) {
            return null;
        }
        readOffset += Integer.BYTES + length;
        return frame.wrap(bytes.getArray(), readOffset - length, length);
    }

    /** Returns whether the unread bytes start with the type and major version of a TLS handshake record. */
    boolean startsWithTlsHandshake() {
        byte[] array = bytes.getArray();
        return bytes.getSize() - readOffset >= 2 && array[readOffset] == 0x16 && array[readOffset + 1] == 0x03;
    }

    int getCapacityBytes() {
        return bytes.getArray().length;
    }

    /** Shrinks the buffer to the bytes that have not been polled, if that halves it. */
    void shrinkBuffer() {
        if (bytes.getSize() - readOffset > getCapacityBytes() / 2) {
            return;
        }
        byte[] remaining = takeRemainingBytes();
        bytes = new ByteWriter(remaining.length).writeBytes(remaining);
        frame.wrap(bytes.getArray());
        readOffset = 0;
    }

    byte[] takeRemainingBytes() {
        byte[] remaining = Arrays.copyOfRange(bytes.getArray(), readOffset, bytes.getSize());
        readOffset = bytes.getSize();
        return remaining;
    }
}
