package com.nivaro.velocity.protocol.codec;

/**
 * Converts between a value of at most 56 bits and its LEB128 bytes in one little-endian word, with no branch per byte.
 * It uses shifts, because {@code Long.compress} is slow on processors without that instruction and before compilation.
 */
public final class VarWords {
    static final int MAX_VALUE_BITS = 56;
    public static final long CONTINUATION_BITS = 0x8080808080808080L;

    public static final int MAX_BYTES = 10;

    private VarWords() {}

    /** Returns the size of the integer that starts {@code word}, or 9 if it does not end there. */
    public static int getLength(long word) {
        return (Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) >>> 3) + 1;
    }

    /** Returns the zigzag integer that starts {@code word}, and ends in it. It may be padded. */
    public static long decodeSigned(long word) {
        long endBits = ~word & CONTINUATION_BITS;
        long zigzag = joinGroups(word & (endBits ^ (endBits - 1)));
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Stores an unsigned integer and returns its end. It may change all {@link #MAX_BYTES} from {@code offset}. */
    public static int putVarLong(byte[] array, int offset, long value) {
        if ((value & ~0x7FL) == 0) {
            array[offset] = (byte) value;
            return offset + 1;
        }
        return putWord(array, offset, value);
    }

    /** Like {@link #putVarLong}, in zigzag form and without a branch on whether the value is small. */
    public static int putSignedVarLong(byte[] array, int offset, long value) {
        return putWord(array, offset, (value << 1) ^ (value >> 63));
    }

    private static int putWord(byte[] array, int offset, long value) {
        long groups = splitGroups(value);
        long remainder = value >>> MAX_VALUE_BITS;
        if (remainder != 0) {
            LittleEndian.putLong(array, offset, groups | CONTINUATION_BITS);
            array[offset + Long.BYTES] = (byte) remainder;
            array[offset + Long.BYTES + 1] = 1;
            return offset + (value < 0 ? MAX_BYTES : MAX_BYTES - 1);
        }
        int lastByteBit = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) & -Byte.SIZE;
        LittleEndian.putLong(array, offset, groups | (CONTINUATION_BITS & ((1L << lastByteBit) - 1)));
        return offset + (lastByteBit >>> 3) + 1;
    }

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
