package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.FirstLastTable;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.record.ReadCompiler.ColumnPlan;
import com.nivaro.velocity.processor.window.record.ReadCompiler.SectionPlan;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Computes the results of the present columns of a {@link RecordStore}, with the code of {@link ReadCompiler}. */
public final class RecordReader {
    private final RecordStore store;
    private final OpenRecord record;
    private final ReadCompiler.ReadCode code;

    /** In the order of their sections. */
    private final RecordColumn[] columns;

    private final int[] resultIndexes;

    /** For each column of the constructor, its index in {@link #columns}. */
    private final int[] indexes;

    /** By column: the latest row time that its window excludes at {@link #cutoffStart}. */
    private final long[] cutoffs;

    /** Those of {@link #loadResult}, whose times vary. */
    private final long[] singleCutoffs;

    /** The times for which only the cutoffs of exact windows change. */
    private long cutoffStart;

    private long cutoffEnd;
    private long clockChangeCount;
    private WindowKey key = new WindowKey();

    /** {@code liveColumns} are all columns of {@code store}. Their results have two longs each, from {@code firstResultIndex} on. */
    public RecordReader(RecordStore store, List<RecordColumn> liveColumns, int firstResultIndex) {
        this.store = store;
        record = store.record;
        columns = Arrays.stream(store.getLiveSections())
                .flatMap(section -> Arrays.stream(section.columns))
                .toArray(RecordColumn[]::new);
        indexes = liveColumns.stream().mapToInt(List.of(columns)::indexOf).toArray();
        resultIndexes = new int[columns.length];
        IntStream.range(0, indexes.length)
                .forEach(index -> resultIndexes[indexes[index]] = firstResultIndex + 2 * index);
        cutoffs = new long[columns.length];
        singleCutoffs = new long[columns.length];
        code = ReadCompiler.compileSections(planSections());
    }

    /** Writes the result of every column at its index, as {@code AggregateTable#loadResult} does. They must be 0 before. */
    public void loadResults(WindowKey readKey, long asOf, long[] results) {
        if (!record.tryOpenKey(readKey)) {
            return;
        }
        if (asOf < cutoffStart || asOf >= cutoffEnd || clockChangeCount != store.windowStore.getClockChangeCount()) {
            computeCutoffs(asOf);
        }
        key = readKey;
        long address = record.getAddress();
        code.readRecord(
                this, address + record.getContentOffset(), asOf, cutoffs, results, address + record.getLength());
    }

    /**
     * Like {@link #loadResults}, for the column at {@code columnIndex} of the constructor's list, whose result need not be 0
     * before. The other results become undefined, except those of the calls just before with the same key and time.
     */
    public void loadResult(int columnIndex, WindowKey readKey, long asOf, long[] results) {
        int index = indexes[columnIndex];
        results[resultIndexes[index]] = 0;
        results[resultIndexes[index] + 1] = 0;
        long address = store.locateSection(columns[index].section(), readKey);
        if (address != 0 && RowFormat.isSpilled(address)) {
            columns[index].table().loadResult(readKey, asOf, results, resultIndexes[index]);
        } else if (address != 0) {
            singleCutoffs[index] = columns[index].computeReadCutoff(asOf);
            code.readSection(this, address, asOf, singleCutoffs, results);
        }
    }

    // The steps that the generated code calls.

    /** Returns the address of the first section from {@code address} on whose id is at least {@code id}, or {@code end}. */
    long skipSections(long address, long end, int id) {
        return store.skipSections(address, end, id);
    }

    /** Loads the results of the spilled section at {@code address}, and returns the address after it. */
    long readTables(long address, long asOf, long[] results) {
        int id = RowFormat.getSectionId(address);
        for (int index = 0; index < columns.length; index++) {
            if (columns[index].section().id == id) {
                columns[index].table().loadResult(key, asOf, results, resultIndexes[index]);
            }
        }
        return address + store.getSection(id).headerBytes;
    }

    void storeText(int index, long rowAddress, long widths, long[] results) {
        RecordColumn column = columns[index];
        ByteWriter text = ((FirstLastTable) column.table()).getResultText();
        text.clear();
        ((FirstLastSection) column.section()).writeText(rowAddress, widths, column.cell(), text);
        results[resultIndexes[index] + 1] = 1;
    }

    private List<SectionPlan> planSections() {
        List<SectionPlan> sections = new ArrayList<>();
        int index = 0;
        for (Section section : store.getLiveSections()) {
            List<ColumnPlan> plans = new ArrayList<>();
            for (RecordColumn column : section.columns) {
                boolean sharesWindow = !plans.isEmpty()
                        && column.table()
                                .getWindow()
                                .equals(columns[index - 1].table().getWindow());
                plans.add(new ColumnPlan(
                        index,
                        column.cell(),
                        column.kind(),
                        resultIndexes[index],
                        column.getExactMillis(),
                        sharesWindow));
                index++;
            }
            sections.add(new SectionPlan(section.describeLayout(), List.copyOf(plans)));
        }
        return List.copyOf(sections);
    }

    private void computeCutoffs(long asOf) {
        clockChangeCount = store.windowStore.getClockChangeCount();
        cutoffStart = asOf;
        cutoffEnd = Long.MAX_VALUE;
        for (int index = 0; index < columns.length; index++) {
            cutoffs[index] = columns[index].computeReadCutoff(asOf);
            if (columns[index].getExactMillis() == 0) {
                cutoffEnd = Math.min(cutoffEnd, columns[index].computeNextReadTime(asOf));
            }
        }
    }
}
