package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.List;
import java.util.Locale;

/** Checks untrusted {@code fields} against the fields of a stream or the parameters of a decision. */
final class FieldsValidator {
    private static final int NO_FIELD = -1;

    private final String noun;
    private final FieldDefinition[] fields;

    /** By id, the fields of the pending version, or else those that serve. */
    private final List<FieldDefinition> declaredFields;

    private final boolean[] keyFlags;
    private final int primaryKeyId;

    private FieldsValidator(
            String noun, List<FieldDefinition> fields, List<FieldDefinition> declaredFields, List<KeyDefinition> keys) {
        this.declaredFields = declaredFields;
        this.noun = noun;
        this.fields = fields.toArray(FieldDefinition[]::new);
        keyFlags = new boolean[fields.size()];
        keys.stream()
                .filter(KeyDefinition::limitsValues)
                .forEach(key -> key.fields().forEach(field -> keyFlags[field.id()] = true));
        primaryKeyId = keys.isEmpty() ? NO_FIELD : keys.getFirst().field().id();
    }

    static FieldsValidator forEvents(StreamDefinition stream, StreamDefinition declared) {
        return new FieldsValidator("field", stream.fields(), declared.fields(), stream.keys());
    }

    static FieldsValidator forParameters(DecisionDefinition decision, DecisionDefinition declared) {
        return new FieldsValidator("parameter", decision.parameters(), declared.parameters(), List.of());
    }

    /** Keeps the clear value from a client that does not hash out of the log. Does not advance {@code reader}. */
    static void requireHashIfSensitive(FieldDefinition field, ByteReader reader) {
        if (field.sensitive() && !PackedText.isUuidNext(reader)) {
            throw RequestValidator.createInvalidInput(
                    "%s is sensitive, so the client must send its keyed hash".formatted(field.name()));
        }
    }

    /** Consumes the rest of {@code reader}. */
    void validateFields(ByteReader reader) {
        validateFields(reader, false);
    }

    /** With {@code allowsMutable}, an event can give the first values of its mutable fields. */
    void validateFields(ByteReader reader, boolean allowsMutable) {
        if (reader.getRemaining() > Limits.MAX_EVENT_BYTES) {
            throw new VelocityException(
                    ErrorCode.TOO_LARGE,
                    "the %ss take %s bytes, but the limit is %s"
                            .formatted(noun, reader.getRemaining(), Limits.MAX_EVENT_BYTES));
        }
        int nextId = 0;
        while (reader.hasRemaining()) {
            int header = reader.readVarInt();
            int id = header >>> 1;
            if (id < nextId || id >= fields.length) {
                throw RequestValidator.createInvalidInput("%s id=%s is unknown or out of order".formatted(noun, id));
            }
            requireOptional(nextId, id);
            if (fields[id].mutable() && !allowsMutable) {
                throw createError(fields[id], "is mutable: only a decision sets it");
            }
            validateValue(fields[id], (header & 1) != 0, reader);
            nextId = id + 1;
        }
        requireOptional(nextId, fields.length);
    }

    private void requireOptional(int firstId, int endId) {
        for (int id = firstId; id < endId; id++) {
            if (fields[id].required() && id != primaryKeyId) {
                throw createError(fields[id], "is required");
            }
        }
    }

    private void validateValue(FieldDefinition field, boolean isText, ByteReader reader) {
        if (field.id() == primaryKeyId) {
            throw createError(field, "is the primary key and must not be repeated among the fields");
        }

        if (isText != field.isText()) {
            throw createError(field, "must have type " + field.type().name().toLowerCase(Locale.ROOT));
        }
        requireHashIfSensitive(field, reader);
        if (keyFlags[field.id()]) {
            RequestValidator.validateKey(reader, field.name());
        } else if (isText) {
            PackedText.validate(reader);
        } else {
            long value = reader.readSignedVarLong();
            if (!field.isInRange(value)) {
                throw createRangeError(field, value);
            }
        }
    }

    /** This replica may have missed the switch, so a value that the pending version allows is not refused for good. */
    private VelocityException createRangeError(FieldDefinition field, long value) {
        String cause = value < field.min() ? "must be at least " + field.min() : "must be at most " + field.max();
        return field.id() < declaredFields.size()
                        && declaredFields.get(field.id()).isInRange(value)
                ? new VelocityException(
                        ErrorCode.AGGREGATE_INCOMPLETE,
                        "%s %s %s until the pending schema version serves".formatted(noun, field.name(), cause))
                : createError(field, cause);
    }

    private VelocityException createError(FieldDefinition field, String cause) {
        return RequestValidator.createInvalidInput("%s %s %s".formatted(noun, field.name(), cause));
    }
}
