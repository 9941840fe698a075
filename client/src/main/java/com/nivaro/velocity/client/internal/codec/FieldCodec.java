package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.input.PlausibleTimes;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates, encodes and decodes the fields of a stream or the parameters of a decision. Immutable. */
public final class FieldCodec {
    private static final String UNKNOWN_NAME_PREFIX = "unknown ";

    private final String description;
    private final SchemaDescriptor.Field[] fields;
    private final String[] labels;
    private final boolean[] isKey;
    private final int primaryKeyId;
    private final ValueHasher hasher;
    private final Map<String, Integer> idsByName = new LinkedHashMap<>();

    /**
     * Creates a codec.
     *
     * @param description "field" or "parameter", for error messages
     * @param keys the first is the primary key, which is not part of the {@code fields} encoding
     */
    FieldCodec(
            String description,
            List<SchemaDescriptor.Field> fields,
            List<SchemaDescriptor.Key> keys,
            ValueHasher hasher) {
        this.hasher = hasher;
        this.description = description;
        this.fields = fields.toArray(SchemaDescriptor.Field[]::new);
        labels = new String[fields.size()];
        isKey = new boolean[fields.size()];
        primaryKeyId = keys.isEmpty() ? -1 : keys.get(0).fieldId();
        for (int id = 0; id < labels.length; id++) {
            labels[id] = "%s '%s'".formatted(description, fields.get(id).name());
            // Callers usually pass literals, which then match without a comparison of their characters.
            idsByName.put(fields.get(id).name().intern(), id);
        }
        for (SchemaDescriptor.Key key : keys) {
            key.fieldIds().forEach(fieldId -> isKey[fieldId] |= key.limitsValues());
        }
    }

    /** Writes a key, an event id or an idempotency key. {@code label} names it in error messages. */
    public static void writeKey(ByteWriter writer, String label, String value) {
        int byteCount = writeText(writer, label, value);
        if (byteCount == 0 || byteCount > Limits.MAX_KEY_BYTES) {
            throw createInputError(
                    "%s has %s bytes, outside the limit of 1 to %s".formatted(label, byteCount, Limits.MAX_KEY_BYTES));
        }
    }

    /** Returns whether a codec has thrown {@code refusal} for a name. A later schema can remove no other of its errors. */
    public static boolean isUnknownName(VelocityException refusal) {
        return refusal.getCode().dependsOnSchema()
                && String.valueOf(refusal.getMessage()).startsWith(UNKNOWN_NAME_PREFIX);
    }

    String getLabel(int id) {
        return labels[id];
    }

    /** Returns the text that nodes know for a caller's {@code value} of a string field. */
    String hashIfSensitive(int id, String value) {
        return fields[id].sensitive() ? hasher.encodeValue(labels[id], value) : value;
    }

    /** Writes a caller's {@code value} of a string field that has the limits of a key. */
    void writeKeyField(ByteWriter writer, int id, String value) {
        if (fields[id].sensitive()) {
            hasher.writeValue(writer, labels[id], value);
        } else {
            writeKey(writer, labels[id], value);
        }
    }

    /** Returns what callers see for the {@code text} that nodes know. */
    String formatText(int id, String text) {
        return fields[id].sensitive() ? hasher.formatHash(text) : text;
    }

    /** Checks the names, types and presence of {@code values}, and returns them by field id. */
    public @Nullable FieldValue[] resolveValues(@Nullable FieldValue values) {
        return resolveValues(values, false);
    }

    /** With {@code allowsMutable}, it also accepts values of mutable fields. */
    public @Nullable FieldValue[] resolveValues(@Nullable FieldValue values, boolean allowsMutable) {
        @Nullable FieldValue[] valuesById = new FieldValue[fields.length];
        for (FieldValue value = values; value != null; value = value.previous()) {
            Integer id = idsByName.get(value.name());
            if (id == null) {
                throw createInputError(UNKNOWN_NAME_PREFIX
                        + "%s '%s'; expected one of %s"
                                .formatted(description, value.name(), NameLists.formatNames(idsByName.keySet())));
            }
            if (valuesById[id] == null) {
                if (fields[id].mutable() && !allowsMutable) {
                    throw createInputError(labels[id] + " is mutable: only a decision can set it");
                }
                requireAssignable(id, value);
                valuesById[id] = value;
            }
        }
        for (int id = 0; id < fields.length; id++) {
            if (valuesById[id] == null && (id == primaryKeyId || (fields[id].required() && !fields[id].mutable()))) {
                throw createInputError(labels[id] + " is required");
            }
        }
        return valuesById;
    }

    public void writePrimaryKey(ByteWriter writer, @Nullable FieldValue[] valuesById) {
        writeKeyField(
                writer,
                primaryKeyId,
                Objects.requireNonNull(valuesById[primaryKeyId]).text());
    }

    public void writeValues(ByteWriter writer, @Nullable FieldValue[] valuesById) {
        for (int id = 0; id < valuesById.length; id++) {
            FieldValue value = valuesById[id];
            if (value == null || id == primaryKeyId) {
                continue;
            }
            if (value.type() != SchemaDescriptor.FieldType.STRING) {
                writer.writeVarLong(2L * id).writeSignedVarLong(value.number());
            } else if (isKey[id] || fields[id].sensitive()) {
                writeKeyField(writer.writeVarLong(2L * id + 1), id, value.text());
            } else {
                writeText(writer.writeVarLong(2L * id + 1), labels[id], value.text());
            }
        }
    }

    /** Adds the rest of {@code reader} to {@code values}, and returns an unmodifiable view of them. */
    public Map<String, Object> readValues(ByteReader reader, Map<String, Object> values) {
        while (reader.hasRemaining()) {
            int tag = reader.readVarInt();
            if (tag / 2 >= fields.length) {
                throw new MalformedDataException("unknown %s id=%s".formatted(description, tag / 2));
            }
            SchemaDescriptor.Field field = fields[tag / 2];
            if (tag % 2 == 1) {
                values.put(field.name(), formatText(tag / 2, PackedText.read(reader)));
            } else if (field.type() == SchemaDescriptor.FieldType.BOOL) {
                values.put(field.name(), reader.readSignedVarLong() != 0);
            } else {
                values.put(field.name(), reader.readSignedVarLong());
            }
        }
        return Collections.unmodifiableMap(values);
    }

    private void requireAssignable(int id, FieldValue value) {
        SchemaDescriptor.FieldType type = fields[id].type();
        if (value.type() != (type == SchemaDescriptor.FieldType.TIMESTAMP ? SchemaDescriptor.FieldType.INT : type)) {
            throw createInputError("%s must have type %s, not %s"
                    .formatted(
                            labels[id],
                            type.name().toLowerCase(Locale.ROOT),
                            value.type().name().toLowerCase(Locale.ROOT)));
        }
        if (type == SchemaDescriptor.FieldType.TIMESTAMP) {
            PlausibleTimes.requireTimestamp(labels[id], value.number());
        }
    }

    private static int writeText(ByteWriter writer, String label, String value) {
        try {
            return PackedText.write(writer, value);
        } catch (VelocityException exception) {
            throw createInputError(label + " is invalid: " + exception.getMessage());
        }
    }

    private static VelocityException createInputError(String message) {
        return new VelocityException(ErrorCode.INVALID_INPUT, message);
    }
}
