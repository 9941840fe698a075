package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.TableClock;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.protocol.codec.ByteReader;

/** One function over one window. A key's entries are in cells of its {@link Section}, or in {@link #table} once that is spilled. */
public final class RecordColumn {
    /** What the entries of a column hold. */
    public enum ValueKind {
        /** A sum of 64 bits. */
        COUNT,
        NUMBER,
        /** A number that is usually the time of its event. */
        TIME,
        TEXT
    }

    final Section section;
    final AggregateTable table;
    final ValueKind kind;

    /** The first of its cells, which other columns may share. */
    final int cell;

    /** The operand that {@link RecordStore#addStagedValues} will add. */
    boolean isStaged;

    boolean isBackfilled;
    long low;
    long high;
    final ByteReader text = new ByteReader();

    /** The index of its two longs in an array of results. */
    int resultIndex;

    private final TimeWindow window;
    private final TableClock clock;
    private long readTime = Long.MIN_VALUE;
    private long readCutoff;
    private long retentionTime = Long.MIN_VALUE;
    private long retentionCutoff;

    RecordColumn(Section section, AggregateTable table, ValueKind kind, int cell) {
        this.section = section;
        this.table = table;
        this.kind = kind;
        this.cell = cell;
        window = table.getWindow();
        clock = table.getClock();
    }

    public AggregateTable getTable() {
        return table;
    }

    public void setResultIndex(int index) {
        resultIndex = index;
    }

    /** Stages an operand of {@link AggregateTable#addNumber}. */
    public void stageNumber(long time, long lowWord, long highWord, boolean isBackfill) {
        low = lowWord;
        high = highWord;
        stageEvent(time, isBackfill);
    }

    /** Stages an operand of {@link AggregateTable#addText}. */
    public void stageText(long time, byte[] array, int offset, int length, boolean isBackfill) {
        text.wrap(array, offset, length);
        stageEvent(time, isBackfill);
    }

    /** Returns the latest row time that the window excludes at {@code asOf}. */
    long getReadCutoff(long asOf) {
        long time = clock.getTime(asOf);
        if (time != readTime) {
            readTime = time;
            readCutoff = section.toRowTime(window.getCutoff(time));
        }
        return readCutoff;
    }

    /** Returns the row time up to which the column's entries may be freed. */
    long getRetentionCutoff(long logTime) {
        long time = table.getRetentionTime(logTime);
        if (time != retentionTime) {
            retentionTime = time;
            retentionCutoff = section.toRowTime(window.getCutoff(time));
        }
        return retentionCutoff;
    }

    void addStagedValueToTable(WindowKey key, long time, long logTime) {
        table.setBackfilled(isBackfilled);
        if (kind == ValueKind.TEXT) {
            table.addText(key, time, text.getArray(), text.getOffset(), text.getRemaining(), logTime);
        } else {
            table.addNumber(key, time, low, high, logTime);
        }
    }

    private void stageEvent(long time, boolean isBackfill) {
        clock.addEventTime(time);
        isBackfilled = isBackfill;
        isStaged = true;
        section.isStaged = true;
    }
}
