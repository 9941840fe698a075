package com.nivaro.velocity.processor.window.record;

import static com.nivaro.velocity.processor.memory.RawMemory.getInt;
import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putInt;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.Descriptor;

/**
 * The rows of one section of an {@link OpenRecord}, by rising time. A row has up to 8 signed cells, and the first is its
 * time in the section's unit. Each cell is as wide as its largest value in this section of this record, so all rows have one size.
 *
 * <pre>
 * u16 section id | u16 row count | base time | 4 bits per cell: its width, 0 to 8 bytes | rows, with times less the base
 * </pre>
 *
 * A section without rows is spilled, and its base is then the time of its latest entry. Values are accessed through the
 * word that ends with them, which is always inside the record.
 */
final class Rows {
    static final int MAX_CELL_COUNT = Long.BYTES;
    static final int TIME_CELL = 0;
    static final int MAX_SECTION_ID = Character.MAX_VALUE;
    static final int FIXED_HEADER_BYTES = Integer.BYTES;

    private static final long ONE_PER_BYTE = 0x0101_0101_0101_0101L;

    /** Rows are removed once this fraction has expired, because that encodes the others again. */
    private static final int EXPIRED_ROW_DIVISOR = 8;

    private final OpenRecord record;

    /** The dimensions of a section's header, which never change. */
    private int sectionId;

    private int cellCount;
    private int baseBytes;
    private int headerBytes;

    private int offset;

    /** 0 if the record lacks the section. */
    private int length;

    private int rowCount;
    private int rowBytes;
    private long baseTime;
    private long firstRow;

    /** One byte per cell. */
    private long widths;

    /** One byte per cell: the offset of its end in a row. */
    private long cellEnds;

    private long[] decodedCells = {};

    Rows(OpenRecord record) {
        this.record = record;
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

    /** Opens the section that starts at {@code sectionOffset} of the record. */
    void openSection(Section section, int sectionOffset) {
        selectSection(section, sectionOffset);
        long address = record.getAddress() + sectionOffset;
        firstRow = address + headerBytes;
        rowCount = getInt(address) >>> Character.SIZE;
        baseTime = readValue(address + FIXED_HEADER_BYTES + baseBytes, baseBytes);
        long bits = getLong(firstRow - Long.BYTES) >>> (-Byte.SIZE * getWidthBytes());
        bits = (bits | bits << 16) & 0x0000_FFFF_0000_FFFFL;
        bits = (bits | bits << 8) & 0x00FF_00FF_00FF_00FFL;
        setWidths((bits | bits << 4) & 0x0F0F_0F0F_0F0F_0F0FL);
        length = headerBytes + rowCount * rowBytes;
    }

    /** Opens a section that the record lacks, and that would start at {@code sectionOffset}. */
    void openAbsentSection(Section section, int sectionOffset) {
        selectSection(section, sectionOffset);
        length = 0;
        rowCount = 0;
        setWidths(0);
    }

    int getLength() {
        return length;
    }

    int getEndOffset() {
        return offset + length;
    }

    int getRowCount() {
        return rowCount;
    }

    boolean isSpilled() {
        return rowCount == 0 && length != 0;
    }

    /** Returns whether no width exceeds 8 bytes. */
    boolean hasValidWidths() {
        return ((widths + 7 * ONE_PER_BYTE) & 16 * ONE_PER_BYTE) == 0;
    }

    /** Returns whether any cell needs 8 bytes. */
    boolean hasFullCell() {
        return (widths & Long.BYTES * ONE_PER_BYTE) != 0;
    }

    /** Returns the length of the record after one more row, if every cell then needed 8 bytes. */
    int computeMaxRecordLength() {
        return record.getLength() - length + headerBytes + (rowCount + 1) * cellCount * Long.BYTES;
    }

    long getTime(int row) {
        int width = getByte(widths, TIME_CELL);
        return baseTime + readValue(firstRow + (long) row * rowBytes + width, width);
    }

    /** Requires a section that the record has. */
    long getLatestTime() {
        return rowCount == 0 ? baseTime : getTime(rowCount - 1);
    }

    long getCell(int row, int cell) {
        return readValue(getCellEnd(row, cell), getByte(widths, cell));
    }

    /** Returns the first row whose time exceeds {@code time}, or the row count. */
    int findRowAfter(long time) {
        return rowCount == 0 || getTime(0) > time ? 0 : findRowAfter(time, 0, rowCount);
    }

    /** Like {@link #findRowAfter}, for rows with different times. It needs few steps if most buckets have a row. */
    int findUniqueRowAfter(long time) {
        int lastRow = rowCount - 1;
        if (lastRow < 0) {
            return 0;
        }
        long firstDistance = time - getTime(0);
        if (firstDistance < 0) {
            return 0;
        }
        long lastDistance = getTime(lastRow) - time;
        return lastDistance <= 0
                ? rowCount
                : findRowAfter(
                        time, (int) Math.max(0, lastRow - lastDistance), (int) Math.min(lastRow, firstDistance + 1));
    }

    /** Returns the last row before {@code endRow} that has {@code value} in a cell, or -1. */
    int findRowBefore(int endRow, int cell, long value) {
        int width = getByte(widths, cell);
        int row = endRow - 1;
        for (long end = getCellEnd(row, cell); row >= 0 && readValue(end, width) != value; end -= rowBytes) {
            row--;
        }
        return row;
    }

    /**
     * Adds a value to each cell of a row but its time. Each sum fits 64 bits.
     *
     * @param valueIndexes see {@link EventOperands#INDEX_BITS}
     */
    void addToRow(int row, long[] values, long valueIndexes) {
        long address = firstRow + (long) row * rowBytes - Long.BYTES;
        long remainingWidths = widths;
        long remainingEnds = cellEnds;
        for (int cell = 1; valueIndexes != 0; cell++, valueIndexes >>>= EventOperands.INDEX_BITS) {
            remainingWidths >>>= Byte.SIZE;
            remainingEnds >>>= Byte.SIZE;
            long difference = values[(int) valueIndexes & EventOperands.INDEX_MASK];
            if (difference == 0) {
                continue;
            }
            int shift = -Byte.SIZE * ((int) remainingWidths & 0xFF);
            long wordAddress = address + (remainingEnds & 0xFF);
            long word = getLong(wordAddress);
            long sum = (word >> shift) + difference;
            if (shift != 0 && sum << shift >> shift == sum) {
                putLong(wordAddress, word + (difference << shift));
            } else {
                widenAndSetCell(row, cell, getCell(row, cell) + difference);
                address = firstRow + (long) row * rowBytes - Long.BYTES;
                remainingWidths = widths >>> (Byte.SIZE * cell);
                remainingEnds = cellEnds >>> (Byte.SIZE * cell);
            }
        }
    }

    /** Appends a copy of the last row with a later time, or returns false if there is none or the time needs a wider cell. */
    boolean tryRepeatLastRow(long time) {
        int timeWidth = getByte(widths, TIME_CELL);
        if (rowCount == 0 || computeWidth(time - baseTime) > timeWidth) {
            return false;
        }
        resizeRange(offset + length, rowBytes);
        long target = firstRow + (long) rowCount * rowBytes;
        if (rowBytes <= Long.BYTES) {
            writeValue(target + rowBytes, rowBytes, readValue(target, rowBytes));
        } else {
            RawMemory.copyBytes(target - rowBytes, target, rowBytes);
        }
        writeValue(target + timeWidth, timeWidth, time - baseTime);
        putInt(firstRow - headerBytes, ++rowCount << Character.SIZE | sectionId);
        return true;
    }

    /** Returns a cell of {@code row} less that of {@code earlierRow}, which is -1 to subtract nothing. */
    long subtractCells(int row, int earlierRow, int cell) {
        int width = getByte(widths, cell);
        if (width == 0) {
            return 0;
        }
        long firstWord = firstRow + getByte(cellEnds, cell) - Long.BYTES;
        long value = getLong(firstWord + (long) row * rowBytes) >> (-Byte.SIZE * width);
        return earlierRow < 0
                ? value
                : value - (getLong(firstWord + (long) earlierRow * rowBytes) >> (-Byte.SIZE * width));
    }

    /** Replaces the rows from {@code fromRow} up to {@code toRow}, which may be none, with one row. */
    void replaceRows(int fromRow, int toRow, long[] cells) {
        if (toRow - fromRow == rowCount) {
            baseTime = cells[TIME_CELL];
            long nextWidths = includeRow(widths & ~0xFFL, cells);
            if (rowCount == 1 && nextWidths == widths) {
                writeValue(firstRow - getWidthBytes(), baseBytes, baseTime);
            } else {
                resizeSection(1, nextWidths);
            }
        } else {
            widenCells(includeRow(widths, cells));
            int addedCount = 1 - (toRow - fromRow);
            if (addedCount != 0) {
                resizeRange(offset + headerBytes + toRow * rowBytes, addedCount * rowBytes);
                rowCount += addedCount;
                putInt(firstRow - headerBytes, rowCount << Character.SIZE | sectionId);
            }
        }
        writeRow(fromRow, cells, 0);
    }

    /** Removes {@code removedRow}, and inserts a row after {@code row}, which is not before it. */
    void moveRow(int removedRow, int row, long[] cells) {
        widenCells(includeRow(widths, cells));
        long target = firstRow + (long) removedRow * rowBytes;
        RawMemory.copyBytes(target + rowBytes, target, (long) (row - removedRow) * rowBytes);
        writeRow(row, cells, 0);
    }

    /**
     * Removes the rows through {@code cutoffTime} if enough have expired, and the section with its last entry.
     *
     * @param isCumulative whether a cell includes those of the earlier rows
     */
    void expireRows(long cutoffTime, boolean isCumulative) {
        if (length != 0 && (rowCount == 0 ? baseTime : getTime(rowCount / EXPIRED_ROW_DIVISOR)) <= cutoffTime) {
            removeRowsThrough(cutoffTime, isCumulative);
        }
    }

    private void removeRowsThrough(long cutoffTime, boolean isCumulative) {
        int fromRow = findRowAfter(cutoffTime);
        if (fromRow == rowCount) {
            removeSection();
            return;
        }
        int keptCount = rowCount - fromRow;
        decodeRows(fromRow);
        baseTime = decodedCells[TIME_CELL];
        long keptWidths = 0;
        for (int cell = 0; cell < cellCount; cell++) {
            long removedTotal = isCumulative && cell != TIME_CELL ? getCell(fromRow - 1, cell) : 0;
            for (int index = cell; index < keptCount * cellCount; index += cellCount) {
                decodedCells[index] -= removedTotal;
                keptWidths = includeValue(keptWidths, cell, decodedCells[index] - (cell == TIME_CELL ? baseTime : 0));
            }
        }
        encodeRows(keptCount, keptWidths);
    }

    /** Replaces the rows with the mark of a spilled section, whose entries are not after {@code time}. */
    void markSpilled(long time) {
        baseTime = length == 0 ? time : Math.max(time, getLatestTime());
        resizeSection(0, 0);
        record.setHasSpilledSection(true);
    }

    void removeSection() {
        resizeRange(offset + length, -length);
        rowCount = 0;
        setWidths(0);
    }

    private static int computeWidth(long value) {
        return value == 0 ? 0 : (Long.SIZE + Byte.SIZE - Long.numberOfLeadingZeros(value ^ value >> 63)) >>> 3;
    }

    private static int getByte(long bytes, int index) {
        return (int) (bytes >>> (Byte.SIZE * index)) & 0xFF;
    }

    private static long includeValue(long cellWidths, int cell, long value) {
        return cellWidths + ((long) Math.max(0, computeWidth(value) - getByte(cellWidths, cell)) << (Byte.SIZE * cell));
    }

    private static long readValue(long endAddress, int width) {
        return (getLong(endAddress - Long.BYTES) >> (-Byte.SIZE * width)) & (-width >> 31);
    }

    private static void writeValue(long endAddress, int width, long value) {
        if (width != 0) {
            int shift = -Byte.SIZE * width;
            putLong(endAddress - Long.BYTES, (getLong(endAddress - Long.BYTES) & ~(-1L << shift)) | value << shift);
        }
    }

    /** The time of {@code fromRow} does not exceed {@code time}, and the result does not exceed {@code toRow}. */
    private int findRowAfter(long time, int fromRow, int toRow) {
        int width = getByte(widths, TIME_CELL);
        long limit = time - baseTime + 1;
        long firstWord = firstRow + width - Long.BYTES;
        int row = fromRow;
        // Rows of one time, whose width may be 0, all have the time of fromRow.
        if (width == 0) {
            return toRow;
        }
        for (int remaining = toRow - fromRow; remaining > 1; ) {
            int half = remaining >>> 1;
            long rowTime = getLong(firstWord + (long) (row + half) * rowBytes) >> (-Byte.SIZE * width);
            // Without a branch, because the direction is unpredictable.
            row += half & (int) ((rowTime - limit) >> 63);
            remaining -= half;
        }
        return row + 1;
    }

    private void selectSection(Section section, int sectionOffset) {
        sectionId = section.id;
        cellCount = section.cellCount;
        baseBytes = section.baseBytes;
        headerBytes = section.headerBytes;
        offset = sectionOffset;
    }

    private int getWidthBytes() {
        return headerBytes - FIXED_HEADER_BYTES - baseBytes;
    }

    private void setWidths(long cellWidths) {
        widths = cellWidths;
        cellEnds = cellWidths * ONE_PER_BYTE;
        rowBytes = getByte(cellEnds, MAX_CELL_COUNT - 1);
    }

    private long getCellEnd(int row, int cell) {
        return firstRow + (long) row * rowBytes + getByte(cellEnds, cell);
    }

    private long includeRow(long cellWidths, long[] cells) {
        long result = includeValue(cellWidths, TIME_CELL, cells[TIME_CELL] - baseTime);
        for (int cell = 1; cell < cellCount; cell++) {
            result = includeValue(result, cell, cells[cell]);
        }
        return result;
    }

    private void writeRow(int row, long[] cells, int firstIndex) {
        writeValue(getCellEnd(row, TIME_CELL), getByte(widths, TIME_CELL), cells[firstIndex] - baseTime);
        for (int cell = 1; cell < cellCount; cell++) {
            writeValue(getCellEnd(row, cell), getByte(widths, cell), cells[firstIndex + cell]);
        }
    }

    private void widenAndSetCell(int row, int cell, long value) {
        widenCells(includeValue(widths, cell, value));
        writeValue(getCellEnd(row, cell), getByte(widths, cell), value);
    }

    private void widenCells(long cellWidths) {
        if (cellWidths != widths) {
            decodeRows(0);
            encodeRows(rowCount, cellWidths);
        }
    }

    private void decodeRows(int fromRow) {
        if (decodedCells.length < rowCount * cellCount) {
            decodedCells = new long[2 * rowCount * cellCount];
        }
        for (int row = fromRow, index = 0; row < rowCount; row++) {
            decodedCells[index++] = getTime(row);
            for (int cell = 1; cell < cellCount; cell++) {
                decodedCells[index++] = getCell(row, cell);
            }
        }
    }

    private void encodeRows(int count, long cellWidths) {
        resizeSection(count, cellWidths);
        for (int row = 0; row < count; row++) {
            writeRow(row, decodedCells, row * cellCount);
        }
    }

    /** Writes the header, and leaves the rows undefined. */
    private void resizeSection(int count, long cellWidths) {
        rowCount = count;
        setWidths(cellWidths);
        resizeRange(offset + length, headerBytes + count * rowBytes - length);
        long address = firstRow - headerBytes;
        putInt(address, count << Character.SIZE | sectionId);
        writeValue(address + FIXED_HEADER_BYTES + baseBytes, baseBytes, baseTime);
        long bits = (cellWidths | cellWidths >>> 4) & 0x00FF_00FF_00FF_00FFL;
        bits = (bits | bits >>> 8) & 0x0000_FFFF_0000_FFFFL;
        writeValue(firstRow, getWidthBytes(), bits | bits >>> 16);
    }

    private void resizeRange(int endOffset, int difference) {
        if (difference != 0) {
            record.resizeRange(endOffset, difference);
            length += difference;
        }
        firstRow = record.getAddress() + offset + headerBytes;
    }
}
