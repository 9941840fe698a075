package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.record.RecordColumn;
import com.nivaro.velocity.processor.window.record.RecordStore;
import org.jspecify.annotations.Nullable;

/** The state of a column whose entries are in the keys' records. The schema versions that have the column share it. */
final class ColumnTable {
    final RecordColumn state;

    /** Has the entries that have outgrown their record. */
    final AggregateTable table;

    /** Null if the column is as old as its stream, and so has every event. */
    final @Nullable Coverage coverage;

    private boolean isDropped;

    ColumnTable(RecordColumn state, @Nullable Coverage coverage) {
        this.state = state;
        table = state.table();
        this.coverage = coverage;
    }

    /** Inputs in the layout of an earlier version may still name the column, and must skip it. */
    boolean isDropped() {
        return isDropped;
    }

    void dropTable(RecordStore records) {
        isDropped = true;
        records.dropColumn(state);
        table.close();
    }
}
