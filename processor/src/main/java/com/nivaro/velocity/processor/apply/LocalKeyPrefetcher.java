package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.AggregatedEvent;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.state.KeyStateUpdates;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Announces the local keys of the appends of one stream in the first pass over an entry. It affects no result. */
final class LocalKeyPrefetcher {
    private final KeyWindows[] keys;
    private final int[] localStateCountByDecision;
    private final FieldValues values;
    private final AggregatedEvent event;
    private final ByteReader reader = new ByteReader();
    private final ByteWriter keyValue = new ByteWriter();

    LocalKeyPrefetcher(StreamDefinition stream, PartitionWindows windows) {
        keys = windows.listWindows(stream.id()).stream()
                .filter(key -> key.getDefinition().isLocal())
                .toArray(KeyWindows[]::new);
        localStateCountByDecision = stream.decisions().stream()
                .mapToInt(decision -> stream.listLocalStateKeys(decision).size())
                .toArray();
        values = new FieldValues(stream.fields());
        event = new AggregatedEvent(stream);
    }

    /** The body of the command is from {@code start} to {@code end}, and has {@code primaryKey}. */
    void announceKeys(byte[] payload, int start, int end, WindowOperation primaryKey, boolean isGuarded) {
        if (keys.length == 0) {
            return;
        }
        int recordKeyEnd = primaryKey.keyOffset + primaryKey.keyLength;
        reader.wrap(payload, recordKeyEnd, end - recordKeyEnd).readSignedVarLong();
        if (isGuarded) {
            skipGuard();
        }
        values.loadFields(payload, reader.getOffset(), reader.getRemaining());
        event.wrap(payload, start, primaryKey, 0, values, true);
        for (KeyWindows key : keys) {
            if (key.hasKey(event)) {
                keyValue.clear();
                key.writeKey(event, keyValue);
                WindowStore store = key.getColumns().getStore();
                store.prefetch(store.hashKey(keyValue.getArray(), 0, keyValue.getSize()));
            }
        }
    }

    private void skipGuard() {
        int localStateCount = localStateCountByDecision[reader.readVarInt()];
        reader.skipBytes(reader.readVarInt());
        KeyStateUpdates.skipSnapshot(reader);
        for (int index = 0; index < localStateCount; index++) {
            reader.skipBytes(reader.readVarInt());
        }
    }
}
