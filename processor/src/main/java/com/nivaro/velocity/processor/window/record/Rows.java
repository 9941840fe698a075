package com.nivaro.velocity.processor.window.record;

import static com.nivaro.velocity.processor.window.record.RowFormat.TIME_CELL;

import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of one section of an {@link OpenRecord}, which may lack it, in the {@link RowFormat}. */
final class Rows {
    /** Rows are removed once this fraction has expired, because that encodes the others again. */
    private static final int EXPIRED_ROW_DIVISOR = 8;

    /** It takes up to 128 KiB, which each key name of each replica cannot have. */
    private static final ThreadLocal<long[]> DECODED_CELLS = ThreadLocal.withInitial(() -> new long[0]);

    private final OpenRecord record;
    private @Nullable Section section;
    private int cellCount;
    private int headerBytes;
    private int offset;

    /** 0 if the record lacks the section. */
    private int length;

    private int rowCount;
    private int rowBytes;
    private long baseTime;
    private long firstRow;
    private long widths;

    Rows(OpenRecord record) {
        this.record = record;
    }

    /** Returns the row whose expiry makes {@link #expireRows} remove rows. */
    static int getExpiryRow(int rowCount) {
        return rowCount / EXPIRED_ROW_DIVISOR;
    }

    /** Opens the section that starts at {@code sectionOffset} of the record. */
    void openSection(Section stored, int sectionOffset) {
        selectSection(stored, sectionOffset);
        long address = record.getAddress() + sectionOffset;
        firstRow = address + headerBytes;
        rowCount = RowFormat.readRowCount(address);
        baseTime = RowFormat.readBaseTime(address, stored.baseBytes);
        setWidths(RowFormat.readWidths(address, stored.baseBytes, cellCount));
        length = headerBytes + rowCount * rowBytes;
    }

    /** Opens a section that the record lacks, and that would start at {@code sectionOffset}. */
    void openAbsentSection(Section absent, int sectionOffset) {
        selectSection(absent, sectionOffset);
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

    boolean hasValidWidths() {
        return RowFormat.areValid(widths);
    }

    boolean hasFullCell() {
        return RowFormat.hasFullCell(widths);
    }

    /** Returns the length of the record after one more row, if every cell then needed 8 bytes. */
    int computeMaxRecordLength() {
        return record.getLength() - length + headerBytes + (rowCount + 1) * cellCount * Long.BYTES;
    }

    long getWidths() {
        return widths;
    }

    long getRowAddress(int row) {
        return firstRow + (long) row * rowBytes;
    }

    long getTime(int row) {
        return baseTime + getCell(row, TIME_CELL);
    }

    /** Requires a section that the record has. */
    long getLatestTime() {
        return rowCount == 0 ? baseTime : getTime(rowCount - 1);
    }

    long getCell(int row, int cell) {
        return RowFormat.readCell(getRowAddress(row), widths, cell);
    }

    /** See {@link RowFormat#findRowAfter}. */
    int findRowAfter(long time) {
        return RowFormat.findRowAfter(firstRow, rowCount, widths, baseTime, time);
    }

    /** See {@link RowFormat#findUniqueRowAfter}. */
    int findUniqueRowAfter(long time) {
        return RowFormat.findUniqueRowAfter(firstRow, rowCount, widths, baseTime, time);
    }

    /** See {@link RowFormat#findPair}. */
    int findPair(long first, long second) {
        return RowFormat.findPair(firstRow, rowCount, widths, first, second);
    }

    /** {@code cell} is not the time, and the sum fits 64 bits. */
    void addToCell(int row, int cell, long difference) {
        if (!RowFormat.tryAddToCell(getRowAddress(row), widths, cell, difference)) {
            long value = getCell(row, cell) + difference;
            widenCells(includeValue(widths, cell, value));
            RowFormat.writeCell(getRowAddress(row), widths, cell, value);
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
                RowFormat.writeRowCount(firstRow - headerBytes, rowCount);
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
     * Removes the rows through {@code cutoffTime} if enough have expired, and the section with its last entry. That can
     * widen the cells of the other rows, so the expired rows stay if the record has no room for the result.
     *
     * @param isCumulative whether a cell includes those of the earlier rows
     */
    void expireRows(long cutoffTime, boolean isCumulative) {
        if (length != 0 && (rowCount == 0 ? baseTime : getTime(getExpiryRow(rowCount))) <= cutoffTime) {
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
        int addedBytes = Math.max(0, RowFormat.computeWidth(value) - RowFormat.getWidth(cellWidths, cell));
        return cellWidths + ((long) addedBytes << (Byte.SIZE * cell));
    }

    private void removeRowsThrough(long cutoffTime, boolean isCumulative) {
        int fromRow = findRowAfter(cutoffTime);
        if (fromRow == rowCount) {
            removeSection();
            return;
        }
        int keptCount = rowCount - fromRow;
        long[] decodedCells = decodeRows(fromRow);
        long keptBaseTime = decodedCells[TIME_CELL];
        long keptWidths = 0;
        for (int cell = 0; cell < cellCount; cell++) {
            long removedTotal = isCumulative && cell != TIME_CELL ? getCell(fromRow - 1, cell) : 0;
            for (int index = cell; index < keptCount * cellCount; index += cellCount) {
                decodedCells[index] -= removedTotal;
                keptWidths =
                        includeValue(keptWidths, cell, decodedCells[index] - (cell == TIME_CELL ? keptBaseTime : 0));
            }
        }
        int addedBytes = keptCount * RowFormat.getRowBytes(keptWidths) - rowCount * rowBytes;
        if (addedBytes <= 0 || record.getLength() + addedBytes <= Section.MAX_UNSPILLED_RECORD_BYTES) {
            baseTime = keptBaseTime;
            encodeRows(decodedCells, keptCount, keptWidths);
        }
    }

    private void selectSection(Section selected, int sectionOffset) {
        section = selected;
        cellCount = selected.cellCount;
        headerBytes = selected.headerBytes;
        offset = sectionOffset;
    }

    private void setWidths(long cellWidths) {
        widths = cellWidths;
        rowBytes = RowFormat.getRowBytes(cellWidths);
    }

    private long includeRow(long cellWidths, long[] cells) {
        long result = includeValue(cellWidths, TIME_CELL, cells[TIME_CELL] - baseTime);
        for (int cell = 1; cell < cellCount; cell++) {
            result = includeValue(result, cell, cells[cell]);
        }
        return result;
    }

    private void writeRow(int row, long[] cells, int firstIndex) {
        long address = getRowAddress(row);
        RowFormat.writeCell(address, widths, TIME_CELL, cells[firstIndex] - baseTime);
        for (int cell = 1; cell < cellCount; cell++) {
            RowFormat.writeCell(address, widths, cell, cells[firstIndex + cell]);
        }
    }

    private void widenCells(long cellWidths) {
        if (cellWidths != widths) {
            encodeRows(decodeRows(0), rowCount, cellWidths);
        }
    }

    private long[] decodeRows(int fromRow) {
        long[] decodedCells = DECODED_CELLS.get();
        if (decodedCells.length < rowCount * cellCount) {
            decodedCells = new long[2 * rowCount * cellCount];
            DECODED_CELLS.set(decodedCells);
        }
        for (int row = fromRow, index = 0; row < rowCount; row++) {
            decodedCells[index++] = getTime(row);
            for (int cell = 1; cell < cellCount; cell++) {
                decodedCells[index++] = getCell(row, cell);
            }
        }
        return decodedCells;
    }

    private void encodeRows(long[] decodedCells, int count, long cellWidths) {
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
        RowFormat.writeHeader(firstRow - headerBytes, Objects.requireNonNull(section), count, baseTime, cellWidths);
    }

    private void resizeRange(int endOffset, int difference) {
        if (difference != 0) {
            record.resizeRange(endOffset, difference);
            length += difference;
        }
        firstRow = record.getAddress() + offset + headerBytes;
    }
}
