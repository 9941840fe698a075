package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.window.AggregateTable;
import org.jspecify.annotations.Nullable;

/** The state of a column that is not in the shared window store. The schema versions that have the column share it. */
final class ColumnTable {
    final AggregateTable table;

    /** Null if the column is as old as its stream, and so has every event. */
    final @Nullable Coverage coverage;

    private boolean isDropped;

    ColumnTable(Column column, @Nullable Coverage coverage) {
        table = column.createTable(coverage != null);
        this.coverage = coverage;
    }

    /** Inputs in the layout of an earlier version may still name the column, and must skip it. */
    boolean isDropped() {
        return isDropped;
    }

    void dropTable() {
        isDropped = true;
        table.close();
    }
}
