package com.nivaro.velocity.processor.window.record;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.Descriptor;

/**
 * The rows of one section of a record, by rising time. A row has up to 8 signed cells, and the first is its time in the
 * section's unit. Each cell is as wide as its largest value in this section of this record, so all rows have one size.
 *
 * <pre>
 * u16 section id | u16 row count | base time | 4 bits per cell: its width, 0 to 8 bytes | rows, with times less the base
 * </pre>
 *
 * A section without rows is spilled, and its base is then the time of its latest entry. Values are accessed through the
 * word that ends with them, which is always inside the record.
 *
 * <p>This class changes no width and moves no row; {@link Rows} does that. Its methods are small, so the fields of an instance
 * that stays within one method are in registers. Passing it to a larger method would allocate it.
 */
sealed class RowView permits Rows {
    static final int MAX_CELL_COUNT = Long.BYTES;
    static final int TIME_CELL = 0;
    static final int MAX_SECTION_ID = Character.MAX_VALUE;
    static final int FIXED_HEADER_BYTES = Integer.BYTES;

    private static final int ROW_COUNT_OFFSET = Character.BYTES;
    private static final long ONE_PER_BYTE = 0x0101_0101_0101_0101L;

    /** Rows are removed once this fraction has expired, because that encodes the others again. */
    private static final int EXPIRED_ROW_DIVISOR = 8;

    int headerBytes;
    int rowCount;
    int rowBytes;
    long baseTime;
    long firstRow;

    /** One byte per cell. */
    long widths;

    /** One byte per cell: the offset of its end in a row. */
    private long cellEnds;

    RowView() {}

    RowView(Section section, long address) {
        loadHeader(section, address);
    }

    static int computeBaseBytes(long unitMillis) {
        return computeWidth(Descriptor.MAX_TIME / unitMillis);
    }

    static int computeHeaderBytes(int baseBytes, int cellCount) {
        return FIXED_HEADER_BYTES + baseBytes + (cellCount + 1) / 2;
    }

    static int getSectionId(long address) {
        return RawMemory.getChar(address);
    }

    static boolean isSpilled(long address) {
        return RawMemory.getChar(address + ROW_COUNT_OFFSET) == 0;
    }

    static int computeWidth(long value) {
        return value == 0 ? 0 : (Long.SIZE + Byte.SIZE - Long.numberOfLeadingZeros(value ^ value >> 63)) >>> 3;
    }

    static int getByte(long bytes, int index) {
        return (int) (bytes >>> (Byte.SIZE * index)) & 0xFF;
    }

    static void writeValue(long endAddress, int width, long value) {
        if (width != 0) {
            int shift = -Byte.SIZE * width;
            putLong(endAddress - Long.BYTES, (getLong(endAddress - Long.BYTES) & ~(-1L << shift)) | value << shift);
        }
    }

    final void loadHeader(Section section, long address) {
        headerBytes = section.headerBytes;
        firstRow = address + headerBytes;
        rowCount = RawMemory.getChar(address + ROW_COUNT_OFFSET);
        baseTime = getLong(address + FIXED_HEADER_BYTES - Long.BYTES + section.baseBytes) >> section.baseShift;
        long bits = getLong(firstRow - Long.BYTES) >>> section.widthShift;
        bits = (bits | bits << 16) & 0x0000_FFFF_0000_FFFFL;
        bits = (bits | bits << 8) & 0x00FF_00FF_00FF_00FFL;
        setWidths((bits | bits << 4) & 0x0F0F_0F0F_0F0F_0F0FL);
    }

    final void setWidths(long cellWidths) {
        widths = cellWidths;
        cellEnds = cellWidths * ONE_PER_BYTE;
        rowBytes = (int) (cellEnds >>> (Long.SIZE - Byte.SIZE));
    }

    /** Requires a section that the record has. */
    final int computeLength() {
        return headerBytes + rowCount * rowBytes;
    }

    final int getRowCount() {
        return rowCount;
    }

    /** Returns whether no width exceeds 8 bytes. */
    final boolean hasValidWidths() {
        return ((widths + 7 * ONE_PER_BYTE) & 16 * ONE_PER_BYTE) == 0;
    }

    /** Returns whether any cell needs 8 bytes. */
    final boolean hasFullCell() {
        return (widths & Long.BYTES * ONE_PER_BYTE) != 0;
    }

    final long getTime(int row) {
        int width = getByte(widths, TIME_CELL);
        return baseTime + readValue(getRowAddress(row) + width, width);
    }

    /** Requires a section that the record has. */
    final long getLatestTime() {
        return rowCount == 0 ? baseTime : getTime(rowCount - 1);
    }

    /** Returns whether enough rows have expired at {@code cutoffTime} to remove them. Requires a section that the record has. */
    final boolean isExpiryDue(long cutoffTime) {
        return (rowCount == 0 ? baseTime : getTime(rowCount / EXPIRED_ROW_DIVISOR)) <= cutoffTime;
    }

    final long getCell(int row, int cell) {
        return readValue(getCellEnd(row, cell), getByte(widths, cell));
    }

    /** Returns a cell of {@code row} less that of {@code earlierRow}, which is -1 to subtract nothing. */
    final long subtractCells(int row, int earlierRow, int cell) {
        int width = getByte(widths, cell);
        if (width == 0) {
            return 0;
        }
        long value = readWideValue(getCellEnd(row, cell), width);
        return earlierRow < 0 ? value : value - readWideValue(getCellEnd(earlierRow, cell), width);
    }

    /** Returns the first row whose time exceeds {@code time}, or the row count. */
    final int findRowAfter(long time) {
        return findRowAfter(firstRow, rowCount, rowBytes, (int) widths, time - baseTime);
    }

    /** Like {@link #findRowAfter}, for rows with different times. It needs few steps if most buckets have a row. */
    final int findUniqueRowAfter(long time) {
        return findUniqueRowAfter(firstRow, rowCount, rowBytes, (int) widths, time - baseTime);
    }

    /** Returns the last row before {@code endRow} that has {@code value} in a cell, or -1. */
    final int findRowBefore(int endRow, int cell, long value) {
        int width = getByte(widths, cell);
        if (width == 0) {
            return value == 0 ? endRow - 1 : -1;
        }
        int row = endRow - 1;
        for (long end = getCellEnd(row, cell); row >= 0 && readWideValue(end, width) != value; end -= rowBytes) {
            row--;
        }
        return row;
    }

    /** Returns whether a row can have {@code time} without a wider cell. */
    final boolean fitsTime(long time) {
        return fitsCell(TIME_CELL, time - baseTime);
    }

    final boolean fitsCell(int cell, long value) {
        return computeWidth(value) <= getByte(widths, cell);
    }

    /** Sets a cell other than the time, or returns false if it is too narrow. */
    final boolean trySetCell(int row, int cell, long value) {
        if (!fitsCell(cell, value)) {
            return false;
        }
        writeValue(getCellEnd(row, cell), getByte(widths, cell), value);
        return true;
    }

    /** Changes the time of every row by the same amount. */
    final void setBaseTime(Section section, long time) {
        baseTime = time;
        writeValue(firstRow - headerBytes + FIXED_HEADER_BYTES + section.baseBytes, section.baseBytes, time);
    }

    /**
     * Adds a value to each cell of a row but its time, up to the first that would need more bytes than it has, or 8.
     *
     * @param valueIndexes see {@link EventOperands#INDEX_BITS}
     * @return the value indexes of the cells that remain, or 0
     */
    final long addToFittingCells(int row, long[] values, long valueIndexes) {
        long wordAddress = getRowAddress(row) + getByte(widths, TIME_CELL) - Long.BYTES;
        long remainingWidths = widths;
        for (long remaining = valueIndexes; remaining != 0; remaining >>>= EventOperands.INDEX_BITS) {
            remainingWidths >>>= Byte.SIZE;
            int width = getByte(remainingWidths, 0);
            wordAddress += width;
            long difference = values[(int) remaining & EventOperands.INDEX_MASK];
            if (difference != 0) {
                int shift = -Byte.SIZE * width;
                long word = getLong(wordAddress);
                long sum = (word >> shift) + difference;
                if ((width & (Long.BYTES - 1)) == 0 || sum << shift >> shift != sum) {
                    return remaining
                            << (Long.numberOfLeadingZeros(remaining) - Long.numberOfLeadingZeros(valueIndexes));
                }
                putLong(wordAddress, word + (difference << shift));
            }
        }
        return 0;
    }

    /** Appends a copy of the last row with a later {@code time} that {@linkplain #fitsTime fits}. The section has grown by a row, and is now at {@code address}. */
    final void repeatLastRow(long address, long time) {
        firstRow = address + headerBytes;
        long target = getRowAddress(rowCount);
        if (rowBytes <= Long.BYTES) {
            writeValue(target + rowBytes, rowBytes, readWideValue(target, rowBytes));
        } else {
            RawMemory.copyBytes(target - rowBytes, target, rowBytes);
        }
        writeValue(target + getByte(widths, TIME_CELL), getByte(widths, TIME_CELL), time - baseTime);
        RawMemory.putChar(address + ROW_COUNT_OFFSET, (char) ++rowCount);
    }

    final long getRowAddress(int row) {
        return firstRow + (long) row * rowBytes;
    }

    final long getCellEnd(int row, int cell) {
        return getRowAddress(row) + getByte(cellEnds, cell);
    }

    private static long readValue(long endAddress, int width) {
        return width == 0 ? 0 : readWideValue(endAddress, width);
    }

    /** {@code width} is not 0. */
    private static long readWideValue(long endAddress, int width) {
        return getLong(endAddress - Long.BYTES) >> (-Byte.SIZE * width);
    }

    // The searches take no instance, because the compiler does not always inline them. Their times are less the base.

    private static int findRowAfter(long firstRow, int rowCount, int rowBytes, int firstWidths, long time) {
        int width = getByte(firstWidths, TIME_CELL);
        if (rowCount == 0 || readValue(firstRow + width, width) > time) {
            return 0;
        }
        return width == 0 ? rowCount : bisectRows(firstRow + width, rowBytes, width, time, 0, rowCount);
    }

    private static int findUniqueRowAfter(long firstRow, int rowCount, int rowBytes, int firstWidths, long time) {
        int width = getByte(firstWidths, TIME_CELL);
        long firstDistance = rowCount == 0 ? -1 : time - readValue(firstRow + width, width);
        if (firstDistance < 0) {
            return 0;
        }
        int lastRow = rowCount - 1;
        long lastDistance = readValue(firstRow + (long) lastRow * rowBytes + width, width) - time;
        if (lastDistance <= 0) {
            return rowCount;
        }
        int fromRow = (int) Math.max(0, lastRow - lastDistance);
        return bisectRows(firstRow + width, rowBytes, width, time, fromRow, (int) Math.min(lastRow, firstDistance + 1));
    }

    /** The time of {@code fromRow} does not exceed {@code time}, and the result does not exceed {@code toRow}. */
    private static int bisectRows(long firstTimeEnd, int rowBytes, int width, long time, int fromRow, int toRow) {
        int row = fromRow;
        for (int remaining = toRow - fromRow; remaining > 1; ) {
            int half = remaining >>> 1;
            // Without a branch, because the direction is unpredictable.
            row += half
                    & (int) ((readWideValue(firstTimeEnd + (long) (row + half) * rowBytes, width) - time - 1) >> 63);
            remaining -= half;
        }
        return row + 1;
    }
}
