package com.nivaro.velocity.storage.history.segment.column;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;

/** Reads single values of an encoded column. Invalid content causes a {@link MalformedDataException}. Immutable. */
public final class ColumnReader {
    static final ColumnReader ABSENT = new ColumnReader(
            new ByteReader(Arrays.copyOf(new byte[] {ColumnFlags.SPARSE}, RowBuffer.MAX_ROW_COUNT)),
            RowBuffer.MAX_ROW_COUNT);

    private final byte[] array;
    private final int flags;
    private final int presenceOffset;
    private final int valueCount;
    private final int runsOffset;
    private final int width;
    private final long base;
    private final int fieldsOffset;

    /** The index of each string's first symbol, followed by the number of symbols. */
    private int[] symbolIndexes = {};

    private int prefixOffset;
    private int prefixLength;
    private int alphabetOffset;
    private int alphabetSize;
    private int symbolsOffset;

    ColumnReader(ByteReader input, int rowCount) {
        array = input.getArray();
        flags = input.readByte();
        presenceOffset = input.skipBytes(hasFlag(ColumnFlags.SPARSE) ? Bits.countBytes(rowCount) : 0);
        valueCount = getValueIndex(rowCount);
        runsOffset = input.skipBytes(hasFlag(ColumnFlags.RUNS) ? Bits.countBytes(valueCount) : 0);
        width = input.readByte();
        base = input.readSignedVarLong();
        if ((flags & ~ColumnFlags.ALL) != 0
                || width > Long.SIZE
                || (hasFlag(ColumnFlags.RUNS) && !Bits.isSet(array, runsOffset, 0))) {
            throw new MalformedDataException("invalid column with flags=%s and width=%s".formatted(flags, width));
        }
        int storedCount = hasFlag(ColumnFlags.RUNS) ? Bits.countSetBits(array, runsOffset, valueCount) : valueCount;
        fieldsOffset = input.skipBytes(Bits.countBytes((long) storedCount * width));
        if (hasFlag(ColumnFlags.BYTES)) {
            readStringLayout(input);
        }
    }

    public boolean isAbsent() {
        return valueCount == 0;
    }

    /** Returns a type whose encodings include that of this column. */
    public ColumnType getType() {
        if (hasFlag(ColumnFlags.BYTES)) {
            return ColumnType.BYTES;
        }
        return hasFlag(ColumnFlags.SEQUENCE) ? ColumnType.COUNTER : ColumnType.REPEATING_NUMBER;
    }

    public boolean hasValue(int row) {
        return !hasFlag(ColumnFlags.SPARSE) || (valueCount > 0 && Bits.isSet(array, presenceOffset, row));
    }

    public long getNumber(int row) {
        if (flags == 0) {
            return base + Bits.getField(array, fieldsOffset, (long) row * width, width);
        }
        requireValue(row, false);
        return decodeNumber(getValueIndex(row));
    }

    /** Stores the number of each row that has one, and leaves the other elements of {@code target} unchanged. */
    public void readNumbers(int rowCount, long[] target) {
        if (hasFlag(ColumnFlags.BYTES)) {
            throw new MalformedDataException("a column with flags=%s has no numbers".formatted(flags));
        }
        if (flags == 0) {
            for (int row = 0; row < rowCount; row++) {
                target[row] = base + Bits.getField(array, fieldsOffset, (long) row * width, width);
            }
            return;
        }
        int storedIndex = -1;
        for (int row = 0, index = 0; index < valueCount; row++) {
            if (hasValue(row)) {
                storedIndex += !hasFlag(ColumnFlags.RUNS) || Bits.isSet(array, runsOffset, index) ? 1 : 0;
                target[row] = decodeNumber(index++, storedIndex);
            }
        }
    }

    public void readPresence(int rowCount, boolean[] target) {
        for (int row = 0; row < rowCount; row++) {
            target[row] = hasValue(row);
        }
    }

    public int getValueCount() {
        return valueCount;
    }

    public void copyBytes(int row, ByteWriter output) {
        requireValue(row, true);
        int index = getValueIndex(row);
        int firstSymbol = symbolIndexes[index];
        int length = symbolIndexes[index + 1] - firstSymbol;
        output.writeBytes(array, prefixOffset, prefixLength);
        int target = output.reserveBytes(length);
        for (int position = 0; position < length; position++) {
            output.getArray()[target + position] = decodeSymbol(firstSymbol + position);
        }
    }

    /** Returns whether {@code row} has a string that equals the range. It stops at the first difference. */
    public boolean matchesBytes(int row, byte[] expected, int offset, int length) {
        if (!hasValue(row) || getLength(row) != length) {
            return false;
        }
        int firstSymbol = symbolIndexes[getValueIndex(row)];
        for (int position = length - 1; position >= prefixLength; position--) {
            if (decodeSymbol(firstSymbol + position - prefixLength) != expected[offset + position]) {
                return false;
            }
        }
        return Arrays.equals(array, prefixOffset, prefixOffset + prefixLength, expected, offset, offset + prefixLength);
    }

    public int getLength(int row) {
        requireValue(row, true);
        int index = getValueIndex(row);
        return prefixLength + symbolIndexes[index + 1] - symbolIndexes[index];
    }

    private byte decodeSymbol(int symbolIndex) {
        if (alphabetSize == 0) {
            return array[symbolsOffset + symbolIndex];
        }
        int symbolWidth = StringEncoder.computeSymbolWidth(alphabetSize);
        int code = (int) Bits.getField(array, symbolsOffset, (long) symbolIndex * symbolWidth, symbolWidth);
        if (code >= alphabetSize) {
            throw new MalformedDataException("code=%s is not below alphabetSize=%s".formatted(code, alphabetSize));
        }
        return array[alphabetOffset + code];
    }

    private void readStringLayout(ByteReader input) {
        symbolIndexes = new int[valueCount + 1];
        long maxSymbolCount = Math.min(Integer.MAX_VALUE, (long) input.getRemaining() * Byte.SIZE);
        for (int index = 0; index < valueCount; index++) {
            long length = decodeNumber(index);
            if (length < 0 || length > maxSymbolCount - symbolIndexes[index]) {
                throw new MalformedDataException("a string of length=%s exceeds its block".formatted(length));
            }
            symbolIndexes[index + 1] = symbolIndexes[index] + (int) length;
        }
        prefixLength = input.readVarInt();
        prefixOffset = input.skipBytes(prefixLength);
        alphabetSize = input.readByte();
        alphabetOffset = input.skipBytes(alphabetSize);
        symbolsOffset = input.skipBytes(
                Bits.countBytes((long) symbolIndexes[valueCount] * StringEncoder.computeSymbolWidth(alphabetSize)));
    }

    private long decodeNumber(int index) {
        return decodeNumber(
                index, hasFlag(ColumnFlags.RUNS) ? Bits.countSetBits(array, runsOffset, index + 1) - 1 : index);
    }

    private long decodeNumber(int index, int storedIndex) {
        long number = base + Bits.getField(array, fieldsOffset, (long) storedIndex * width, width);
        return hasFlag(ColumnFlags.SEQUENCE) ? number + index : number;
    }

    private int getValueIndex(int row) {
        return hasFlag(ColumnFlags.SPARSE) ? Bits.countSetBits(array, presenceOffset, row) : row;
    }

    private boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    private void requireValue(int row, boolean isString) {
        if (!hasValue(row) || hasFlag(ColumnFlags.BYTES) != isString) {
            throw new MalformedDataException(
                    "row=%s has no %s in a column with flags=%s".formatted(row, isString ? "string" : "number", flags));
        }
    }
}
