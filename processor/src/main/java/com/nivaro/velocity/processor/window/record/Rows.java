package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.memory.RawMemory;

/** One section of an {@link OpenRecord}, which may be absent. It can insert and remove rows, and change the width of cells. */
final class Rows extends RowView {
    private final OpenRecord record;

    /** The dimensions of a section's header, which never change. */
    private int sectionId;

    private int cellCount;
    private int baseBytes;

    private int offset;

    /** 0 if the record lacks the section. */
    private int length;

    private long[] decodedCells = {};

    Rows(OpenRecord record) {
        this.record = record;
    }

    /** Opens the section that starts at {@code sectionOffset} of the record. */
    void openSection(Section section, int sectionOffset) {
        selectSection(section, sectionOffset);
        loadHeader(section, record.getAddress() + sectionOffset);
        length = computeLength();
    }

    /** Opens a section that the record lacks, and that would start at {@code sectionOffset}. */
    void openAbsentSection(Section section, int sectionOffset) {
        selectSection(section, sectionOffset);
        headerBytes = section.headerBytes;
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

    boolean isSpilled() {
        return rowCount == 0 && length != 0;
    }

    /** Returns the length of the record after one more row, if every cell then needed 8 bytes. */
    int computeMaxRecordLength() {
        return record.getLength() - length + headerBytes + (rowCount + 1) * cellCount * Long.BYTES;
    }

    /** {@code cell} is not the time, and the sum fits 64 bits. */
    void addToCell(int row, int cell, long difference) {
        long value = getCell(row, cell) + difference;
        while (!trySetCell(row, cell, value)) {
            widenCells(includeValue(widths, cell, value));
        }
    }

    /** Replaces the rows from {@code fromRow} up to {@code toRow}, which may be none, with one row. */
    void replaceRows(int fromRow, int toRow, long[] cells) {
        if (toRow - fromRow == rowCount) {
            baseTime = cells[TIME_CELL];
            resizeSection(1, includeRow(widths & ~0xFFL, cells));
        } else {
            widenCells(includeRow(widths, cells));
            int addedCount = 1 - (toRow - fromRow);
            if (addedCount != 0) {
                resizeRange(offset + headerBytes + toRow * rowBytes, addedCount * rowBytes);
                rowCount += addedCount;
                writeFixedHeader();
            }
        }
        writeRow(fromRow, cells, 0);
    }

    /** Removes {@code removedRow}, and inserts a row after {@code row}, which is not before it. */
    void moveRow(int removedRow, int row, long[] cells) {
        widenCells(includeRow(widths, cells));
        long target = getRowAddress(removedRow);
        RawMemory.copyBytes(target + rowBytes, target, (long) (row - removedRow) * rowBytes);
        writeRow(row, cells, 0);
    }

    /**
     * Removes the rows through {@code cutoffTime} if enough have expired, and the section with its last entry.
     *
     * @param isCumulative whether a cell includes those of the earlier rows
     */
    void expireRows(long cutoffTime, boolean isCumulative) {
        if (length != 0 && isExpiryDue(cutoffTime)) {
            removeRowsThrough(cutoffTime, isCumulative);
        }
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

    private static long includeValue(long cellWidths, int cell, long value) {
        return cellWidths + ((long) Math.max(0, computeWidth(value) - getByte(cellWidths, cell)) << (Byte.SIZE * cell));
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

    private void selectSection(Section section, int sectionOffset) {
        sectionId = section.id;
        cellCount = section.cellCount;
        baseBytes = section.baseBytes;
        offset = sectionOffset;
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
        resizeRange(offset + length, computeLength() - length);
        writeFixedHeader();
        writeValue(firstRow - headerBytes + FIXED_HEADER_BYTES + baseBytes, baseBytes, baseTime);
        long bits = (cellWidths | cellWidths >>> 4) & 0x00FF_00FF_00FF_00FFL;
        bits = (bits | bits >>> 8) & 0x0000_FFFF_0000_FFFFL;
        writeValue(firstRow, headerBytes - FIXED_HEADER_BYTES - baseBytes, bits | bits >>> 16);
    }

    private void writeFixedHeader() {
        RawMemory.putInt(firstRow - headerBytes, rowCount << Character.SIZE | sectionId);
    }

    private void resizeRange(int endOffset, int difference) {
        if (difference != 0) {
            record.resizeRange(endOffset, difference);
            length += difference;
        }
        firstRow = record.getAddress() + offset + headerBytes;
    }
}
