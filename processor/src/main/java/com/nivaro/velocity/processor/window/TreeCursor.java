package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The entries of the open key of an {@link AggregateTable}. */
final class TreeCursor implements EntryCursor {
    private final AggregateTable table;
    private long entry = NONE;

    TreeCursor(AggregateTable table) {
        this.table = table;
    }

    @Override
    public boolean trySeekEntry(long[] sortKey) {
        entry = table.entries.findCeiling(sortKey);
        return entry != NONE;
    }

    @Override
    public boolean tryAdvance() {
        entry = table.entries.findNext(entry);
        return entry != NONE;
    }

    @Override
    public void seekLastEntry() {
        entry = table.findLastEntry();
    }

    @Override
    public void copySortKey(long[] sortKey) {
        table.entries.copySortKey(entry, sortKey);
    }

    @Override
    public void writeSignificantEntry(ByteWriter writer) {
        if (table.affectsResults(entry)) {
            table.writeEntry(entry, writer);
        }
    }

    @Override
    public void close() {
        table.trees.closeUnchanged();
    }
}
