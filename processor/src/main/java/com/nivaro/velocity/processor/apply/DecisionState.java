package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.LocalKeys;
import com.nivaro.velocity.processor.state.KeyStateUpdates;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of one decision's primary and local keys as one view. Each key's value has a record of its own. The fields of
 * a local key are absent unless the decision uses them and its event has that key.
 */
final class DecisionState {
    private final StreamDefinition stream;
    private final PartitionComponents components;
    private final FieldValues values;
    private final KeyDefinition[][] localKeysByDecision;

    /** The indexes of the local keys that have state fields. */
    private final int[] statefulKeyIndexes;

    private final LocalKeys localKeys = new LocalKeys();
    private final ByteWriter fields = new ByteWriter();

    /** By key index: the logged values, and whether a local key is loaded. */
    private final byte[][] snapshots;

    private final boolean[] isLoaded;
    private @Nullable FieldValues loadedEvent;

    DecisionState(StreamDefinition stream, PartitionComponents components) {
        this.stream = stream;
        this.components = components;
        values = new FieldValues(stream.stateFields());
        localKeysByDecision = stream.decisions().stream()
                .map(decision -> stream.listLocalStateKeys(decision).toArray(KeyDefinition[]::new))
                .toArray(KeyDefinition[][]::new);
        statefulKeyIndexes = stream.stateFields().stream()
                .mapToInt(FieldDefinition::keyIndex)
                .filter(keyIndex -> keyIndex > 0)
                .distinct()
                .toArray();
        snapshots = new byte[stream.keys().size()][];
        isLoaded = new boolean[stream.keys().size()];
    }

    FieldValues getValues() {
        return values;
    }

    /** Consumes what {@code StateRecords} has logged. {@link #loadValues} must follow. */
    void readSnapshot(DecisionBody body, ByteReader command) {
        snapshots[0] = components.stateUpdates().resolveSnapshot(body, command);
        for (KeyDefinition key : localKeysByDecision[body.decisionIndex()]) {
            snapshots[key.index()] = command.readSizedBytes();
        }
    }

    /** {@code event} is null if the decision is on a key, or its event is absent. */
    void loadValues(DecisionBody body, @Nullable FieldValues event) {
        if (statefulKeyIndexes.length == 0) {
            KeyStateRecord.loadFields(snapshots[0], values);
            return;
        }
        Arrays.fill(isLoaded, false);
        loadedEvent = event;
        fields.clear();
        KeyStateRecord.copyFields(snapshots[0], fields);
        for (KeyDefinition key : localKeysByDecision[body.decisionIndex()]) {
            isLoaded[key.index()] = localKeys.hasValue(key, body, event);
            if (isLoaded[key.index()]) {
                KeyStateUpdates updates = components.stateUpdates();
                byte[] snapshot = snapshots[key.index()];
                KeyStateRecord.copyFields(
                        updates.isEmpty()
                                ? snapshot
                                : updates.resolveValue(createStateKey(key.index(), body), snapshot),
                        fields);
            }
        }
        values.loadFields(fields.getArray(), 0, fields.getSize());
        removeUnloadedFields();
    }

    /** Loads the {@code updatedState} of a verdict, and stores the record of each key that the decision updates. */
    void storeValues(DecisionBody body, byte[] updatedState) {
        KeyStateRecord.loadFields(updatedState, values);
        if (statefulKeyIndexes.length == 0) {
            putRecord(body.createStateKey(), updatedState);
            return;
        }
        removeUnloadedFields();
        DecisionDefinition decision = stream.decisions().get(body.decisionIndex());
        storeKey(0, decision, body);
        for (KeyDefinition key : localKeysByDecision[body.decisionIndex()]) {
            storeKey(key.index(), decision, body);
        }
    }

    private void storeKey(int keyIndex, DecisionDefinition decision, DecisionBody body) {
        fields.clear();
        boolean isUpdated = false;
        for (FieldDefinition field : stream.stateFields()) {
            if (field.keyIndex() == keyIndex && values.isStored(field.id())) {
                values.writeField(field, fields);
                isUpdated |= decision.stateUpdates().containsKey(field.id());
            }
        }
        if (isUpdated) {
            putRecord(createStateKey(keyIndex, body), KeyStateRecord.encodeValue(fields.toByteArray()));
        }
    }

    private byte[] createStateKey(int keyIndex, DecisionBody body) {
        return keyIndex == 0
                ? body.createStateKey()
                : Objects.requireNonNull(localKeys.findStateKey(stream.keys().get(keyIndex), body, loadedEvent));
    }

    private void putRecord(byte[] recordKey, byte[] value) {
        components.records().putRecord(recordKey, value);
        components.stateUpdates().addUpdate(recordKey, components.progress().getOffset(), value);
    }

    private void removeUnloadedFields() {
        for (int keyIndex : statefulKeyIndexes) {
            if (!isLoaded[keyIndex]) {
                values.removeFieldsOfKey(keyIndex);
            }
        }
    }
}
