package com.nivaro.velocity.processor.window.record;

import static com.nivaro.velocity.processor.window.record.RowFormat.TIME_CELL;

import com.nivaro.velocity.processor.bytecode.GeneratedClass;
import com.nivaro.velocity.processor.bytecode.GeneratedClasses;
import com.nivaro.velocity.processor.bytecode.Routine;
import com.nivaro.velocity.processor.bytecode.Routine.Local;
import com.nivaro.velocity.processor.window.record.RecordColumn.ValueKind;
import com.nivaro.velocity.processor.window.record.SectionLayout.Header;
import com.nivaro.velocity.processor.window.record.SectionLayout.Kind;
import java.lang.invoke.MethodHandles;
import java.util.List;

/** Generates the code that computes the results of all columns from a record ({@code journal/design/generated-code.md}). */
final class ReadCompiler {
    /** The generated code. It writes each result at its index as {@code AggregateTable#loadResult} does, unless that is 0. */
    abstract static class ReadCode {
        /** The sections of the record are from {@code address} to {@code end}. */
        abstract void readRecord(
                RecordReader reader, long address, long asOf, long[] cutoffs, long[] results, long end);

        abstract void readSection(RecordReader reader, long address, long asOf, long[] cutoffs, long[] results);
    }

    /**
     * @param index that of its cutoff, and of the column in its {@link RecordReader}
     * @param exactMillis the length of a sliding window without a resolution, and otherwise 0
     * @param sharesWindow whether the previous column of the section has the same window
     */
    record ColumnPlan(int index, int cell, ValueKind kind, int resultIndex, long exactMillis, boolean sharesWindow) {}

    record SectionPlan(SectionLayout layout, List<ColumnPlan> columns) {}

    private static final GeneratedClasses<List<SectionPlan>, ReadCode> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), ReadCode.class, ReadCompiler::generateClass);
    private static final Class<?>[] PARAMETER_TYPES = {
        RecordReader.class, long.class, long.class, long[].class, long[].class
    };

    private final Routine routine;
    private final Local reader;
    private final Local address;
    private final Local asOf;
    private final Local cutoffs;
    private final Local results;

    private ReadCompiler(Routine routine) {
        this.routine = routine;
        reader = routine.getParameter(0);
        address = routine.getParameter(1);
        asOf = routine.getParameter(2);
        cutoffs = routine.getParameter(3);
        results = routine.getParameter(4);
    }

    /** {@code sections} are those that have columns, by rising id. */
    static ReadCode compileSections(List<SectionPlan> sections) {
        return CLASSES.getInstance(sections);
    }

    // The steps that the generated code calls.

    /** The cutoff of an exact window follows {@code asOf}, unless the clock of its table holds it at the stored one. */
    static long getCutoff(long[] cutoffs, int index, long asOf, long exactMillis) {
        return exactMillis == 0 ? cutoffs[index] : Math.max(cutoffs[index], asOf - exactMillis);
    }

    static boolean haveEqualCutoffs(long[] cutoffs, int index) {
        return cutoffs[index] == cutoffs[index - 1];
    }

    static boolean isRow(int row, int rowCount) {
        return row < rowCount;
    }

    /** A cell includes all earlier rows. {@code firstRow} is the first in the window. */
    static void storeTotal(long[] results, int index, long rows, long lastRow, long widths, int firstRow, int cell) {
        long total = RowFormat.readCell(lastRow, widths, cell);
        if (firstRow > 0) {
            total -= RowFormat.readCell(RowFormat.getRowAddress(rows, 0, widths, firstRow - 1), widths, cell);
        }
        results[index + 1] = total >> 63;
        results[index] = total;
    }

    static void storeRowCount(long[] results, int index, int firstRow, int rowCount) {
        results[index] = (long) rowCount - firstRow;
    }

    static void storeSelection(
            long[] results, int index, long row, long widths, int cell, long baseTime, boolean isTime) {
        results[index + 1] = 1;
        results[index] = RowFormat.readCell(row, widths, cell)
                + (isTime ? baseTime + RowFormat.readCell(row, widths, TIME_CELL) : 0);
    }

    private static void generateClass(List<SectionPlan> sections, GeneratedClass target) {
        List<GeneratedClass.Part> parts = sections.stream()
                .map(section -> target.addPart(
                        long.class, PARAMETER_TYPES, routine -> new ReadCompiler(routine).emitSection(section)))
                .toList();
        target.implementMethod("readRecord", routine -> new ReadCompiler(routine).emitRecord(sections, parts));
        target.implementMethod("readSection", routine -> new ReadCompiler(routine).emitSelection(sections, parts));
    }

    private void emitRecord(List<SectionPlan> sections, List<GeneratedClass.Part> parts) {
        Local end = routine.getParameter(5);
        for (int index = 0; index < sections.size(); index++) {
            int id = sections.get(index).layout.id();
            if (id > (index == 0 ? 0 : sections.get(index - 1).layout.id() + 1)) {
                routine.assign(address, routine.call(RecordReader.class, "skipSections", reader, address, end, id));
            }
            GeneratedClass.Part part = parts.get(index);
            routine.runIf(
                    routine.call(RowFormat.class, "hasSection", address, end, id),
                    () -> routine.assign(address, routine.call(part, reader, address, asOf, cutoffs, results)));
        }
        routine.returnVoid();
    }

    private void emitSelection(List<SectionPlan> sections, List<GeneratedClass.Part> parts) {
        for (int index = 0; index < sections.size(); index++) {
            GeneratedClass.Part part = parts.get(index);
            routine.runIf(
                    routine.call(
                            RowFormat.class,
                            "hasSection",
                            address,
                            Long.MAX_VALUE,
                            sections.get(index).layout.id()),
                    () -> routine.call(part, reader, address, asOf, cutoffs, results));
        }
        routine.returnVoid();
    }

    /** The part returns the address after the section. */
    private void emitSection(SectionPlan section) {
        SectionLayout layout = section.layout;
        routine.runIf(
                routine.call(RowFormat.class, "isSpilled", address),
                () -> routine.returnValue(
                        routine.call(RecordReader.class, "readTables", reader, address, asOf, results)));
        Header header = layout.readHeader(routine, address);
        Local rows = layout.getRowAddress(routine, address, header, 0);
        Local firstRow = emitSearch(layout, section.columns.getFirst(), rows, header);
        for (ColumnPlan column : section.columns) {
            Runnable search = () -> routine.assign(firstRow, emitSearch(layout, column, rows, header));
            if (column.sharesWindow) {
                routine.runUnless(routine.call(ReadCompiler.class, "haveEqualCutoffs", cutoffs, column.index), search);
            } else if (!column.equals(section.columns.getFirst())) {
                search.run();
            }
            emitResult(layout, column, rows, header, firstRow);
        }
        routine.returnValue(layout.getEndAddress(routine, address, header));
    }

    private Local emitSearch(SectionLayout layout, ColumnPlan column, Local rows, Header header) {
        return routine.call(
                RowFormat.class,
                layout.kind() == Kind.TOTALS ? "findUniqueRowAfter" : "findRowAfter",
                rows,
                header.rowCount(),
                header.widths(),
                header.baseTime(),
                routine.call(ReadCompiler.class, "getCutoff", cutoffs, column.index, asOf, column.exactMillis));
    }

    private void emitResult(SectionLayout layout, ColumnPlan column, Local rows, Header header, Local firstRow) {
        switch (layout.kind()) {
            case TOTALS ->
                routine.call(
                        ReadCompiler.class,
                        "storeTotal",
                        results,
                        column.resultIndex,
                        rows,
                        layout.getLastRowAddress(routine, address, header),
                        header.widths(),
                        firstRow,
                        column.cell);
            case DISTINCT ->
                routine.call(
                        ReadCompiler.class, "storeRowCount", results, column.resultIndex, firstRow, header.rowCount());
            case MINIMUM, MAXIMUM, FIRST, LAST ->
                routine.runIf(
                        routine.call(ReadCompiler.class, "isRow", firstRow, header.rowCount()),
                        () -> emitSelectedValue(
                                layout, column, layout.getRowAddress(routine, address, header, firstRow), header));
        }
    }

    private void emitSelectedValue(SectionLayout layout, ColumnPlan column, Local row, Header header) {
        if (column.kind == ValueKind.TEXT) {
            routine.call(RecordReader.class, "storeText", reader, column.index, row, header.widths(), results);
            return;
        }
        boolean isTime = column.kind == ValueKind.TIME && (layout.kind() == Kind.FIRST || layout.kind() == Kind.LAST);
        routine.call(
                ReadCompiler.class,
                "storeSelection",
                results,
                column.resultIndex,
                row,
                header.widths(),
                column.cell,
                header.baseTime(),
                isTime);
    }
}
