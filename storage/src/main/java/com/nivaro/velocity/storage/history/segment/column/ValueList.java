package com.nivaro.velocity.storage.history.segment.column;

import java.util.Arrays;

/** At most one value for each row, in row order. */
public class ValueList {
    private static final int INITIAL_CAPACITY = 8;
    private static final int NO_GAP = Integer.MAX_VALUE;

    long[] values = new long[INITIAL_CAPACITY];
    int count;

    /** Before this index, a value's row equals its index and is not in {@link #rows}. */
    private int firstGapIndex = NO_GAP;

    private int[] rows = {};

    public final void addValue(int row, long value) {
        int index = count;
        if (row != index || index >= values.length) {
            prepareIndex(index, row);
        }
        values[index] = value;
        count = index + 1;
    }

    /** Adds unspecified values for {@code rowCount} rows from {@code firstRow}, and returns the index of the first. */
    public final int reserveValues(int firstRow, int rowCount) {
        int firstIndex = count;
        count += rowCount;
        if (count > values.length) {
            values = Arrays.copyOf(values, Math.max(count, 4 * values.length));
        }
        if (firstRow != firstIndex) {
            for (int index = 0; index < rowCount; index++) {
                prepareIndex(firstIndex + index, firstRow + index);
            }
        }
        return firstIndex;
    }

    /** Returns whether each value's row equals its index. */
    public final boolean isDense() {
        return firstGapIndex == NO_GAP;
    }

    public final int getCount() {
        return count;
    }

    public final int getRow(int index) {
        return index < firstGapIndex ? index : rows[index];
    }

    public final long getValue(int index) {
        return values[index];
    }

    /** Returns the values by index. The array is valid until a value is added. */
    public final long[] getValues() {
        return values;
    }

    /** Returns the number of values in the rows before {@code row}. */
    final int countValuesBefore(int row) {
        if (row <= firstGapIndex) {
            return Math.min(row, count);
        }
        int index = Arrays.binarySearch(rows, firstGapIndex, count, row);
        return index < 0 ? -index - 1 : index;
    }

    /** Removes the values of {@code row} and the rows after it. */
    final void removeRows(int row) {
        count = countValuesBefore(row);
        if (count <= firstGapIndex) {
            firstGapIndex = NO_GAP;
        }
    }

    private void prepareIndex(int index, int row) {
        if (index == values.length) {
            values = Arrays.copyOf(values, 4 * index);
        }
        if (row != index) {
            if (rows.length < values.length) {
                rows = Arrays.copyOf(rows, values.length);
            }
            firstGapIndex = Math.min(firstGapIndex, index);
            rows[index] = row;
        }
    }
}
