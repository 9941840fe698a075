package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.schema.AggregateHistory;
import com.nivaro.velocity.processor.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The layouts that the keys of one stream have had. Only the latest of each key has a permanent {@link ColumnStore}. An earlier
 * one is derived again from the {@link AggregateHistory} when an input names it, so it takes almost no heap.
 */
final class StreamLayouts {
    /** The sources of a key's deltas seldom have more different versions at one time. */
    private static final int MAX_CACHED_COUNT_PER_KEY = 4;

    private record Layout(int id, KeyColumns columns) {}

    private static final class KeyLayouts {
        final LinkedHashMap<Integer, KeyWindows> earlierWindows =
                new LinkedHashMap<>(0, 0.75f, /* accessOrder= */ true);
        ColumnStore store;
        int layoutId;

        /** Inputs mostly name rising layouts, so the derivation of the next one continues from this. */
        @Nullable
        Layout lastDerived;

        KeyLayouts(ColumnStore store) {
            this.store = store;
        }
    }

    private final int partitionCount;
    private final long hashSeed;
    private final boolean beganWithLocalKey;

    /** By key index. */
    private final List<KeyLayouts> keys = new ArrayList<>();

    /** By layout id: the index of the entry of the history that added it. */
    private int[] entryIndexes = {};

    private int layoutCount;

    StreamLayouts(Schema schema, int streamId, int partitionCount, long hashSeed) {
        this.partitionCount = partitionCount;
        this.hashSeed = hashSeed;
        beganWithLocalKey = schema.getHistory().entries().stream()
                .anyMatch(entry -> entry.streamId() == streamId
                        && entry.isInitial()
                        && getKey(schema, entry).isLocal());
    }

    int getLayoutCount() {
        return layoutCount;
    }

    /** Applies the next entry of this stream in the history of {@code schema}. */
    void changeColumns(Schema schema, int entryIndex) {
        AggregateHistory.Entry entry = schema.getHistory().entries().get(entryIndex);
        KeyDefinition key = getKey(schema, entry);
        boolean isNewKey = key.index() == keys.size();
        if (isNewKey) {
            keys.add(new KeyLayouts(ColumnStore.createEmpty(
                    key, listInitialColumns(entry), entry.isInitial() && beganWithLocalKey, hashSeed)));
        }
        KeyLayouts layouts = keys.get(key.index());
        if (!entry.isInitial()) {
            KeyColumns previous = layouts.store.getLayout();
            KeyColumns next = previous.createSuccessor(entry);
            if (!isNewKey && entry.rebuiltColumns().isEmpty() && next.columns().equals(previous.columns())) {
                return;
            }
            layouts.earlierWindows.clear();
            layouts.lastDerived = isNewKey ? null : new Layout(layouts.layoutId, previous);
            layouts.store = layouts.store.createSuccessor(next, countSources(key));
        }
        if (layoutCount == entryIndexes.length) {
            entryIndexes = Arrays.copyOf(entryIndexes, 2 * layoutCount + 1);
        }
        entryIndexes[layoutCount] = entryIndex;
        layouts.layoutId = layoutCount++;
    }

    /** Creates the windows of the latest layout of {@code key}. */
    KeyWindows createWindows(KeyDefinition key) {
        KeyLayouts layouts = keys.get(key.index());
        return new KeyWindows(key, layouts.layoutId, layouts.store, countSources(key));
    }

    /** Returns the windows of a layout that only inputs use. They are valid until the next {@link #changeColumns}. */
    KeyWindows getEarlierWindows(Schema schema, int layoutId) {
        KeyDefinition key = getKey(schema, getEntry(schema, layoutId));
        KeyLayouts layouts = keys.get(key.index());
        KeyWindows windows = layouts.earlierWindows.get(layoutId);
        if (windows == null) {
            windows = new KeyWindows(
                    new KeyDefinition(key.streamId(), key.index(), key.name(), key.fields(), List.of(), key.isLocal()),
                    layoutId,
                    layouts.store.createPredecessor(deriveColumns(schema, key, layoutId), countSources(key)),
                    countSources(key));
            layouts.earlierWindows.put(layoutId, windows);
            if (layouts.earlierWindows.size() > MAX_CACHED_COUNT_PER_KEY) {
                layouts.earlierWindows.pollFirstEntry();
            }
        }
        return windows;
    }

    private KeyColumns deriveColumns(Schema schema, KeyDefinition key, int layoutId) {
        KeyLayouts layouts = keys.get(key.index());
        Layout start = layouts.lastDerived != null && layouts.lastDerived.id <= layoutId ? layouts.lastDerived : null;
        KeyColumns columns = start == null ? null : start.columns;
        for (int id = start == null ? 0 : start.id + 1; id <= layoutId; id++) {
            AggregateHistory.Entry entry = getEntry(schema, id);
            if (entry.keyIndex() == key.index()) {
                if (columns == null) {
                    columns = KeyColumns.createInitial(key, listInitialColumns(entry), beganWithLocalKey);
                }
                columns = entry.isInitial() ? columns : columns.createSuccessor(entry);
            }
        }
        layouts.lastDerived = new Layout(layoutId, Objects.requireNonNull(columns));
        return columns;
    }

    private AggregateHistory.Entry getEntry(Schema schema, int layoutId) {
        return schema.getHistory().entries().get(entryIndexes[layoutId]);
    }

    private int countSources(KeyDefinition key) {
        return key.isSecondary() ? partitionCount : 1;
    }

    /** Only the columns that a stream begins with have all its events, so only those can use the shared store. */
    private static List<Column> listInitialColumns(AggregateHistory.Entry entry) {
        return entry.isInitial() ? KeyWindows.listColumns(entry.aggregates()) : List.of();
    }

    private static KeyDefinition getKey(Schema schema, AggregateHistory.Entry entry) {
        return schema.getStreams().get(entry.streamId()).keys().get(entry.keyIndex());
    }
}
