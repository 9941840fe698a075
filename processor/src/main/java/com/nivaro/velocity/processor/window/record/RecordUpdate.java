package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.EventTimes;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.record.UpdateCompiler.CellPlan;
import com.nivaro.velocity.processor.window.record.UpdateCompiler.SectionPlan;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds new events to the records of a {@link RecordStore} for one version of the schema, with the code of {@link UpdateCompiler}. */
public final class RecordUpdate {
    /**
     * What one column takes of {@link EventOperands}.
     *
     * @param valueIndex for a count or a sum, that of a value that is 0 if the condition fails
     * @param conditionBit 0 if the column takes every event
     */
    public record ColumnInput(RecordColumn column, int valueIndex, long conditionBit) {}

    private final RecordStore store;
    private final OpenRecord record;
    private final List<ColumnInput> inputs;
    private final long conditionBits;
    private final EventTimes[] eventTimes;
    private final long[] timeConditionBits;

    /** Those that had not been dropped at {@link #storeVersion}, by rising id. */
    private Section[] sections = {};

    private CellPlan[][] cellsBySection = {};
    /** Null until the first event, because most earlier versions get none. */
    private UpdateCompiler.@Nullable UpdateCode code;

    private long storeVersion;

    // Of the event that is being added.
    private WindowKey key = new WindowKey();
    private EventOperands event = new EventOperands(0);
    private long time;
    private long logTime;

    public RecordUpdate(RecordStore store, List<ColumnInput> inputs) {
        this.store = store;
        this.inputs = inputs;
        record = store.record;
        conditionBits = combineConditions(inputs);
        Map<EventTimes, Long> bitByTimes = new LinkedHashMap<>();
        inputs.forEach(input -> bitByTimes.put(input.column.table().getClock().getEventTimes(), input.conditionBit));
        eventTimes = bitByTimes.keySet().toArray(EventTimes[]::new);
        timeConditionBits =
                bitByTimes.values().stream().mapToLong(Long::longValue).toArray();
    }

    public void addEvent(WindowKey eventKey, long eventTime, EventOperands operands, long currentLogTime) {
        long failedBits = operands.failedConditionBits;
        for (int index = 0; index < eventTimes.length; index++) {
            if ((failedBits & timeConditionBits[index]) == 0) {
                eventTimes[index].addTime(eventTime);
            }
        }
        if (!UpdateCompiler.takesEvent(conditionBits, failedBits)) {
            return;
        }
        if (code == null || storeVersion != store.getVersion()) {
            code = compileSections();
        }
        key = eventKey;
        event = operands;
        time = eventTime;
        logTime = currentLogTime;
        store.followClocks();
        record.openOrCreateKey(eventKey);
        code.updateRecord(
                this, record.getAddress() + record.getContentOffset(), eventTime, operands.values, record, failedBits);
        record.storeChanges();
    }

    // The steps that the generated code calls. Each has the index of a section, and most the address at which it is or
    // would be.

    long computeRowTime(int index) {
        return sections[index].computeRowTime(time);
    }

    long getBucketStart(int index) {
        return sections[index].window.getBucketStart(time);
    }

    /** Adds the cells from {@code firstCell} on in every case, and returns the address after the section. */
    long addStagedCells(int index, long address, int firstCell) {
        Section section = sections[index];
        for (CellPlan cell : cellsBySection[index]) {
            if (cell.cell() >= firstCell) {
                section.stageValue(cell.cell(), cell.kind(), event, cell.valueIndex());
            }
        }
        int previousLength = store.openSectionForChange(section, getOffset(address));
        section.addStagedValues(store.rows, key, time, logTime, store.buffer);
        return closeSection(section, previousLength);
    }

    /**
     * Repeats the last row of a {@link TotalsSection} with {@code rowTime}, and returns the new address of the section. Returns
     * 0 without a change unless that row belongs there, and its section needs no other change.
     */
    long appendRow(int index, long address, long widths, long rowTime) {
        Section section = sections[index];
        int rowBytes = RowFormat.getRowBytes(widths);
        if (!section.canAppendRow(address, widths, rowTime, record.getLength() + rowBytes, logTime)
                || !hasValue(index)) {
            return 0;
        }
        int offset = getOffset(address);
        int rowCount = RowFormat.readRowCount(address);
        int length = section.headerBytes + rowCount * rowBytes;
        long timeCell = rowTime - RowFormat.readBaseTime(address, section.baseBytes);
        record.resizeRange(offset + length, rowBytes);
        section.storedBytes += rowBytes;
        long nextAddress = record.getAddress() + offset;
        RowFormat.repeatRow(nextAddress + length, widths);
        RowFormat.writeCell(nextAddress + length, widths, RowFormat.TIME_CELL, timeCell);
        RowFormat.writeRowCount(nextAddress, rowCount + 1);
        return nextAddress;
    }

    /** Loads a value of a {@link DistinctSection}, and returns its row, or -1. */
    int findValue(int index, long value, long firstRow, int rowCount, long widths) {
        return ((DistinctSection) sections[index]).findValue(event.texts, value, firstRow, rowCount, widths);
    }

    /** Like {@link #addStagedCells}, for the value of {@link #findValue}, which has no row or an earlier one. */
    long insertValue(int index, long address, long rowTime, int foundRow) {
        DistinctSection section = (DistinctSection) sections[index];
        int previousLength = store.openSectionForChange(section, getOffset(address));
        return section.tryInsertValue(store.rows, rowTime, foundRow, logTime)
                ? closeSection(section, previousLength)
                : addStagedCells(index, address, 1);
    }

    boolean tryWriteText(long row, long widths, int cell, long range) {
        return FirstLastSection.tryWriteText(
                row, widths, cell, event.texts, EventOperands.getOffset(range), EventOperands.getLength(range));
    }

    /** Returns the conditions of which one must hold for any of {@code columns} to take an event, or 0 if none must. */
    private static long combineConditions(List<ColumnInput> columns) {
        return columns.stream().anyMatch(input -> input.conditionBit == 0)
                ? 0
                : columns.stream().mapToLong(ColumnInput::conditionBit).reduce(0, (left, right) -> left | right);
    }

    private UpdateCompiler.UpdateCode compileSections() {
        storeVersion = store.getVersion();
        sections = Arrays.stream(store.getLiveSections())
                .filter(section -> !listInputs(section).isEmpty())
                .toArray(Section[]::new);
        List<SectionPlan> plans = Arrays.stream(sections).map(this::planSection).toList();
        cellsBySection = plans.stream()
                .map(plan -> plan.cells().toArray(CellPlan[]::new))
                .toArray(CellPlan[][]::new);
        return UpdateCompiler.compileSections(plans);
    }

    private SectionPlan planSection(Section section) {
        List<ColumnInput> sectionInputs = listInputs(section);
        List<CellPlan> cells = sectionInputs.stream()
                .map(input -> new CellPlan(input.column.cell(), input.column.kind(), input.valueIndex))
                .distinct()
                .sorted(Comparator.comparingInt(CellPlan::cell))
                .toList();
        return new SectionPlan(
                section.describeLayout(), section.getBucketMillis(), combineConditions(sectionInputs), cells);
    }

    private List<ColumnInput> listInputs(Section section) {
        return inputs.stream()
                .filter(input -> input.column.section().equals(section))
                .toList();
    }

    private boolean hasValue(int index) {
        for (CellPlan cell : cellsBySection[index]) {
            if (event.values[cell.valueIndex()] != 0) {
                return true;
            }
        }
        return false;
    }

    private long closeSection(Section section, int previousLength) {
        section.storedBytes += store.rows.getLength() - previousLength;
        return record.getAddress() + store.rows.getEndOffset();
    }

    private int getOffset(long address) {
        return (int) (address - record.getAddress());
    }
}
