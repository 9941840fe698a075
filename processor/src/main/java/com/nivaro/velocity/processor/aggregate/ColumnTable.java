package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.SumTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.record.RecordColumn;
import com.nivaro.velocity.processor.window.record.RecordStore;
import com.nivaro.velocity.processor.window.record.TotalsSection;
import org.jspecify.annotations.Nullable;

/** The state of a column whose entries are in the keys' records. The schema versions that have the column share it. */
final class ColumnTable {
    /** Takes no event, so all threads share it. */
    private static final RecordColumn DROPPED_STATE = createDroppedState();

    final RecordColumn state;

    /** Has the entries that have outgrown their record. */
    final AggregateTable table;

    /** Null if the column is as old as its stream, and so has every event. */
    final @Nullable Coverage coverage;

    ColumnTable(RecordColumn state, @Nullable Coverage coverage) {
        this.state = state;
        table = state.table();
        this.coverage = coverage;
    }

    /** Returns the placeholder of a column that only an earlier layout has. */
    static ColumnTable createDropped(@Nullable Coverage coverage) {
        return new ColumnTable(DROPPED_STATE, coverage);
    }

    /** Inputs in the layout of an earlier version may still name the column, and must skip it. */
    boolean isDropped() {
        return state.equals(DROPPED_STATE);
    }

    void shortenWindow(TimeWindow window, RecordStore records) {
        records.shortenColumn(state, window);
        if (coverage != null) {
            coverage.shortenWindow(window);
        }
    }

    private static RecordColumn createDroppedState() {
        TimeWindow window = new TimeWindow.Lifetime();
        return new TotalsSection(0, window, 1).addColumn(new SumTable(window, true), RecordColumn.ValueKind.COUNT, 0);
    }
}
