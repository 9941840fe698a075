package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.LocalKeys;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.KeyStateUpdates;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state records that one decision logs as a snapshot. They are the last of its write's records. Immutable. */
final class StateRecords {
    private final Finder finder;
    private final DecisionBody body;

    /** For each local key whose state the decision uses, its record key, or null if the event lacks that key. */
    private final byte[] @Nullable [] localRecordKeys;

    private final int count;

    /** Finds the state records for the requests of one declared decision. Confined to the shard's thread. */
    static final class Finder {
        private final boolean hasPrimaryState;
        private final List<KeyDefinition> keys;
        private final FieldValues event;
        private final LocalKeys localKeys = new LocalKeys();

        Finder(StreamDefinition stream, DecisionDefinition decision) {
            hasPrimaryState = stream.hasState(0);
            keys = stream.listLocalStateKeys(decision);
            event = new FieldValues(stream.fields());
        }

        /** {@code fields} are those of the event as sent, or null if the decision has no event or has not read it yet. */
        StateRecords findRecords(DecisionBody body, byte @Nullable [] fields) {
            byte[] @Nullable [] recordKeys = new byte[keys.size()][];
            if (fields != null && !keys.isEmpty()) {
                event.loadFields(fields, 0, fields.length);
            }
            for (int index = 0; index < recordKeys.length; index++) {
                recordKeys[index] = localKeys.findStateKey(keys.get(index), body, fields == null ? null : event);
            }
            return new StateRecords(this, body, recordKeys);
        }
    }

    private StateRecords(Finder finder, DecisionBody body, byte[] @Nullable [] localRecordKeys) {
        this.finder = finder;
        this.body = body;
        this.localRecordKeys = localRecordKeys;
        int localCount = 0;
        for (byte[] recordKey : localRecordKeys) {
            localCount += recordKey == null ? 0 : 1;
        }
        count = localCount + (finder.hasPrimaryState ? 1 : 0);
    }

    int getCount() {
        return count;
    }

    /** Returns {@code otherKeys}, followed by the keys of these records. */
    byte[][] appendRecordKeys(byte[][] otherKeys) {
        if (count == 0) {
            return otherKeys;
        }
        byte[][] keys = Arrays.copyOf(otherKeys, otherKeys.length + count);
        int index = otherKeys.length;
        if (finder.hasPrimaryState) {
            keys[index++] = body.createStateKey();
        }
        for (byte[] recordKey : localRecordKeys) {
            if (recordKey != null) {
                keys[index++] = recordKey;
            }
        }
        return keys;
    }

    /** Returns the records for the local keys of the stored event {@code eventValue}, or null if these are the right ones. */
    @Nullable
    StateRecords findRecordsOfEvent(byte @Nullable [] eventValue) {
        EventRecord event = eventValue == null || localRecordKeys.length == 0 ? null : EventRecord.decode(eventValue);
        if (event == null || event.isMarker()) {
            return null;
        }
        StateRecords records =
                finder.findRecords(body, Arrays.copyOfRange(event.array(), event.fieldsOffset(), event.array().length));
        return Arrays.deepEquals(records.localRecordKeys, localRecordKeys) ? null : records;
    }

    /** Writes the snapshot of {@link KeyStateUpdates}, and the sized state of each local key that the decision uses. */
    void writeSnapshot(boolean hasStoredEvent, ApplyProgress progress, byte[] @Nullable [] stored, ByteWriter entry) {
        int index = stored.length - count;
        byte[] primaryState = finder.hasPrimaryState ? getValue(stored, index++) : null;
        KeyStateUpdates.writeSnapshot(primaryState, hasStoredEvent || localRecordKeys.length > 0, progress, entry);
        for (byte[] recordKey : localRecordKeys) {
            entry.writeSizedBytes(recordKey == null ? KeyStateRecord.EMPTY : getValue(stored, index++));
        }
    }

    private static byte[] getValue(byte[] @Nullable [] stored, int index) {
        return Objects.requireNonNullElse(stored[index], KeyStateRecord.EMPTY);
    }
}
