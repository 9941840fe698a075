package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Converts {@code NAME=VALUE} arguments to the types that a stream declares. */
record FieldArguments(SchemaDescriptor.Stream stream, ValueFormat format) {
    /** Unlike a map of picocli, refuses a repeated name, and prints no value. {@code label} names the arguments. */
    static Map<String, String> splitArguments(String label, List<String> arguments) {
        Map<String, String> valuesByName = new LinkedHashMap<>();
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            if (parts.length < 2) {
                throw new IllegalArgumentException("%s number %s has no '='; put quotes around a value with spaces"
                        .formatted(label, valuesByName.size() + 1));
            }
            if (valuesByName.put(parts[0], parts[1]) != null) {
                throw new IllegalArgumentException("%s names '%s' twice".formatted(label, parts[0]));
            }
        }
        return valuesByName;
    }

    /** Returns whether {@code stream} declares the decision, unless it is null, and each name in the arguments. */
    static boolean hasEveryName(
            SchemaDescriptor.Stream stream, List<String> fields, @Nullable String decision, List<String> parameters) {
        return hasFields(stream.fields(), fields)
                && (decision == null
                        || stream.decisions().stream()
                                .anyMatch(candidate -> candidate.name().equals(decision)
                                        && hasFields(candidate.parameters(), parameters)));
    }

    private static boolean hasFields(List<Field> fields, List<String> arguments) {
        return arguments.stream()
                .allMatch(argument -> fields.stream().anyMatch(field -> argument.startsWith(field.name() + "=")));
    }

    Map<String, Object> parseFields(List<String> arguments) {
        return parseValues(
                splitArguments("FIELD=VALUE", arguments),
                stream.fields(),
                field -> EventFormat.isKeyField(stream, field));
    }

    Map<String, Object> parseParameters(@Nullable String decision, List<String> arguments) {
        List<Field> parameters = stream.decisions().stream()
                .filter(candidate -> candidate.name().equals(decision))
                .flatMap(candidate -> candidate.parameters().stream())
                .toList();
        return parseValues(splitArguments("PARAMETER=VALUE", arguments), parameters, _ -> false);
    }

    /** The value of an undeclared name stays a string, for the client to refuse. */
    private Map<String, Object> parseValues(Map<String, String> texts, List<Field> fields, Predicate<Field> isKey) {
        Map<String, Object> values = new LinkedHashMap<>(texts);
        for (Field field : fields) {
            String text = texts.get(field.name());
            if (text != null) {
                Object value = format.parseValue(field, text, isKey.test(field), false);
                // An unset shell variable must not select a default, such as the full amount of a refund.
                if (value == null && field.type() != SchemaDescriptor.FieldType.STRING) {
                    throw EventFormat.createInputError(
                            field.name() + " is empty or a null value; omit the argument instead");
                }
                values.compute(field.name(), (_, _) -> value);
            }
        }
        return values;
    }
}
