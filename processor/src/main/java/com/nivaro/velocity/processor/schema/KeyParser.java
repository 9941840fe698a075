package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.schema.KeyDefinition.Aggregate;
import com.nivaro.velocity.processor.window.WindowSpec;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses {@code primary_key} and {@code aggregates} of a stream. */
final class KeyParser {
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,12})(ms|s|m|h|d)");
    private static final Duration MAX_WINDOW = Duration.ofDays(3660);
    private static final int MAX_AGGREGATE_COUNT = WindowSpec.MAX_COLUMN_COUNT;
    private static final byte[] EMPTY_TEXT = {0};

    private KeyParser() {}

    /** Returns the primary key, then the secondary keys in document order. */
    static List<KeyDefinition> parseKeys(YamlValue stream, int streamId, List<FieldDefinition> fields) {
        YamlValue primaryKey = stream.getMember("primary_key");
        FieldDefinition primaryField = resolveKeyField(fields, primaryKey.getText(), primaryKey);
        if (!primaryField.required()) {
            throw primaryKey.createError(
                    "field %s must not be optional or have a default".formatted(primaryField.name()));
        }
        List<KeyDefinition> keys = new ArrayList<>();
        keys.add(new KeyDefinition(streamId, 0, primaryField, List.of()));
        for (YamlValue key : stream.getMembersOf("aggregates")) {
            FieldDefinition field = resolveKeyField(fields, key.name(), key);
            List<Aggregate> aggregates = key.getMembers().stream()
                    .map(aggregate -> parseAggregate(aggregate, fields))
                    .toList();
            if (aggregates.isEmpty() || aggregates.size() > MAX_AGGREGATE_COUNT) {
                throw key.createError("expected 1 to %d aggregates".formatted(MAX_AGGREGATE_COUNT));
            }
            if (field.id() == primaryField.id()) {
                keys.set(0, new KeyDefinition(streamId, 0, field, aggregates));
            } else {
                keys.add(new KeyDefinition(streamId, keys.size(), field, aggregates));
            }
        }
        return List.copyOf(keys);
    }

    private static FieldDefinition resolveKeyField(List<FieldDefinition> fields, String name, YamlValue reference) {
        FieldDefinition field = FieldParser.resolveField(fields, name, reference);
        if (!field.isText() || field.mutable()) {
            throw reference.createError("a key must be an immutable string field, which %s is not".formatted(name));
        }
        if (Arrays.equals(field.defaultText(), EMPTY_TEXT)) {
            throw reference.createError("the default of a key must not be empty");
        }
        return field;
    }

    private static Aggregate parseAggregate(YamlValue aggregate, List<FieldDefinition> fields) {
        YamlValue function = aggregate.getMember("function");
        int fieldId = switch (function.getText()) {
            case "count" -> {
                aggregate.requireKnownKeys("function", "window");
                yield KeyDefinition.NO_FIELD;
            }
            case "sum" -> {
                aggregate.requireKnownKeys("function", "field", "window");
                yield resolveSummedField(aggregate.getMember("field"), fields);
            }
            default ->
                throw function.createError(
                        "unknown function '%s'; expected count or sum".formatted(function.getText()));
        };
        return new Aggregate(aggregate.name(), fieldId, parseWindowMillis(aggregate.getMember("window")));
    }

    private static int resolveSummedField(YamlValue reference, List<FieldDefinition> fields) {
        FieldDefinition field = FieldParser.resolveField(fields, reference.getText(), reference);
        if (field.mutable() || (field.type() != FieldType.INT && field.type() != FieldType.BOOL)) {
            throw reference.createError(
                    "sum needs an immutable int or bool field, which %s is not".formatted(field.name()));
        }
        return field.id();
    }

    private static long parseWindowMillis(YamlValue window) {
        Matcher matcher = DURATION.matcher(window.getText());
        if (!matcher.matches()) {
            throw window.createError(
                    "'%s' is not a duration such as 500ms, 30s, 5m, 24h or 30d".formatted(window.getText()));
        }
        long count = Long.parseLong(matcher.group(1));
        Duration duration = switch (matcher.group(2)) {
            case "ms" -> Duration.ofMillis(count);
            case "s" -> Duration.ofSeconds(count);
            case "m" -> Duration.ofMinutes(count);
            case "h" -> Duration.ofHours(count);
            default -> Duration.ofDays(count);
        };
        if (duration.isZero() || duration.compareTo(MAX_WINDOW) > 0) {
            throw window.createError("%s is outside 1ms to %dd".formatted(window.getText(), MAX_WINDOW.toDays()));
        }
        return duration.toMillis();
    }
}
