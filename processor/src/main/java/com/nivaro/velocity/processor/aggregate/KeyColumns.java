package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The columns of one layout of a key, in the order in which they were added, which inputs and snapshots store. The
 * {@linkplain Column#isReplayed replayed} ones come first, by window length.
 *
 * @param generation the number of predecessors
 * @param replayedSlots for each replayed column, its index in the first generation
 * @param initialCount the number of columns that the stream began with
 * @param keptCount the number of columns that the predecessor has too
 */
record KeyColumns(List<Column> columns, int generation, List<Integer> replayedSlots, int initialCount, int keptCount) {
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
                columns, 0, IntStream.range(0, replayedCount).boxed().toList(), columns.size(), 0);
    }

    /** Keeps those of {@code requiredColumns} that exist, unless their index is among {@code rebuiltColumns}, and adds the others. */
    KeyColumns createSuccessor(Collection<Column> requiredColumns, List<Integer> rebuiltColumns) {
        Set<Column> addedColumns = new LinkedHashSet<>(requiredColumns);
        List<Column> nextColumns = new ArrayList<>();
        List<Integer> nextSlots = new ArrayList<>();
        int nextInitialCount = 0;
        for (int index = 0; index < columns.size(); index++) {
            if (!rebuiltColumns.contains(index) && addedColumns.remove(columns.get(index))) {
                nextColumns.add(columns.get(index));
                nextInitialCount += index < initialCount ? 1 : 0;
                if (index < replayedSlots.size()) {
                    nextSlots.add(replayedSlots.get(index));
                }
            }
        }
        int nextKeptCount = nextColumns.size();
        nextColumns.addAll(addedColumns);
        return new KeyColumns(
                List.copyOf(nextColumns), generation + 1, List.copyOf(nextSlots), nextInitialCount, nextKeptCount);
    }

    boolean hasSameColumns(KeyColumns predecessor) {
        return keptCount == columns.size() && keptCount == predecessor.columns.size();
    }
}
