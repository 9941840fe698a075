package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Writes a {@code var} length in front of content whose size is not known in advance. */
public final class SizePrefix {
    private static final int BITS_PER_BYTE = 7;

    private SizePrefix() {}

    /** Reserves one byte, which suffices on the data path, and returns the offset to pass to {@link #endContent}. */
    public static int beginContent(ByteWriter writer) {
        return writer.reserveBytes(1);
    }

    public static void endContent(ByteWriter writer, int prefixOffset) {
        int length = writer.getSize() - prefixOffset - 1;
        if (length < 1 << BITS_PER_BYTE) {
            writer.getArray()[prefixOffset] = (byte) length;
            return;
        }
        int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length)) / BITS_PER_BYTE;
        writer.reserveBytes(extraBytes);
        System.arraycopy(writer.getArray(), prefixOffset + 1, writer.getArray(), prefixOffset + 1 + extraBytes, length);
        for (int index = 0; index <= extraBytes; index++) {
            int bits = length >>> (index * BITS_PER_BYTE);
            writer.getArray()[prefixOffset + index] = (byte) (index < extraBytes ? bits | 0x80 : bits);
        }
    }
}
