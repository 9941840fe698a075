package com.nivaro.velocity.storage.history.segment.column;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects rows by column, and writes them as groups of a given size. A row has values in any subset of the columns.
 * After {@link #beginGroups}, no row may be added until {@link #clearRows}. Not thread-safe.
 */
public final class RowBuffer {
    public static final int MAX_ROW_COUNT = 2048;

    private static final int MAX_DATA_BYTES = 256 << 10;
    private static final int PADDING_BYTES = 16;

    private final List<ColumnEncoder> columns = new ArrayList<>();
    private final List<ValueList> lists = new ArrayList<>();
    private final ByteWriter data = new ByteWriter();
    private int rowCount;
    private int writtenRowCount;
    private double bytesPerRow = 24;

    /** Returns the value that stands for a range of {@link #getData} in a column of {@link ColumnType#BYTES}. */
    public static long toReference(int offset, int length) {
        return (long) offset << Integer.SIZE | length;
    }

    public static int getOffset(long reference) {
        return (int) (reference >>> Integer.SIZE);
    }

    public static int getLength(long reference) {
        return (int) reference;
    }

    /** Adds a column with a new, non-negative {@code id}. */
    public ValueList addColumn(int id, ColumnType type) {
        ColumnEncoder column = new ColumnEncoder(id, type);
        int index = columns.size();
        while (index > 0 && columns.get(index - 1).id > id) {
            index--;
        }
        columns.add(index, column);
        lists.add(column);
        return column;
    }

    /** Adds a list that is cleared with the columns, but not written. */
    public ValueList addList() {
        lists.add(new ValueList());
        return lists.getLast();
    }

    /** Returns the bytes to which the columns refer. */
    public ByteWriter getData() {
        return data;
    }

    /** Returns the array of {@link #getData}, in which a word can be loaded at any offset of the content. */
    public byte[] getPaddedData() {
        data.truncate(data.reserveBytes(PADDING_BYTES));
        return data.getArray();
    }

    /** Returns the number of complete rows, which is the index of the current one. */
    public int getRowCount() {
        return rowCount;
    }

    public boolean isFull() {
        return rowCount == MAX_ROW_COUNT || data.getSize() >= MAX_DATA_BYTES;
    }

    public void completeRow() {
        rowCount++;
    }

    /** Removes the values of the current row. */
    public void discardRow() {
        for (ValueList list : lists) {
            list.removeRows(rowCount);
        }
    }

    public void beginGroups() {
        for (ColumnEncoder column : columns) {
            column.beginGroups(data.getArray());
        }
    }

    /** Returns a generous estimate, of at least 1, of how many unwritten rows fit in {@code byteCount}. */
    public int estimateRowLimit(int byteCount) {
        return Math.min(rowCount - writtenRowCount, (int) (1.125 * byteCount / bytesPerRow) + 4);
    }

    /** Writes a group of at most {@code rowLimit} rows and {@code maxBytes}. Returns its row count, or 0 if no row fits. */
    public int writeGroup(int rowLimit, int maxBytes, ByteWriter output) {
        int fittingCount = 0;
        int excessiveCount = rowLimit + 1;
        int count = Math.clamp((long) (maxBytes / bytesPerRow), 1, rowLimit);
        int size;
        while (true) {
            size = measureGroup(count);
            int spareRows = (int) Math.floorDiv((long) (maxBytes - size) * count, size);
            if (size <= maxBytes) {
                fittingCount = count;
            } else {
                excessiveCount = count;
            }
            if (spareRows == 0 || fittingCount + 1 == excessiveCount) {
                break;
            }
            count = Math.clamp((long) count + spareRows, fittingCount + 1, excessiveCount - 1);
        }
        if (fittingCount > 0) {
            writeMeasuredGroup(fittingCount, count == fittingCount ? size : measureGroup(fittingCount), output);
        }
        return fittingCount;
    }

    /** Writes all rows, of which there must be one and none may have been written, as a group of any size. */
    public void writeSingleGroup(ByteWriter output) {
        writeMeasuredGroup(rowCount, measureGroup(rowCount), output);
    }

    public void clearRows() {
        for (ValueList list : lists) {
            list.removeRows(0);
        }
        data.clear();
        rowCount = 0;
        writtenRowCount = 0;
    }

    private int measureGroup(int count) {
        int size = Bits.countVarLongBytes(count) + 1;
        int previousId = -1;
        for (int index = 0; index < columns.size(); index++) {
            ColumnEncoder column = columns.get(index);
            int columnBytes = column.measureGroup(writtenRowCount, count);
            if (columnBytes > 0) {
                size += Bits.countVarLongBytes(column.id - previousId) + columnBytes;
                previousId = column.id;
            }
        }
        return size;
    }

    private void writeMeasuredGroup(int count, int size, ByteWriter output) {
        int startSize = output.getSize();
        output.writeVarLong(count);
        int previousId = -1;
        for (int index = 0; index < columns.size(); index++) {
            ColumnEncoder column = columns.get(index);
            if (column.isInGroup()) {
                column.writeGroup(writtenRowCount, count, output.writeVarLong(column.id - previousId));
                previousId = column.id;
            }
        }
        output.writeByte(0);
        if (output.getSize() - startSize != size) {
            throw new IllegalStateException(
                    "a group has %s bytes, but was measured as size=%s".formatted(output.getSize() - startSize, size));
        }
        writtenRowCount += count;
        // The header would distort the estimate from a small group.
        if (size >= 2048) {
            bytesPerRow = (double) size / count;
        }
    }
}
