package com.nivaro.velocity.processor.window.record;

import static com.nivaro.velocity.processor.memory.RawMemory.getChar;
import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putChar;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.Descriptor;

/**
 * The bytes of one section of a record: a header, and rows by rising time. A row has up to 8 signed cells, and the first is
 * its time in the section's unit. Each cell is as wide as its largest value in this section of this record, so all rows have one size.
 *
 * <pre>
 * u32 id and row count | base time | 4 bits per cell: its width, 0 to 8 bytes | rows, with times less the base
 * </pre>
 *
 * The first word is {@code | high bits of the id: 5 | row count: 11 | low bits of the id: 16 |}. The schema stores at least 2 bytes for
 * each section, so its 4 MiB cannot exhaust the ids.
 *
 * <p>A section without rows is spilled, and its base is then the time of its latest entry. Values are accessed through the
 * word that ends with them, which is always inside the record. The argument {@code widths} has one byte per cell.
 *
 * <p>Generated code calls these methods by name, so none is overloaded.
 */
final class RowFormat {
    static final int MAX_CELL_COUNT = Long.BYTES;
    static final int TIME_CELL = 0;
    static final int MAX_SECTION_ID = (1 << 21) - 1;
    static final int FIXED_HEADER_BYTES = Integer.BYTES;

    private static final int ROW_COUNT_OFFSET = Character.BYTES;
    private static final int ROW_COUNT_BITS = 11;
    private static final int ROW_COUNT_MASK = (1 << ROW_COUNT_BITS) - 1;
    private static final long ONE_PER_BYTE = 0x0101_0101_0101_0101L;

    private RowFormat() {}

    static int computeBaseBytes(long unitMillis) {
        return computeWidth(Descriptor.MAX_TIME / unitMillis);
    }

    static int computeHeaderBytes(int baseBytes, int cellCount) {
        return FIXED_HEADER_BYTES + baseBytes + countWidthBytes(cellCount);
    }

    static int computeWidth(long value) {
        return value == 0 ? 0 : (Long.SIZE + Byte.SIZE - Long.numberOfLeadingZeros(value ^ value >> 63)) >>> 3;
    }

    static int getSectionId(long address) {
        return getChar(address) | getChar(address + ROW_COUNT_OFFSET) >>> ROW_COUNT_BITS << Character.SIZE;
    }

    /** Returns whether a section with this id starts at {@code address}, in a record that ends at {@code end}. */
    static boolean hasSection(long address, long end, int id) {
        return address < end && (RawMemory.getInt(address) & ~(ROW_COUNT_MASK << Character.SIZE)) == encodeId(id);
    }

    static int readRowCount(long address) {
        return getChar(address + ROW_COUNT_OFFSET) & ROW_COUNT_MASK;
    }

    static void writeRowCount(long address, int rowCount) {
        putChar(address + ROW_COUNT_OFFSET, (char)
                ((getChar(address + ROW_COUNT_OFFSET) & ~ROW_COUNT_MASK) | rowCount));
    }

    static boolean isSpilled(long address) {
        return readRowCount(address) == 0;
    }

    static long readBaseTime(long address, int baseBytes) {
        return readWideValue(address + FIXED_HEADER_BYTES + baseBytes, baseBytes);
    }

    static void writeBaseTime(long address, int baseBytes, long time) {
        writeValue(address + FIXED_HEADER_BYTES + baseBytes, baseBytes, time);
    }

    static long readWidths(long address, int baseBytes, int cellCount) {
        long bits = getLong(address + computeHeaderBytes(baseBytes, cellCount) - Long.BYTES)
                >>> (-Byte.SIZE * countWidthBytes(cellCount));
        if (cellCount <= 2) {
            return (bits | bits << 4) & 0x0F0F;
        }
        if (cellCount <= 4) {
            bits = (bits | bits << 8) & 0x00FF_00FF;
            return (bits | bits << 4) & 0x0F0F_0F0F;
        }
        bits = (bits | bits << 16) & 0x0000_FFFF_0000_FFFFL;
        bits = (bits | bits << 8) & 0x00FF_00FF_00FF_00FFL;
        return (bits | bits << 4) & 0x0F0F_0F0F_0F0F_0F0FL;
    }

    static void writeHeader(long address, Section section, int rowCount, long baseTime, long widths) {
        RawMemory.putInt(address, encodeId(section.id) | rowCount << Character.SIZE);
        writeBaseTime(address, section.baseBytes, baseTime);
        long bits = (widths | widths >>> 4) & 0x00FF_00FF_00FF_00FFL;
        bits = (bits | bits >>> 8) & 0x0000_FFFF_0000_FFFFL;
        writeValue(address + section.headerBytes, countWidthBytes(section.cellCount), bits | bits >>> 16);
    }

    /** Returns the address after the section at {@code address}. */
    static long skipSection(long address, int baseBytes, int cellCount) {
        return getRowAddress(
                address,
                computeHeaderBytes(baseBytes, cellCount),
                readWidths(address, baseBytes, cellCount),
                readRowCount(address));
    }

    /** Returns whether no width exceeds 8 bytes. */
    static boolean areValid(long widths) {
        return ((widths + 7 * ONE_PER_BYTE) & 16 * ONE_PER_BYTE) == 0;
    }

    /** Returns whether any cell needs 8 bytes. */
    static boolean hasFullCell(long widths) {
        return (widths & Long.BYTES * ONE_PER_BYTE) != 0;
    }

    static int getWidth(long widths, int cell) {
        return (int) (widths >>> (Byte.SIZE * cell)) & 0xFF;
    }

    static int getRowBytes(long widths) {
        return (int) ((widths * ONE_PER_BYTE) >>> (Long.SIZE - Byte.SIZE));
    }

    static int getPreviousRow(int row) {
        return row - 1;
    }

    static long getRowAddress(long address, int headerBytes, long widths, int row) {
        return address + headerBytes + (long) row * getRowBytes(widths);
    }

    static long readCell(long rowAddress, long widths, int cell) {
        return readValue(getCellEnd(rowAddress, widths, cell), getWidth(widths, cell));
    }

    /** The value must {@linkplain #fitsCell fit}. */
    static void writeCell(long rowAddress, long widths, int cell, long value) {
        writeValue(getCellEnd(rowAddress, widths, cell), getWidth(widths, cell), value);
    }

    static boolean fitsCell(long widths, int cell, long value) {
        return computeWidth(value) <= getWidth(widths, cell);
    }

    /** Returns false without a change if the sum needs more bytes than the cell has, or that has 8. */
    static boolean tryAddToCell(long rowAddress, long widths, int cell, long difference) {
        int width = getWidth(widths, cell);
        if ((width & (Long.BYTES - 1)) == 0) {
            return difference == 0;
        }
        int shift = -Byte.SIZE * width;
        long wordAddress = getCellEnd(rowAddress, widths, cell) - Long.BYTES;
        long word = getLong(wordAddress);
        long sum = (word >> shift) + difference;
        if (sum << shift >> shift != sum) {
            return false;
        }
        putLong(wordAddress, word + (difference << shift));
        return true;
    }

    /** Copies the row before {@code rowAddress} to that address. */
    static void repeatRow(long rowAddress, long widths) {
        int rowBytes = getRowBytes(widths);
        for (int end = rowBytes; end > 0; end -= Long.BYTES) {
            int width = Math.min(end, Long.BYTES);
            writeValue(rowAddress + end, width, readWideValue(rowAddress - rowBytes + end, width));
        }
    }

    /** Returns the first row whose time exceeds {@code time}, or the row count. */
    static int findRowAfter(long firstRow, int rowCount, long widths, long baseTime, long time) {
        if (rowCount == 0 || baseTime + readCell(firstRow, widths, TIME_CELL) > time) {
            return 0;
        }
        return bisectRows(firstRow, widths, time - baseTime, 0, rowCount);
    }

    /** Like {@link #findRowAfter}, for rows with different times. It needs few steps if most buckets have a row. */
    static int findUniqueRowAfter(long firstRow, int rowCount, long widths, long baseTime, long time) {
        long firstDistance = rowCount == 0 ? -1 : time - baseTime - readCell(firstRow, widths, TIME_CELL);
        if (firstDistance < 0) {
            return 0;
        }
        int lastRow = rowCount - 1;
        long lastDistance = baseTime + readCell(getRowAddress(firstRow, 0, widths, lastRow), widths, TIME_CELL) - time;
        if (lastDistance <= 0) {
            return rowCount;
        }
        int fromRow = (int) Math.max(0, lastRow - lastDistance);
        return bisectRows(firstRow, widths, time - baseTime, fromRow, (int) Math.min(lastRow, firstDistance + 1));
    }

    /** Returns the last row that has these values in its two cells after the time, or -1. */
    static int findPair(long firstRow, int rowCount, long widths, long first, long second) {
        int width = getWidth(widths, 1);
        int rowBytes = getRowBytes(widths);
        int row = rowCount - 1;
        for (long end = getCellEnd(getRowAddress(firstRow, 0, widths, row), widths, 1);
                row >= 0;
                row--, end -= rowBytes) {
            if (readValue(end, width) == first && readValue(end + getWidth(widths, 2), getWidth(widths, 2)) == second) {
                break;
            }
        }
        return row;
    }

    private static int encodeId(int id) {
        return (id & Character.MAX_VALUE) | id >>> Character.SIZE << (Character.SIZE + ROW_COUNT_BITS);
    }

    private static int countWidthBytes(int cellCount) {
        return (cellCount + 1) >>> 1;
    }

    private static long getCellEnd(long rowAddress, long widths, int cell) {
        return rowAddress + getWidth(widths * ONE_PER_BYTE, cell);
    }

    private static long readValue(long endAddress, int width) {
        return width == 0 ? 0 : readWideValue(endAddress, width);
    }

    /** {@code width} is not 0. */
    private static long readWideValue(long endAddress, int width) {
        return getLong(endAddress - Long.BYTES) >> (-Byte.SIZE * width);
    }

    private static void writeValue(long endAddress, int width, long value) {
        if (width != 0) {
            int shift = -Byte.SIZE * width;
            putLong(endAddress - Long.BYTES, (getLong(endAddress - Long.BYTES) & ~(-1L << shift)) | value << shift);
        }
    }

    /** The time cell of {@code fromRow} does not exceed {@code limit}, and the result does not exceed {@code toRow}. */
    private static int bisectRows(long firstRow, long widths, long limit, int fromRow, int toRow) {
        int width = getWidth(widths, TIME_CELL);
        if (width == 0) {
            return toRow;
        }
        int rowBytes = getRowBytes(widths);
        int row = fromRow;
        for (int remaining = toRow - fromRow; remaining > 1; ) {
            int half = remaining >>> 1;
            long time = readWideValue(firstRow + width + (long) (row + half) * rowBytes, width);
            // Without a branch, because the direction is unpredictable.
            row += half & (int) ((time - limit - 1) >> 63);
            remaining -= half;
        }
        return row + 1;
    }
}
