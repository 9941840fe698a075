package com.nivaro.velocity.protocol.codec;

/**
 * Converts between a value of at most 56 bits and its LEB128 bytes in one little-endian word, with no branch per byte.
 * It uses shifts, because {@code Long.compress} is slow on processors without that instruction and before compilation.
 */
public final class VarWords {
    static final int MAX_VALUE_BITS = 56;
    public static final long CONTINUATION_BITS = 0x8080808080808080L;

    private VarWords() {}

    /** Joins the low 7 bits of each byte. */
    public static long joinGroups(long word) {
        long pairs = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
        long quadruples = (pairs & 0x00003FFF00003FFFL) | (pairs & 0x3FFF00003FFF0000L) >>> 2;
        return (quadruples & 0x000000000FFFFFFFL) | (quadruples & 0x0FFFFFFF00000000L) >>> 4;
    }

    /** The inverse of {@link #joinGroups}. */
    static long splitGroups(long value) {
        long quadruples = (value & 0x000000000FFFFFFFL) | (value & 0x00FFFFFFF0000000L) << 4;
        long pairs = (quadruples & 0x00003FFF00003FFFL) | (quadruples & 0x0FFFC0000FFFC000L) << 2;
        return (pairs & 0x007F007F007F007FL) | (pairs & 0x3F803F803F803F80L) << 1;
    }
}
