package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.TimeWindow;

/**
 * One function over one window. A key's entries are in cells of its section, or in its table once that is spilled.
 *
 * @param cell the first of its cells, which other columns may share
 */
public record RecordColumn(Section section, AggregateTable table, ValueKind kind, int cell) {
    /** What the entries of a column hold. */
    public enum ValueKind {
        /** A sum of 64 bits. */
        COUNT,
        NUMBER,
        /** A number that is usually the time of its event. */
        TIME,
        TEXT
    }

    /** Returns the latest row time that the window excludes at {@code asOf}. */
    long computeReadCutoff(long asOf) {
        return section.toRowTime(table.getWindow().getCutoff(table.getClock().getTime(asOf)));
    }

    /** Returns the length of a sliding window without a resolution, and otherwise 0. */
    long getExactMillis() {
        return table.getWindow() instanceof TimeWindow.Sliding sliding && sliding.resolutionMillis() == 1
                ? sliding.lengthMillis()
                : 0;
    }

    /** Returns the row time up to which the column's entries may be freed. */
    long computeRetentionCutoff(long logTime) {
        return section.toRowTime(table.getWindow().getCutoff(table.getRetentionTime(logTime)));
    }

    /** Returns an {@code asOf} below which {@link #computeReadCutoff} does not exceed its result for this one. */
    long computeNextReadTime(long asOf) {
        return table.getWindow().getExpiryTime(table.getWindow().getCutoff(asOf) + 1);
    }
}
