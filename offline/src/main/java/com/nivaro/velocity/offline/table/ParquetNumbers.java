package com.nivaro.velocity.offline.table;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Writes an optional column of 64-bit integers or doubles as plain pages of version 1. The library's writer makes about ten
 * calls per value, which took a sixth of a scorer's replay ({@code journal/design/export-and-replay.md}).
 */
final class ParquetNumbers {
    static final int MAX_PAGE_ROW_COUNT = 16_384;

    private final int column;
    private final ParquetPages pages;
    private final ByteWriter values = new ByteWriter(8192);
    private final BitSet absentRows = new BitSet();

    ParquetNumbers(int column, ParquetPages pages) {
        this.column = column;
        this.pages = pages;
    }

    /** {@code rowIndex} counts from the start of the page. */
    void addValue(Row row, int rowIndex) {
        if (row.isPresent(column)) {
            values.writeLong(row.getNumber(column));
        } else {
            absentRows.set(rowIndex);
        }
    }

    /** Ends a page of {@code rowCount} rows, which is not 0. */
    void writePage(int rowCount) throws IOException {
        var page = new ByteWriter(values.getSize() + rowCount / Byte.SIZE + 32);
        int prefixOffset = page.beginLengthPrefix();
        // The definition levels are one run of the hybrid encoding: a repeated 1, or groups of 8 bits.
        if (absentRows.isEmpty()) {
            page.writeVarLong((long) rowCount << 1).writeByte(1);
        } else {
            int groupCount = Math.ceilDiv(rowCount, Byte.SIZE);
            absentRows.flip(0, rowCount);
            page.writeVarLong((long) groupCount << 1 | 1)
                    .writeBytes(Arrays.copyOf(absentRows.toByteArray(), groupCount));
        }
        page.endLengthPrefix(prefixOffset);
        pages.writePlainPage(page.writeBytes(values.getArray(), 0, values.getSize()), rowCount);
        values.clear();
        absentRows.clear();
    }
}
