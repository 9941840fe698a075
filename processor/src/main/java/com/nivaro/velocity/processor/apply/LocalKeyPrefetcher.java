package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.AggregatedEvent;
import com.nivaro.velocity.processor.aggregate.OwnKeys;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.state.KeyStateUpdates;
import com.nivaro.velocity.protocol.codec.ByteReader;

/** Announces the local keys of the appends of one stream in the first pass over an entry. The second pass uses their bytes and hashes. */
final class LocalKeyPrefetcher {
    private final OwnKeys keys;
    private final int[] localStateCountByDecision;
    private final FieldValues values;
    private final AggregatedEvent event;
    private final ByteReader reader = new ByteReader();

    LocalKeyPrefetcher(StreamDefinition stream, PartitionWindows windows) {
        keys = new OwnKeys(windows.listWindows(stream.id()));
        localStateCountByDecision = stream.decisions().stream()
                .mapToInt(decision -> stream.listLocalStateKeys(decision).size())
                .toArray();
        values = new FieldValues(stream.fields());
        event = new AggregatedEvent(stream);
    }

    /** The body of the command is from {@code start} to {@code end}, and has {@code primaryKey}. */
    void announceKeys(byte[] payload, int start, int end, WindowOperation primaryKey, boolean isGuarded) {
        if (!keys.hasLocalKeyNames()) {
            return;
        }
        int recordKeyEnd = primaryKey.keyOffset + primaryKey.keyLength;
        reader.wrap(payload, recordKeyEnd, end - recordKeyEnd).readSignedVarLong();
        if (isGuarded) {
            skipGuard();
        }
        values.loadFields(payload, reader.getOffset(), reader.getRemaining());
        keys.announceLocalKeys(event.wrap(payload, start, primaryKey, 0, values, true), primaryKey);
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
