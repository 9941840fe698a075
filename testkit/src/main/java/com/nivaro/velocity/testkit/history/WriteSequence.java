package com.nivaro.velocity.testkit.history;

import java.util.Arrays;

/** Acknowledged writes of one partition in log order, indexed for real-time order queries in O(log n). */
final class WriteSequence {
    static final int NO_ROW = -1;

    private final WriteTable writes;
    private final int[] rows;
    private final long[] offsets;

    /** At index i, the row with the earliest acknowledgement among the writes from i on. */
    private final int[] earliestAcknowledgedRows;

    /** At index i, the row with the latest send time among the writes up to i. */
    private final int[] latestSentRows;

    WriteSequence(WriteTable writes, int[] unsortedRows) {
        this.writes = writes;
        rows = Rows.sortRows(unsortedRows, writes::getOffset);
        offsets = Arrays.stream(rows).mapToLong(writes::getOffset).toArray();
        earliestAcknowledgedRows = rows.clone();
        for (int index = rows.length - 2; index >= 0; index--) {
            int laterRow = earliestAcknowledgedRows[index + 1];
            if (writes.getAcknowledgedNanos(laterRow) < writes.getAcknowledgedNanos(rows[index])) {
                earliestAcknowledgedRows[index] = laterRow;
            }
        }
        latestSentRows = rows.clone();
        for (int index = 1; index < rows.length; index++) {
            int earlierRow = latestSentRows[index - 1];
            if (writes.getSentNanos(earlierRow) > writes.getSentNanos(rows[index])) {
                latestSentRows[index] = earlierRow;
            }
        }
    }

    WriteTable getTable() {
        return writes;
    }

    /** Returns the rows by rising offset. The caller must not change the array. */
    int[] getRows() {
        return rows;
    }

    /** Returns the number of writes at or before {@code offset}. */
    int countWritesThrough(long offset) {
        int low = 0;
        int high = offsets.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (offsets[middle] <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns a write outside the first {@code prefixLength} that was acknowledged before {@code instantNanos}. */
    int findOmittedRow(int prefixLength, long instantNanos) {
        if (prefixLength == rows.length) {
            return NO_ROW;
        }
        int row = earliestAcknowledgedRows[prefixLength];
        return writes.getAcknowledgedNanos(row) < instantNanos ? row : NO_ROW;
    }

    /** Returns a write among the first {@code prefixLength} that was first sent after {@code instantNanos}. */
    int findPrematureRow(int prefixLength, long instantNanos) {
        if (prefixLength == 0) {
            return NO_ROW;
        }
        int row = latestSentRows[prefixLength - 1];
        return writes.getSentNanos(row) > instantNanos ? row : NO_ROW;
    }
}
