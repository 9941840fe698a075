package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.EventTimes;
import com.nivaro.velocity.processor.window.TextWords;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.record.DistinctSection;
import com.nivaro.velocity.processor.window.record.ExtremumSection;
import com.nivaro.velocity.processor.window.record.FirstLastSection;
import com.nivaro.velocity.processor.window.record.RecordColumn;
import com.nivaro.velocity.processor.window.record.RecordColumn.ValueKind;
import com.nivaro.velocity.processor.window.record.RecordStore;
import com.nivaro.velocity.processor.window.record.Section;
import com.nivaro.velocity.processor.window.record.TotalsSection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Assigns the columns that one revision adds to new sections of the records. Snapshots hold the records' bytes, so the
 * result for a given list of columns is part of the stored format.
 *
 * <p>Counts and sums that differ only in the length of their window share a cell, and the cells whose longest windows are
 * equal share rows. A {@code first} or {@code last} shares rows with those that select the same events. Columns that are
 * added to a live schema are backfilled one by one, so they share no cell and no selection.
 */
final class SectionPlanner {
    /** The columns that have the same cells. {@code longest} has the longest window. */
    private record Cell(Column longest, List<Column> columns) {
        int getWidth() {
            return isFirstOrLast(longest) ? FirstLastSection.countCells(getValueKind(longest)) : 1;
        }
    }

    private static final Comparator<Column> BY_WINDOW_LENGTH =
            Comparator.comparingLong(column -> column.window().getTypicalLengthMillis());

    private final boolean isAdded;
    private final TextWords textWords;
    private final Map<Column.Condition, EventTimes> timesByCondition = new HashMap<>();

    private SectionPlanner(boolean isAdded, TextWords textWords) {
        this.textWords = textWords;
        this.isAdded = isAdded;
    }

    /** Returns the state of each of {@code columns}. They accept a backfill if {@code isAdded}. */
    static List<RecordColumn> addColumns(List<Column> columns, boolean isAdded, RecordStore records) {
        SectionPlanner planner = new SectionPlanner(isAdded, records.getTextWords());
        Map<Column, RecordColumn> stateByColumn = new HashMap<>();
        List<Section> sections = new ArrayList<>();
        for (List<Cell> cells : planner.groupCells(planner.listCells(columns))) {
            Section section = planner.createSection(records.getSectionCount() + sections.size(), cells);
            sections.add(section);
            Map<Column, Integer> cellByColumn = new LinkedHashMap<>();
            int valueCell = 0;
            for (Cell cell : cells) {
                for (Column column : cell.columns) {
                    cellByColumn.put(column, valueCell);
                }
                valueCell += cell.getWidth();
            }
            cellByColumn.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey(BY_WINDOW_LENGTH))
                    .forEach(entry -> stateByColumn.put(
                            entry.getKey(),
                            section.addColumn(
                                    planner.createTable(entry.getKey()),
                                    getValueKind(entry.getKey()),
                                    entry.getValue())));
        }
        records.addSections(sections);
        return columns.stream().map(stateByColumn::get).toList();
    }

    private AggregateTable createTable(Column column) {
        AggregateTable table = column.createTable(isAdded, textWords);
        if (!isAdded) {
            table.getClock()
                    .shareEventTimes(timesByCondition.computeIfAbsent(column.condition(), _ -> new EventTimes()));
        }
        return table;
    }

    private List<Cell> listCells(List<Column> columns) {
        return columns.stream()
                .collect(Collectors.groupingBy(this::describeCell, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(sharing -> new Cell(sharing.stream().max(BY_WINDOW_LENGTH).orElseThrow(), sharing))
                .toList();
    }

    /** Returns a value that is equal for the columns that share a cell. */
    private Column describeCell(Column column) {
        return !isAdded && column.function().isInvertible() && column.window() instanceof TimeWindow.Sliding sliding
                ? column.withWindow(new TimeWindow.Sliding(0, sliding.resolutionMillis()))
                : column;
    }

    /** Returns the cells of each section. Those with the most rows come last, where adding a row moves the fewest bytes. */
    private List<List<Cell>> groupCells(List<Cell> cells) {
        List<List<Cell>> groups = new ArrayList<>();
        Map<Object, List<Cell>> openGroups = new HashMap<>();
        for (Cell cell : cells) {
            List<Cell> group = openGroups.get(describeRows(cell.longest));
            if (group == null || sumWidths(group) + cell.getWidth() > Section.MAX_VALUE_CELL_COUNT) {
                group = new ArrayList<>();
                groups.add(group);
                openGroups.put(describeRows(cell.longest), group);
            }
            group.add(cell);
        }
        groups.sort(Comparator.comparingLong(group -> countBuckets(group.getFirst().longest)));
        return groups;
    }

    /** Returns a value that is equal for the cells that may share rows. */
    private Object describeRows(Column column) {
        if (column.function().isInvertible()) {
            return column.window();
        }
        return isFirstOrLast(column) && !isAdded
                ? List.of(column.function(), column.condition(), column.window())
                : column;
    }

    private Section createSection(int id, List<Cell> cells) {
        Column column = cells.getFirst().longest;
        if (column.function().isInvertible()) {
            return new TotalsSection(id, column.window(), cells.size());
        }
        if (isFirstOrLast(column)) {
            boolean isLast = column.function() == AggregateFunction.LAST;
            return new FirstLastSection(id, column.window(), isLast, isAdded, sumWidths(cells));
        }
        return column.function() == AggregateFunction.COUNT_DISTINCT
                ? new DistinctSection(id, column.window(), column.cap(), column.isText(), textWords)
                : new ExtremumSection(id, column.window(), column.function() == AggregateFunction.MAX);
    }

    private static int sumWidths(List<Cell> cells) {
        return cells.stream().mapToInt(Cell::getWidth).sum();
    }

    private static long countBuckets(Column column) {
        return column.function().isInvertible() && column.window() instanceof TimeWindow.Sliding sliding
                ? sliding.lengthMillis() / sliding.resolutionMillis()
                : 0;
    }

    private static boolean isFirstOrLast(Column column) {
        return column.function() == AggregateFunction.FIRST || column.function() == AggregateFunction.LAST;
    }

    private static ValueKind getValueKind(Column column) {
        if (column.field() == null) {
            return ValueKind.COUNT;
        }
        return column.isText() ? ValueKind.TEXT : column.readsTime() ? ValueKind.TIME : ValueKind.NUMBER;
    }
}
