package com.nivaro.velocity.storage.history.segment.column;

import java.util.Arrays;

/** At most one value for each row, in row order. */
public class ValueList {
    private static final int INITIAL_CAPACITY = 16;

    int[] rows = new int[INITIAL_CAPACITY];
    long[] values = new long[INITIAL_CAPACITY];
    int count;

    public final void addValue(int row, long value) {
        int index = count;
        if (index == rows.length) {
            growArrays();
        }
        rows[index] = row;
        values[index] = value;
        count = index + 1;
    }

    public final int getCount() {
        return count;
    }

    public final int getRow(int index) {
        return rows[index];
    }

    public final long getValue(int index) {
        return values[index];
    }

    public final void setValue(int index, long value) {
        values[index] = value;
    }

    final void removeRow(int row) {
        if (count > 0 && rows[count - 1] == row) {
            count--;
        }
    }

    private void growArrays() {
        rows = Arrays.copyOf(rows, 4 * count);
        values = Arrays.copyOf(values, 4 * count);
    }
}
