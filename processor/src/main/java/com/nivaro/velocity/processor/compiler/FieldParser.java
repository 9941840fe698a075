package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Parses the declaration of a field or parameter: a type name, or a mapping with a type and its options. */
public final class FieldParser {
    private FieldParser() {}

    /** The caller parses the options {@code otherKeys}. */
    public static FieldDefinition parseField(YamlValue declaration, int id, boolean mutable, String... otherKeys) {
        FieldType type = parseType(declaration.isScalar() ? declaration : declaration.getMember("type"));
        long min = type == FieldType.BOOL ? 0 : Long.MIN_VALUE;
        long max = type == FieldType.BOOL ? 1 : Long.MAX_VALUE;
        boolean optional = false;
        boolean sensitive = false;
        YamlValue defaultValue = null;
        if (!declaration.isScalar()) {
            List<String> knownKeys = new ArrayList<>(List.of("type", "optional", "default"));
            if (type == FieldType.INT) {
                knownKeys.addAll(List.of("min", "max"));
            } else if (type == FieldType.STRING) {
                knownKeys.add("sensitive");
            }
            knownKeys.addAll(List.of(otherKeys));
            declaration.requireKnownKeys(knownKeys.toArray(String[]::new));
            min = getLongOr(declaration, "min", min);
            max = getLongOr(declaration, "max", max);
            YamlValue optionalValue = declaration.findMember("optional");
            optional = optionalValue != null && optionalValue.getBoolean();
            defaultValue = declaration.findMember("default");
            YamlValue sensitiveValue = declaration.findMember("sensitive");
            sensitive = sensitiveValue != null && sensitiveValue.getBoolean();
            if (sensitive && defaultValue != null) {
                throw declaration.createError("a sensitive field is stored as a hash, so it can have no default");
            }
        }
        if (min > max) {
            throw declaration.createError("min=%s exceeds max=%s".formatted(min, max));
        }
        if (defaultValue == null) {
            if (mutable && !optional) {
                throw declaration.createError("a mutable field needs a default or optional: true");
            }
            return new FieldDefinition(
                    id, declaration.name(), type, !optional, mutable, sensitive, min, max, false, 0, null);
        }
        if (type == FieldType.STRING) {
            byte[] text = parseText(defaultValue);
            return new FieldDefinition(id, declaration.name(), type, false, mutable, false, min, max, true, 0, text);
        }
        long number = type == FieldType.BOOL ? (defaultValue.getBoolean() ? 1 : 0) : defaultValue.getLong();
        if (number < min || number > max) {
            throw defaultValue.createError("%s is outside min=%s to max=%s".formatted(number, min, max));
        }
        return new FieldDefinition(id, declaration.name(), type, false, mutable, false, min, max, true, number, null);
    }

    /** Returns the field called {@code name}; an error is reported at {@code reference}. */
    static FieldDefinition resolveField(List<FieldDefinition> fields, String name, YamlValue reference) {
        return fields.stream()
                .filter(field -> field.name().equals(name))
                .findFirst()
                .orElseThrow(() -> reference.createError("the stream has no field " + name));
    }

    private static FieldType parseType(YamlValue value) {
        return switch (value.getText()) {
            case "string" -> FieldType.STRING;
            case "int" -> FieldType.INT;
            case "bool" -> FieldType.BOOL;
            case "timestamp" -> FieldType.TIMESTAMP;
            default ->
                throw value.createError(
                        "unknown type '%s'; expected string, int, bool or timestamp".formatted(value.getText()));
        };
    }

    private static long getLongOr(YamlValue mapping, String key, long fallback) {
        YamlValue member = mapping.findMember(key);
        return member == null ? fallback : member.getLong();
    }

    private static byte[] parseText(YamlValue value) {
        ByteWriter writer = new ByteWriter();
        try {
            if (PackedText.write(writer, value.getText()) > Limits.MAX_KEY_BYTES) {
                throw value.createError("exceeds %s bytes".formatted(Limits.MAX_KEY_BYTES));
            }
        } catch (VelocityException exception) {
            throw value.createError("is not valid Unicode");
        }
        return writer.toByteArray();
    }
}
