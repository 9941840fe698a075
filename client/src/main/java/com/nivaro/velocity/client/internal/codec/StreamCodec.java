package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.CompositeKeys;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of one stream to their ids on the wire. Ids never change, so a request in flight can be decoded
 * with a later version of the schema than it was encoded with. Thread-safe.
 */
public final class StreamCodec {
    private record Version(
            SchemaDescriptor.Stream descriptor,
            FieldCodec fields,
            FieldCodec stateFields,
            List<String> keyNames,
            List<String> decisionNames,
            List<FieldCodec> parametersByDecision) {
        Version(SchemaDescriptor.Stream descriptor, ValueHasher hasher) {
            this(
                    descriptor,
                    new FieldCodec("field", descriptor.fields(), descriptor.keys(), hasher),
                    new FieldCodec("state field", descriptor.stateFields(), List.of(), hasher),
                    descriptor.keys().stream().map(SchemaDescriptor.Key::name).toList(),
                    descriptor.decisions().stream()
                            .map(SchemaDescriptor.Decision::name)
                            .toList(),
                    descriptor.decisions().stream()
                            .map(decision -> new FieldCodec("parameter", decision.parameters(), List.of(), hasher))
                            .toList());
        }
    }

    private final int id;
    private final ValueHasher hasher;
    private volatile Version current;

    StreamCodec(int id, SchemaDescriptor.Stream descriptor, ValueHasher hasher) {
        this.id = id;
        this.hasher = hasher;
        current = new Version(descriptor, hasher);
    }

    void setDescriptor(SchemaDescriptor.Stream descriptor) {
        current = new Version(descriptor, hasher);
    }

    public int getId() {
        return id;
    }

    public boolean mayHaveQuotedKeys() {
        return current.descriptor.mayHaveQuotedKeys();
    }

    public boolean keepsKeySpelling() {
        return current.descriptor.keepsKeySpelling();
    }

    public FieldCodec getFields() {
        return current.fields;
    }

    public FieldCodec getStateFields() {
        return current.stateFields;
    }

    /** Returns the most parameters, mutable fields and state fields that an outcome can have. */
    public int getMaxOutcomeFieldCount() {
        SchemaDescriptor.Stream descriptor = current.descriptor;
        return descriptor.stateFields().size()
                + (int) descriptor.fields().stream()
                        .filter(SchemaDescriptor.Field::mutable)
                        .count()
                + descriptor.decisions().stream()
                        .mapToInt(decision -> decision.parameters().size())
                        .max()
                        .orElse(0);
    }

    public int getKeyIndex(String keyName) {
        return getIndex(current.keyNames, keyName, ErrorCode.UNKNOWN_KEY_NAME, "key name");
    }

    public boolean isSecondaryKey(int keyIndex) {
        return current.descriptor.isSecondaryKey(keyIndex);
    }

    public String getKeyName(int keyIndex) {
        List<String> names = current.keyNames;
        if (keyIndex >= names.size()) {
            throw new MalformedDataException("unknown key index=%s".formatted(keyIndex));
        }
        return names.get(keyIndex);
    }

    public List<String> getAggregateNames(int keyIndex) {
        return current.descriptor.keys().get(keyIndex).aggregateNames();
    }

    public ValueHasher getHasher() {
        return hasher;
    }

    public String getKeyFieldName(int keyIndex) {
        return current.descriptor
                .fields()
                .get(current.descriptor.keys().get(keyIndex).fieldId())
                .name();
    }

    /** Names the key's field in error messages. */
    public String getKeyLabel(int keyIndex) {
        return current.fields.getLabel(current.descriptor.keys().get(keyIndex).fieldId());
    }

    /** Returns the text that nodes know for a caller's value of the primary key. */
    public String encodePrimaryKey(String value) {
        return current.fields.hashIfSensitive(current.descriptor.keys().get(0).fieldId(), value);
    }

    /** Returns what callers see for a result of {@link #encodePrimaryKey}. */
    public String formatPrimaryKey(String text) {
        return current.fields.formatText(current.descriptor.keys().get(0).fieldId(), text);
    }

    /** Writes the value of a key, which for a composite key is in the form of {@link CompositeKeys}. */
    public void writeKeyValue(ByteWriter writer, int keyIndex, String value) {
        SchemaDescriptor.Key key = current.descriptor.keys().get(keyIndex);
        List<Integer> fieldIds = key.fieldIds();
        if (fieldIds.size() == 1) {
            current.fields.writeKeyField(writer, key.fieldId(), value);
            return;
        }
        List<String> values = CompositeKeys.splitValues(value);
        if (values.size() != fieldIds.size()) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "key '%s' needs %s values separated by commas, for %s, but has %s"
                            .formatted(key.name(), fieldIds.size(), getKeyFieldNames(keyIndex), values.size()));
        }
        for (int index = 0; index < values.size(); index++) {
            current.fields.writeKeyField(writer, fieldIds.get(index), values.get(index));
        }
    }

    /** Returns an event's value of a key, or null if a field of the key has neither a value nor a default. */
    public @Nullable String findKeyValue(int keyIndex, @Nullable FieldValue eventFields) {
        SchemaDescriptor.Stream descriptor = current.descriptor;
        List<Integer> fieldIds = descriptor.keys().get(keyIndex).fieldIds();
        String[] values = new String[fieldIds.size()];
        for (int index = 0; index < values.length; index++) {
            SchemaDescriptor.Field field = descriptor.fields().get(fieldIds.get(index));
            FieldValue value = FieldValue.find(eventFields, field.name());
            String text = value == null ? field.defaultText() : value.text();
            if (text == null) {
                return null;
            }
            values[index] = text;
        }
        return values.length == 1 ? values[0] : CompositeKeys.joinValues(values);
    }

    public int getDecisionIndex(String decisionName) {
        return getIndex(current.decisionNames, decisionName, ErrorCode.UNKNOWN_DECISION, "decision");
    }

    public int checkDecisionIndex(int decisionIndex) {
        if (decisionIndex >= current.decisionNames.size()) {
            throw new MalformedDataException("unknown decision index=%s".formatted(decisionIndex));
        }
        return decisionIndex;
    }

    /** Returns the key whose value a request for the decision gives. */
    public int getDecisionKeyIndex(int decisionIndex) {
        return current.descriptor.decisions().get(decisionIndex).keyIndex();
    }

    public int getKeyFieldCount(int keyIndex) {
        return current.descriptor.keys().get(keyIndex).fieldIds().size();
    }

    /** Returns what callers see for the key of a decision. That of a local key is in the form of {@link CompositeKeys}. */
    public String formatDecisionKey(DecisionRequestBody body) {
        String primaryKey = formatPrimaryKey(body.readKey());
        if (body.getLocalFieldCount() == 0) {
            return primaryKey;
        }
        List<Integer> fieldIds = current.descriptor
                .keys()
                .get(getDecisionKeyIndex(body.decisionIndex()))
                .fieldIds();
        ByteReader texts = body.openAt(body.localFieldsOffset());
        String[] values = new String[fieldIds.size()];
        values[0] = primaryKey;
        for (int index = 1; index < values.length; index++) {
            values[index] = current.fields.formatText(fieldIds.get(index), PackedText.read(texts));
        }
        return CompositeKeys.joinValues(values);
    }

    public String getDecisionName(int decisionIndex) {
        return current.decisionNames.get(decisionIndex);
    }

    public FieldCodec getParameters(int decisionIndex) {
        return current.parametersByDecision.get(decisionIndex);
    }

    private List<String> getKeyFieldNames(int keyIndex) {
        return current.descriptor.keys().get(keyIndex).fieldIds().stream()
                .map(fieldId -> current.descriptor.fields().get(fieldId).name())
                .toList();
    }

    private int getIndex(List<String> names, String name, ErrorCode code, String description) {
        int index = names.indexOf(name);
        if (index < 0) {
            throw new VelocityException(
                    code,
                    "unknown %s '%s'; stream '%s' has %s"
                            .formatted(description, name, current.descriptor.name(), NameLists.formatNames(names)));
        }
        return index;
    }
}
