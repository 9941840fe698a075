package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.window.EventTimes;
import com.nivaro.velocity.processor.window.record.RecordColumn;
import com.nivaro.velocity.processor.window.record.Section;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Stages a new event in the sections of one version of a key's columns, once per cell however many columns share that. */
final class OperandStager {
    /** For each cell: the first of its columns, its section and its index there. */
    private final int[] columns;

    private final Section[] sections;
    private final int[] cells;
    private final boolean[] isText;

    /** For each distinct instance, the first column that has it. */
    private final int[] timeColumns;

    private final EventTimes[] eventTimes;

    /** {@code states} are those of the columns from {@code firstColumn} on. */
    OperandStager(int firstColumn, List<RecordColumn> states) {
        Set<Object> seen = new HashSet<>();
        List<Integer> cellIndexes = new ArrayList<>();
        List<Integer> timeIndexes = new ArrayList<>();
        for (int index = 0; index < states.size(); index++) {
            RecordColumn state = states.get(index);
            if (seen.add(List.of(state.section(), state.cell()))) {
                cellIndexes.add(index);
            }
            if (seen.add(state.table().getClock().getEventTimes())) {
                timeIndexes.add(index);
            }
        }
        List<RecordColumn> cellStates = cellIndexes.stream().map(states::get).toList();
        columns = cellIndexes.stream().mapToInt(index -> firstColumn + index).toArray();
        sections = cellStates.stream().map(RecordColumn::section).toArray(Section[]::new);
        cells = cellStates.stream().mapToInt(RecordColumn::cell).toArray();
        isText = new boolean[cells.length];
        for (int index = 0; index < isText.length; index++) {
            isText[index] = cellStates.get(index).kind() == RecordColumn.ValueKind.TEXT;
        }
        timeColumns =
                timeIndexes.stream().mapToInt(index -> firstColumn + index).toArray();
        eventTimes = timeIndexes.stream()
                .map(index -> states.get(index).table().getClock().getEventTimes())
                .toArray(EventTimes[]::new);
    }

    static void stageOperand(Section section, int cell, boolean isText, Operands event, int column) {
        if (isText) {
            section.stageText(cell, event.getTextArray(), event.getTextOffset(column), event.getTextLength(column));
        } else {
            long value = event.getNumber(column);
            section.stageNumber(cell, value, value >> 63);
        }
    }

    /** An input of an earlier version can stage a cell whose columns have all been dropped. Nothing reads that cell. */
    void stageEvent(Operands event, long time) {
        for (int index = 0; index < timeColumns.length; index++) {
            if (event.isInColumn(timeColumns[index])) {
                eventTimes[index].addTime(time);
            }
        }
        for (int index = 0; index < columns.length; index++) {
            if (event.isInColumn(columns[index])) {
                stageOperand(sections[index], cells[index], isText[index], event, columns[index]);
            }
        }
    }
}
