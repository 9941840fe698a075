package com.nivaro.velocity.storage.history.segment.column;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.util.Arrays;

/**
 * Encodes byte strings as their common prefix, the lengths of their remainders, and the index of each remaining byte in
 * an alphabet. Hexadecimal text thus takes 4 bits per character, and alphanumeric text 6.
 */
final class StringEncoder {
    private static final int MAX_ALPHABET_SIZE = 128;

    private final NumberEncoder lengthEncoder = new NumberEncoder();
    private final byte[] codes = new byte[1 << Byte.SIZE];
    private final byte[] alphabet = new byte[1 << Byte.SIZE];
    private byte[] data = {};
    private long[] lengths = {};
    private int prefixOffset;
    private int prefixLength;
    private int alphabetSize;
    private int symbolCount;
    private boolean usesAlphabet;

    static int computeSymbolWidth(int alphabetSize) {
        return alphabetSize == 0 ? Byte.SIZE : Bits.computeWidth((alphabetSize - 1) | 1);
    }

    /** Finds the prefix and the alphabet of all buffered strings. */
    void analyzeStrings(byte[] newData, long[] references, int count) {
        data = newData;
        if (count == 0) {
            return;
        }
        prefixOffset = RowBuffer.getOffset(references[0]);
        prefixLength = RowBuffer.getLength(references[0]);
        for (int index = 1; index < count && prefixLength > 0; index++) {
            int offset = RowBuffer.getOffset(references[index]);
            int length = Math.min(prefixLength, RowBuffer.getLength(references[index]));
            int mismatch = Arrays.mismatch(data, prefixOffset, prefixOffset + length, data, offset, offset + length);
            prefixLength = mismatch < 0 ? length : mismatch;
        }
        if (lengths.length < count) {
            lengths = new long[references.length];
        }
        Arrays.fill(codes, (byte) 0);
        for (int index = 0; index < count; index++) {
            int offset = RowBuffer.getOffset(references[index]);
            int length = RowBuffer.getLength(references[index]);
            lengths[index] = (long) length - prefixLength;
            for (int position = offset + prefixLength; position < offset + length; position++) {
                codes[data[position] & 0xFF] = 1;
            }
        }
        alphabetSize = 0;
        for (int symbol = 0; symbol < codes.length; symbol++) {
            if (codes[symbol] != 0) {
                codes[symbol] = (byte) alphabetSize;
                alphabet[alphabetSize++] = (byte) symbol;
            }
        }
    }

    int measureStrings(int start, int end) {
        symbolCount = 0;
        for (int index = start; index < end; index++) {
            symbolCount += (int) lengths[index];
        }
        int codedBytes = alphabetSize + Bits.countBytes((long) symbolCount * computeSymbolWidth(alphabetSize));
        usesAlphabet = alphabetSize <= MAX_ALPHABET_SIZE && codedBytes < symbolCount;
        return lengthEncoder.measureNumbers(lengths, start, end, ColumnType.NUMBER)
                + Bits.countVarLongBytes(prefixLength)
                + prefixLength
                + 1
                + (usesAlphabet ? codedBytes : symbolCount);
    }

    void writeStrings(long[] references, int start, int end, ByteWriter output) {
        lengthEncoder.writeNumbers(lengths, start, end, output);
        output.writeVarLong(prefixLength).writeBytes(data, prefixOffset, prefixLength);
        if (usesAlphabet) {
            writeCodes(references, start, end, output.writeByte(alphabetSize).writeBytes(alphabet, 0, alphabetSize));
            return;
        }
        output.writeByte(0);
        for (int index = start; index < end; index++) {
            output.writeBytes(data, RowBuffer.getOffset(references[index]) + prefixLength, (int) lengths[index]);
        }
    }

    private void writeCodes(long[] references, int start, int end, ByteWriter output) {
        int width = computeSymbolWidth(alphabetSize);
        int target = output.reserveBytes(Bits.countBytes((long) symbolCount * width) + Long.BYTES);
        byte[] array = output.getArray();
        long word = 0;
        int usedBits = 0;
        for (int index = start; index < end; index++) {
            int offset = RowBuffer.getOffset(references[index]) + prefixLength;
            for (int endOffset = offset + (int) lengths[index]; offset < endOffset; offset++) {
                word |= (long) codes[data[offset] & 0xFF] << usedBits;
                usedBits += width;
                if (usedBits >= Integer.SIZE) {
                    LittleEndian.putInt(array, target, (int) word);
                    target += Integer.BYTES;
                    word >>>= Integer.SIZE;
                    usedBits -= Integer.SIZE;
                }
            }
        }
        LittleEndian.putInt(array, target, (int) word);
        output.truncate(output.getSize() - Long.BYTES);
    }
}
