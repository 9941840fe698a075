package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.CompositeKeys;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the names of one stream to their ids on the wire. Immutable. */
final class StreamCodec {
    private final int id;
    private final SchemaDescriptor.Stream descriptor;
    private final FieldCodec fields;
    private final FieldCodec stateFields;
    private final List<String> keyNames;
    private final List<String> decisionNames;
    private final List<FieldCodec> parametersByDecision;

    StreamCodec(int id, SchemaDescriptor.Stream descriptor, ValueHasher hasher) {
        this.id = id;
        this.descriptor = descriptor;
        fields = new FieldCodec("field", descriptor.fields(), descriptor.keys(), hasher);
        stateFields = new FieldCodec("state field", descriptor.stateFields(), List.of(), hasher);
        keyNames = descriptor.keys().stream().map(SchemaDescriptor.Key::name).toList();
        decisionNames = descriptor.decisions().stream()
                .map(SchemaDescriptor.Decision::name)
                .toList();
        parametersByDecision = descriptor.decisions().stream()
                .map(decision -> new FieldCodec("parameter", decision.parameters(), List.of(), hasher))
                .toList();
    }

    int getId() {
        return id;
    }

    FieldCodec getFields() {
        return fields;
    }

    FieldCodec getStateFields() {
        return stateFields;
    }

    int getKeyIndex(String keyName) {
        return getIndex(keyNames, keyName, ErrorCode.UNKNOWN_KEY_NAME, "key name");
    }

    List<String> getAggregateNames(int keyIndex) {
        return descriptor.keys().get(keyIndex).aggregateNames();
    }

    String getKeyFieldName(int keyIndex) {
        return descriptor
                .fields()
                .get(descriptor.keys().get(keyIndex).fieldId())
                .name();
    }

    /** Names the key's field in error messages. */
    String getKeyLabel(int keyIndex) {
        return fields.getLabel(descriptor.keys().get(keyIndex).fieldId());
    }

    /** Returns the text that nodes know for a caller's value of the primary key. */
    String encodePrimaryKey(String value) {
        return fields.hashIfSensitive(descriptor.keys().get(0).fieldId(), value);
    }

    /** Returns what callers see for a result of {@link #encodePrimaryKey}. */
    String formatPrimaryKey(String text) {
        return fields.formatText(descriptor.keys().get(0).fieldId(), text);
    }

    /** Writes the value of a key, which for a composite key is in the form of {@link CompositeKeys}. */
    void writeKeyValue(ByteWriter writer, int keyIndex, String value) {
        SchemaDescriptor.Key key = descriptor.keys().get(keyIndex);
        List<Integer> fieldIds = key.fieldIds();
        List<String> values = fieldIds.size() == 1 ? List.of(value) : CompositeKeys.splitValues(value);
        if (values.size() != fieldIds.size()) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "key '%s' needs %d values separated by commas, for %s, but has %d"
                            .formatted(key.name(), fieldIds.size(), getKeyFieldNames(keyIndex), values.size()));
        }
        for (int index = 0; index < values.size(); index++) {
            int fieldId = fieldIds.get(index);
            FieldCodec.writeKey(writer, fields.getLabel(fieldId), fields.hashIfSensitive(fieldId, values.get(index)));
        }
    }

    /** Returns an event's value of a key, or null if it does not set all of the key's fields. */
    @Nullable
    String findKeyValue(int keyIndex, Event event) {
        List<String> names = getKeyFieldNames(keyIndex);
        String[] values = new String[names.size()];
        for (int index = 0; index < values.length; index++) {
            FieldValue value = FieldValue.find(event.getFields(), names.get(index));
            if (value == null) {
                return null;
            }
            values[index] = value.text();
        }
        return values.length == 1 ? values[0] : CompositeKeys.joinValues(values);
    }

    int getDecisionIndex(String decisionName) {
        return getIndex(decisionNames, decisionName, ErrorCode.UNKNOWN_DECISION, "decision");
    }

    int readDecisionIndex(ByteReader reader) {
        int decisionIndex = reader.readVarInt();
        if (decisionIndex >= decisionNames.size()) {
            throw new MalformedDataException("unknown decision index=%d".formatted(decisionIndex));
        }
        return decisionIndex;
    }

    String getDecisionName(int decisionIndex) {
        return decisionNames.get(decisionIndex);
    }

    FieldCodec getParameters(int decisionIndex) {
        return parametersByDecision.get(decisionIndex);
    }

    private List<String> getKeyFieldNames(int keyIndex) {
        return descriptor.keys().get(keyIndex).fieldIds().stream()
                .map(fieldId -> descriptor.fields().get(fieldId).name())
                .toList();
    }

    private int getIndex(List<String> names, String name, ErrorCode code, String description) {
        int index = names.indexOf(name);
        if (index < 0) {
            throw new VelocityException(
                    code, "unknown %s '%s'; stream '%s' has %s".formatted(description, name, descriptor.name(), names));
        }
        return index;
    }
}
