package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.schema.AggregateHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The columns of one layout of a key, in the order in which they were added, which inputs and snapshots store. The
 * {@linkplain Column#isReplayed replayed} ones come first, by window length.
 *
 * @param ids for each column, the number of those that the key had added before it. That of a replayed one is its index in the {@code WindowStore}
 * @param generation the number of predecessors
 * @param initialIdCount the number of columns that the stream began with
 * @param nextId that of the next added column
 */
record KeyColumns(
        List<Column> columns, List<Integer> ids, int generation, int replayedCount, int initialIdCount, int nextId) {
    /** See {@link ColumnStore#createEmpty}. */
    static KeyColumns createInitial(KeyDefinition key, Collection<Column> requiredColumns, boolean beganWithLocalKey) {
        List<Column> columns = requiredColumns.stream()
                .distinct()
                .sorted(Comparator.comparingLong(ColumnStore::getReplayedMillis))
                .toList();
        int replayedCount =
                beganWithLocalKey && !key.isSecondary() && !columns.stream().allMatch(Column::isReplayed)
                        ? 0
                        : (int) columns.stream().filter(Column::isReplayed).count();
        return new KeyColumns(
                columns,
                IntStream.range(0, columns.size()).boxed().toList(),
                0,
                replayedCount,
                columns.size(),
                columns.size());
    }

    /** Keeps or shortens the columns that {@code entry} needs and does not rebuild, and adds its others. */
    KeyColumns createSuccessor(AggregateHistory.Entry entry) {
        List<Column> requiredColumns = KeyWindows.listColumns(entry.aggregates());
        Map<Column, Column> shortenedByPrevious = WindowShortenings.mapShortenedColumns(entry);
        Set<Column> addedColumns = new LinkedHashSet<>(requiredColumns);
        List<Column> nextColumns = new ArrayList<>();
        List<Integer> nextIds = new ArrayList<>();
        int nextReplayedCount = 0;
        for (int index = 0; index < columns.size(); index++) {
            Column column = index < replayedCount
                    ? columns.get(index)
                    : shortenedByPrevious.getOrDefault(columns.get(index), columns.get(index));
            if (!entry.rebuiltColumns().contains(index) && addedColumns.remove(column)) {
                nextColumns.add(column);
                nextIds.add(ids.get(index));
                nextReplayedCount += index < replayedCount ? 1 : 0;
            }
        }
        nextColumns.addAll(addedColumns);
        IntStream.range(nextId, nextId + addedColumns.size()).forEach(nextIds::add);
        return new KeyColumns(
                List.copyOf(nextColumns),
                List.copyOf(nextIds),
                generation + 1,
                nextReplayedCount,
                initialIdCount,
                nextId + addedColumns.size());
    }

    /** Returns the index of the column with {@code id}, or a negative number. */
    int findIndex(int id) {
        return Collections.binarySearch(ids, id);
    }

    List<Integer> listReplayedIds() {
        return ids.subList(0, replayedCount);
    }
}
