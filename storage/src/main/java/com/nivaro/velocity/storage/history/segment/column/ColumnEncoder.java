package com.nivaro.velocity.storage.history.segment.column;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The buffered values of one column, which it encodes for one group of rows after another. */
final class ColumnEncoder extends ValueList {
    final int id;

    private final ColumnType type;
    private final NumberEncoder numbers = new NumberEncoder();
    private final @Nullable StringEncoder strings;

    /** The range of the values in the group that was measured last. */
    private int start;

    private int end;

    ColumnEncoder(int id, ColumnType type) {
        this.id = id;
        this.type = type;
        strings = type == ColumnType.BYTES ? new StringEncoder() : null;
    }

    void beginGroups(byte[] data) {
        start = 0;
        if (strings != null) {
            strings.analyzeStrings(data, values, count);
        }
    }

    /** Chooses the encoding for the next group, and returns its size without the id, or 0 if the column is not in it. */
    int measureGroup(int firstRow, int rowCount) {
        end = countValuesBefore(firstRow + rowCount);
        if (end == start) {
            return 0;
        }
        int valueBytes =
                strings == null ? numbers.measureNumbers(values, start, end, type) : strings.measureStrings(start, end);
        return 1 + (end - start < rowCount ? Bits.countBytes(rowCount) : 0) + valueBytes;
    }

    boolean isInGroup() {
        return end > start;
    }

    void writeGroup(int firstRow, int rowCount, ByteWriter output) {
        boolean isSparse = end - start < rowCount;
        output.writeByte(
                (isSparse ? ColumnFlags.SPARSE : 0) | (strings == null ? numbers.getFlags() : ColumnFlags.BYTES));
        if (isSparse) {
            int offset = Bits.reserveBitmap(rowCount, output);
            for (int index = start; index < end; index++) {
                Bits.setBit(output.getArray(), offset, getRow(index) - firstRow);
            }
        }
        if (strings == null) {
            numbers.writeNumbers(values, start, end, output);
        } else {
            strings.writeStrings(values, start, end, output);
        }
        start = end;
    }
}
