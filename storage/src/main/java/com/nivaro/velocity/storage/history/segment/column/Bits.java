package com.nivaro.velocity.storage.history.segment.column;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.util.Arrays;

/** Little-endian bit fields and bitmaps in arrays that have 16 spare bytes after their content. */
final class Bits {
    private Bits() {}

    /** Returns the number of bits of an unsigned value. */
    static int computeWidth(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    static int countBytes(long bitCount) {
        return Math.toIntExact((bitCount + 7) >>> 3);
    }

    static long getField(byte[] array, int offset, long bitIndex, int width) {
        if (width == 0) {
            return 0;
        }
        int byteIndex = offset + (int) (bitIndex >>> 3);
        int shift = (int) bitIndex & 7;
        long word = LittleEndian.getLong(array, byteIndex) >>> shift;
        if (shift + width > Long.SIZE) {
            word |= (long) array[byteIndex + Long.BYTES] << -shift;
        }
        return word & (-1L >>> -width);
    }

    static boolean isSet(byte[] array, int offset, int bitIndex) {
        return (array[offset + (bitIndex >>> 3)] >> (bitIndex & 7) & 1) != 0;
    }

    /** Returns the number of set bits before {@code endIndex}. */
    static int countSetBits(byte[] array, int offset, int endIndex) {
        int count = 0;
        for (int index = 0; index < endIndex; index += Long.SIZE) {
            count += Long.bitCount(getField(array, offset, index, Math.min(Long.SIZE, endIndex - index)));
        }
        return count;
    }

    /** Appends a bitmap in which no bit is set, and returns its offset. */
    static int reserveBitmap(int bitCount, ByteWriter output) {
        int offset = output.reserveBytes(countBytes(bitCount));
        Arrays.fill(output.getArray(), offset, output.getSize(), (byte) 0);
        return offset;
    }

    static void setBit(byte[] array, int offset, int bitIndex) {
        array[offset + (bitIndex >>> 3)] |= (byte) (1 << (bitIndex & 7));
    }

    /** Appends each value from {@code start} to {@code end}, less {@code base}, in {@code width} bits. */
    static void writeFields(long[] values, int start, int end, long base, int width, ByteWriter output) {
        if (width == 0) {
            return;
        }
        int offset = output.reserveBytes(countBytes((long) (end - start) * width) + Long.BYTES);
        byte[] array = output.getArray();
        long word = 0;
        int usedBits = 0;
        for (int index = start; index < end; index++) {
            long value = values[index] - base;
            word |= value << usedBits;
            usedBits += width;
            if (usedBits >= Long.SIZE) {
                LittleEndian.putLong(array, offset, word);
                offset += Long.BYTES;
                usedBits -= Long.SIZE;
                // Two shifts, because one by 64 bits would have no effect.
                word = value >>> 1 >>> (width - usedBits - 1);
            }
        }
        LittleEndian.putLong(array, offset, word);
        output.truncate(output.getSize() - Long.BYTES);
    }

    static int countVarLongBytes(long value) {
        return (computeWidth(value | 1) + 6) / 7;
    }
}
