package com.nivaro.velocity.ingest;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import com.nivaro.velocity.protocol.CompositeKeys;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts the text of an argument, a cell, a JSON member or a Kafka header to the type of a field. */
public record ValueFormat(TimeFormat times, IntegerFormat integers, TextFormat strings) {
    /**
     * Returns a string, a long or a boolean, or null if {@code text} means that the value is absent.
     *
     * @param isKey whether the field is an id or part of a key
     * @param isCell whether the text is from a CSV file
     */
    public @Nullable Object parseValue(Field field, String text, boolean isKey, boolean isCell) {
        String name = field.name();
        if (field.type() == FieldType.STRING) {
            String value = strings.parseString(name, text, isKey, isCell);
            return "".equals(value) && (isKey || !(field.required() || strings.isVerbatim())) ? null : value;
        }
        String scalar = TextFormat.stripSpaces(text);
        if (strings.isAbsentScalar(scalar)) {
            return null;
        }
        if (field.type() == FieldType.BOOL) {
            return parseBoolean(name, scalar);
        }
        return field.type() == FieldType.INT ? integers.parseInteger(name, scalar) : times.parseMillis(name, scalar);
    }

    /** Returns a format that takes strings as they are written, as those of an export must be. */
    public ValueFormat withVerbatimStrings() {
        return new ValueFormat(times, integers, new TextFormat(strings.nullValues(), strings.trims(), true));
    }

    /** Returns an id or the value of a key, which cannot be absent. */
    public String parseKey(String name, String text) {
        if (parseValue(new Field(name, FieldType.STRING, true, false), text, true, false) instanceof String key) {
            return key;
        }
        throw createInputError(name + " is required");
    }

    /** Returns the value of a composite key, each of whose parts follows the rules of {@link #parseKey}. */
    public String parseCompositeKey(String name, String text) {
        return CompositeKeys.joinValues(CompositeKeys.splitValues(text).stream()
                .map(part -> parseKey("a part of " + name, part))
                .toArray(String[]::new));
    }

    private static boolean parseBoolean(String name, String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "on", "1" -> true;
            case "false", "f", "no", "n", "off", "0" -> false;
            default ->
                throw createInputError(
                        name + " must be true or false, t or f, yes or no, y or n, on or off, or 1 or 0");
        };
    }
}
