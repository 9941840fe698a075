package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.OfflineOutput;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Reads and changes the windows and the key state of a partition with an {@link OfflineOutput}, without requests or a log. It validates nothing. */
public final class OfflineWindows {
    private final PartitionWindows windows;
    private final ApplyProgress progress;
    private final RecentRecords records;
    private final WindowOperation operation = new WindowOperation();

    public OfflineWindows(PartitionComponents components) {
        windows = components.windows();
        progress = components.progress();
        records = components.records();
    }

    /** Replaces the record of a key's state, between two entries. */
    public void putKeyState(byte[] recordKey, byte[] value) {
        records.putRecord(recordKey, value);
        records.flushRecords();
    }

    /** Announces that a key is used soon, so that the cache misses of several overlap. */
    public void prefetchKey(int streamId, int keyIndex, byte[] array, int offset, int length) {
        WindowStore store = windows.getWindows(streamId, keyIndex).getColumns().getStore();
        store.prefetch(store.hashKey(array, offset, length));
    }

    /** Writes the {@code aggregates} of a key at {@code asOf}, which is at least the log time. */
    public void writeValues(
            int streamId, int keyIndex, byte[] array, int offset, int length, long asOf, ByteWriter values) {
        KeyWindows key = windows.getWindows(streamId, keyIndex);
        key.loadTotals(array, offset, length, asOf);
        key.writeTotals(values);
    }

    /** Consumes and applies what {@link OfflineOutput#beginDelta} has received, in place of an entry with {@code logTime}. */
    public void applyDelta(ByteReader input, long logTime) {
        progress.advanceLogTime(logTime);
        windows.setLogTime(progress.getLogTime());
        int length = input.readVarInt();
        int end = input.getOffset() + length;
        windows.decodeInputKey(input, operation);
        windows.applyInput(input.getArray(), end, operation, progress.getLogTime());
        input.skipBytes(end - input.getOffset());
    }
}
