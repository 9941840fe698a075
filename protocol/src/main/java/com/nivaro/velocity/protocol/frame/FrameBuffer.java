package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.codec.VarWords;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into length-prefixed frames. It grows with the bytes received, not with announced lengths. */
public final class FrameBuffer {
    private ByteWriter bytes = new ByteWriter();
    private final ByteReader frame = new ByteReader();
    private int readOffset;

    /** Copies bytes out of a transport's buffer, as {@code ByteBuf::readBytes} does. */
    public interface InputReader<T> {
        void readBytes(T input, byte[] target, int offset, int length);
    }

    /** Appends the next {@code length} bytes of {@code input}, and invalidates the last frame. */
    public <T> void addInput(T input, int length, InputReader<T> reader) {
        if (readOffset > 0) {
            int remaining = bytes.getSize() - readOffset;
            System.arraycopy(bytes.getArray(), readOffset, bytes.getArray(), 0, remaining);
            bytes.truncate(remaining);
            readOffset = 0;
        }
        int offset = bytes.reserveBytes(length);
        reader.readBytes(input, bytes.getArray(), offset, length);
    }

    /** Returns the next frame without its prefix, valid until the next call, or null if it is incomplete. */
    public @Nullable ByteReader pollFrame(int maxFrameBytes) {
        int available = bytes.getSize() - readOffset - Integer.BYTES;
        if (available < 0) {
            return null;
        }
        int length = LittleEndian.getInt(bytes.getArray(), readOffset);
        if (length < 1 || length > maxFrameBytes) {
            throw new MalformedDataException("frame length=%s is outside 1 to %s".formatted(length, maxFrameBytes));
        }
        if (available < length) {
            return null;
        }
        readOffset += Integer.BYTES + length;
        return frame.wrap(bytes.getArray(), readOffset - length, length);
    }

    /**
     * Stores the request ids of the responses among the next {@code ids.length} complete frames, and returns their number.
     * The result is only a hint: it ends at a very short frame, and an id of over 56 bits is wrong. It invalidates the last frame.
     */
    public int peekResponseIds(long[] ids) {
        byte[] array = bytes.getArray();
        int count = 0;
        int offset = readOffset + Integer.BYTES;
        for (int index = 0; index < ids.length && offset < bytes.getSize(); index++) {
            int length = LittleEndian.getInt(array, offset - Integer.BYTES);
            if (length <= Long.BYTES || length > bytes.getSize() - offset) {
                break;
            }
            long word = LittleEndian.getLong(array, offset + 1);
            long endBits = ~word & VarWords.CONTINUATION_BITS;
            if (FrameType.RESPONSE.isTypeOf(frame.wrap(array, offset, length))) {
                ids[count++] = VarWords.joinGroups(word & (endBits ^ (endBits - 1)));
            }
            offset += length + Integer.BYTES;
        }
        return count;
    }

    /** Returns whether the unread bytes start with the type and major version of a TLS handshake record. */
    public boolean startsWithTlsHandshake() {
        byte[] array = bytes.getArray();
        return bytes.getSize() - readOffset >= 2 && array[readOffset] == 0x16 && array[readOffset + 1] == 0x03;
    }

    public int getCapacityBytes() {
        return bytes.getArray().length;
    }

    /** Shrinks the buffer to the bytes that have not been polled, if that halves it. */
    public void shrinkBuffer() {
        if (bytes.getSize() - readOffset > getCapacityBytes() / 2) {
            return;
        }
        byte[] remaining = takeRemainingBytes();
        bytes = new ByteWriter(remaining.length).writeBytes(remaining);
        frame.wrap(bytes.getArray());
        readOffset = 0;
    }

    public byte[] takeRemainingBytes() {
        byte[] remaining = Arrays.copyOfRange(bytes.getArray(), readOffset, bytes.getSize());
        readOffset = bytes.getSize();
        return remaining;
    }
}
