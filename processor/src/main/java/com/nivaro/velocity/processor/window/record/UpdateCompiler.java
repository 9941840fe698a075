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

/**
 * Generates the code that adds a new event to a record ({@code journal/design/generated-code.md}). It handles an event
 * that belongs to the end of a section and fits its cells, and passes every other to {@link RecordUpdate#addStagedCells}.
 */
final class UpdateCompiler {
    /** The generated code. */
    abstract static class UpdateCode {
        /** {@code address} is that of the first section of the open {@code record}. */
        abstract void updateRecord(
                RecordUpdate update, long address, long time, long[] values, OpenRecord record, long failedBits);
    }

    /** {@code valueIndex} is an index in {@link EventOperands#values}. */
    record CellPlan(int cell, ValueKind kind, int valueIndex) {}

    /**
     * @param bucketMillis the length of each bucket, {@link Long#MAX_VALUE} for a lifetime, or 0 for a calendar window
     * @param conditionBits the conditions of which one must hold, or 0 if none must
     */
    record SectionPlan(SectionLayout layout, long bucketMillis, long conditionBits, List<CellPlan> cells) {}

    private static final GeneratedClasses<List<SectionPlan>, UpdateCode> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), UpdateCode.class, UpdateCompiler::generateClass);
    private static final Class<?>[] PARAMETER_TYPES = {RecordUpdate.class, long.class, long.class, long[].class};

    private final Routine routine;
    private final Local update;
    private final Local address;
    private final Local time;
    private final Local values;

    private UpdateCompiler(Routine routine) {
        this.routine = routine;
        update = routine.getParameter(0);
        address = routine.getParameter(1);
        time = routine.getParameter(2);
        values = routine.getParameter(3);
    }

    /** {@code sections} are by rising id. The code names each by its index in the list. */
    static UpdateCode compileSections(List<SectionPlan> sections) {
        return CLASSES.getInstance(sections);
    }

    // The steps that the generated code calls.

    static boolean takesEvent(long conditionBits, long failedBits) {
        return conditionBits == 0 || (conditionBits & ~failedBits) != 0;
    }

    static boolean hasSection(OpenRecord record, long address, int id) {
        return RowFormat.hasSection(address, record.getAddress() + record.getLength(), id);
    }

    static long getValue(long[] values, int index) {
        return values[index];
    }

    /** Event times are not negative. */
    static long divideTime(long time, long bucketMillis) {
        return time / bucketMillis;
    }

    static long readTime(long row, long widths, long baseTime) {
        return baseTime + RowFormat.readCell(row, widths, TIME_CELL);
    }

    static boolean areEqual(long left, long right) {
        return left == right;
    }

    static boolean isLess(long left, long right) {
        return left < right;
    }

    /** {@code rowAddress} is valid unless {@code row} is -1. */
    static boolean hasRowSince(long rowAddress, int row, long widths, long baseTime, long rowTime) {
        return row >= 0 && readTime(rowAddress, widths, baseTime) >= rowTime;
    }

    static int getNextRow(int row) {
        return row + 1;
    }

    /** Returns whether the row makes an event with this value in the same or an earlier bucket irrelevant. */
    static boolean dominatesValue(long row, long widths, long value, boolean isMaximum) {
        return ExtremumSection.dominates(RowFormat.readCell(row, widths, 1), value, isMaximum);
    }

    /** A time is stored relative to that of its row. */
    static boolean tryWriteNumber(long row, long widths, int cell, long value, long time, boolean isTime) {
        long number = isTime ? value - time : value;
        boolean fits = RowFormat.fitsCell(widths, cell, number);
        if (fits) {
            RowFormat.writeCell(row, widths, cell, number);
        }
        return fits;
    }

    /** Gives the only row of a section a new time. */
    static void moveRow(long address, int baseBytes, long row, long widths, long time) {
        RowFormat.writeBaseTime(address, baseBytes, time - RowFormat.readCell(row, widths, TIME_CELL));
    }

    private static void generateClass(List<SectionPlan> sections, GeneratedClass target) {
        List<GeneratedClass.Part> parts = sections.stream()
                .map(section -> target.addPart(
                        long.class,
                        PARAMETER_TYPES,
                        routine -> new UpdateCompiler(routine).emitSection(section, sections.indexOf(section))))
                .toList();
        target.implementMethod("updateRecord", routine -> new UpdateCompiler(routine).emitRecord(sections, parts));
    }

    private void emitRecord(List<SectionPlan> sections, List<GeneratedClass.Part> parts) {
        Local record = routine.getParameter(4);
        Local failedBits = routine.getParameter(5);
        for (int index = 0; index < sections.size(); index++) {
            SectionLayout layout = sections.get(index).layout;
            GeneratedClass.Part part = parts.get(index);
            int sectionIndex = index;
            Local isStored = routine.call(UpdateCompiler.class, "hasSection", record, address, layout.id());
            Local isTaken =
                    routine.call(UpdateCompiler.class, "takesEvent", sections.get(index).conditionBits, failedBits);
            routine.runEither(
                    isTaken,
                    () -> routine.runEither(
                            isStored,
                            () -> routine.assign(address, routine.call(part, update, address, time, values)),
                            () -> routine.assign(address, emitStaging(sectionIndex, 1))),
                    () -> routine.runIf(
                            isStored,
                            () -> routine.assign(
                                    address,
                                    routine.call(
                                            RowFormat.class,
                                            "skipSection",
                                            address,
                                            layout.baseBytes(),
                                            layout.cellCount()))));
        }
        routine.returnVoid();
    }

    /** The part returns the address after the section, in the record as it then is. */
    private void emitSection(SectionPlan section, int index) {
        SectionLayout layout = section.layout;
        routine.runIf(
                routine.call(RowFormat.class, "isSpilled", address), () -> routine.returnValue(emitStaging(index, 1)));
        Header header = layout.readHeader(routine, address);
        switch (layout.kind()) {
            case TOTALS -> emitTotals(section, index, header);
            case MINIMUM, MAXIMUM -> emitExtremum(section, index, header);
            case DISTINCT -> emitDistinct(section, index, header);
            case FIRST -> emitFirst(section, index, header);
            case LAST -> emitLast(section, index, header);
        }
        routine.returnValue(layout.getEndAddress(routine, address, header));
    }

    private void emitTotals(SectionPlan section, int index, Header header) {
        Local rowTime = emitRowTime(section, index);
        routine.runUnless(
                routine.call(UpdateCompiler.class, "areEqual", emitLatestTime(section, header), rowTime), () -> {
                    Local nextAddress = routine.call(
                            RecordUpdate.class, "appendRow", update, index, address, header.widths(), rowTime);
                    stageIf(routine.call(UpdateCompiler.class, "areEqual", nextAddress, 0L), index);
                    routine.assign(address, nextAddress);
                    routine.assign(
                            header.rowCount(), routine.call(UpdateCompiler.class, "getNextRow", header.rowCount()));
                });
        Local row = section.layout.getLastRowAddress(routine, address, header);
        for (CellPlan cell : section.cells) {
            routine.runUnless(
                    routine.call(RowFormat.class, "tryAddToCell", row, header.widths(), cell.cell, emitValue(cell)),
                    () -> routine.returnValue(emitStaging(index, cell.cell)));
        }
    }

    private void emitExtremum(SectionPlan section, int index, Header header) {
        stageIf(
                routine.call(
                        UpdateCompiler.class, "isLess", emitLatestTime(section, header), emitRowTime(section, index)),
                index);
        stageUnless(
                routine.call(
                        UpdateCompiler.class,
                        "dominatesValue",
                        section.layout.getLastRowAddress(routine, address, header),
                        header.widths(),
                        emitValue(section.cells.getFirst()),
                        section.layout.kind() == Kind.MAXIMUM),
                index);
    }

    private void emitDistinct(SectionPlan section, int index, Header header) {
        Local rowTime = emitRowTime(section, index);
        Local row = routine.call(
                RecordUpdate.class,
                "findValue",
                update,
                index,
                emitValue(section.cells.getFirst()),
                section.layout.getRowAddress(routine, address, header, 0),
                header.rowCount(),
                header.widths());
        routine.runUnless(
                routine.call(
                        UpdateCompiler.class,
                        "hasRowSince",
                        section.layout.getRowAddress(routine, address, header, row),
                        row,
                        header.widths(),
                        header.baseTime(),
                        rowTime),
                () -> routine.returnValue(
                        routine.call(RecordUpdate.class, "insertValue", update, index, address, rowTime, row)));
    }

    /** An event after the last row and in its bucket changes nothing. */
    private void emitFirst(SectionPlan section, int index, Header header) {
        Local latestTime = emitLatestTime(section, header);
        stageIf(routine.call(UpdateCompiler.class, "isLess", time, latestTime), index);
        if (section.bucketMillis != Long.MAX_VALUE) {
            Local bucketStart = routine.call(RecordUpdate.class, "getBucketStart", update, index);
            stageIf(routine.call(UpdateCompiler.class, "isLess", latestTime, bucketStart), index);
        }
    }

    /** If a cell is too narrow, the staged event replaces those that have been written, or both have expired. */
    private void emitLast(SectionPlan section, int index, Header header) {
        stageIf(routine.call(UpdateCompiler.class, "isLess", time, emitLatestTime(section, header)), index);
        SectionLayout layout = section.layout;
        Local row = layout.getLastRowAddress(routine, address, header);
        for (CellPlan cell : section.cells) {
            stageUnless(
                    cell.kind == ValueKind.TEXT
                            ? routine.call(
                                    RecordUpdate.class,
                                    "tryWriteText",
                                    update,
                                    row,
                                    header.widths(),
                                    cell.cell,
                                    emitValue(cell))
                            : routine.call(
                                    UpdateCompiler.class,
                                    "tryWriteNumber",
                                    row,
                                    header.widths(),
                                    cell.cell,
                                    emitValue(cell),
                                    time,
                                    cell.kind == ValueKind.TIME),
                    index);
        }
        if (layout.acceptsBackfill()) {
            routine.call(RowFormat.class, "writeCell", row, header.widths(), layout.cellCount() - 1, 0L);
        }
        routine.call(UpdateCompiler.class, "moveRow", address, layout.baseBytes(), row, header.widths(), time);
    }

    private Local emitValue(CellPlan cell) {
        return routine.call(UpdateCompiler.class, "getValue", values, cell.valueIndex);
    }

    private Local emitRowTime(SectionPlan section, int index) {
        return section.bucketMillis == 0
                ? routine.call(RecordUpdate.class, "computeRowTime", update, index)
                : routine.call(UpdateCompiler.class, "divideTime", time, section.bucketMillis);
    }

    private Local emitLatestTime(SectionPlan section, Header header) {
        Local row = section.layout.getLastRowAddress(routine, address, header);
        return routine.call(UpdateCompiler.class, "readTime", row, header.widths(), header.baseTime());
    }

    private Local emitStaging(int index, int firstCell) {
        return routine.call(RecordUpdate.class, "addStagedCells", update, index, address, firstCell);
    }

    private void stageIf(Local condition, int index) {
        routine.runIf(condition, () -> routine.returnValue(emitStaging(index, 1)));
    }

    private void stageUnless(Local condition, int index) {
        routine.runUnless(condition, () -> routine.returnValue(emitStaging(index, 1)));
    }
}
