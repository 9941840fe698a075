package com.nivaro.velocity.processor.feature;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Answers {@link SecondaryKeyQuery}s from the current state of a partition. */
public record SecondaryKeyValues(PartitionWindows windows) {
    /** Announces that {@link #tryWriteValues} follows soon, so that the cache misses of several queries overlap. */
    public void prefetchKey(SecondaryKeyQuery query) {
        KeyWindows key = query.findWindows(windows);
        if (key != null) {
            WindowStore store = key.getColumns().getStore();
            store.prefetch(store.hashKey(query.value(), 0, query.value().length));
        }
    }

    /** Writes the {@code aggregates} and hash ids at {@code asOf}, which is at least the log time. Returns false if the schema lacks the key, or its value is erased. */
    public boolean tryWriteValues(SecondaryKeyQuery query, long asOf, ByteWriter answer) {
        KeyWindows key = query.findWindows(windows);
        if (key == null || windows.isErased(key, query.value(), 0)) {
            return false;
        }
        key.loadTotals(query.value(), 0, query.value().length, asOf);
        key.writeTotals(answer);
        key.writeHashIds(answer);
        return true;
    }
}
