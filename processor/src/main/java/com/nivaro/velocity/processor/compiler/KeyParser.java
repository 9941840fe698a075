package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses {@code primary_key}, {@code composite_keys}, {@code local_keys} and {@code aggregates} of a stream. */
final class KeyParser {
    private static final int MAX_AGGREGATE_COUNT = Long.SIZE;
    private static final int MAX_KEY_FIELD_COUNT = 4;
    private static final byte[] EMPTY_TEXT = {0};

    private KeyParser() {}

    /** Returns the primary key, then the others in the order of {@code aggregates}. */
    static List<KeyDefinition> parseKeys(YamlValue stream, int streamId, List<FieldDefinition> fields) {
        YamlValue primaryKey = stream.getMember("primary_key");
        FieldDefinition primaryField = resolveKeyField(fields, primaryKey.getText(), primaryKey);
        if (!primaryField.required()) {
            throw primaryKey.createError(
                    "field %s must not be optional or have a default".formatted(primaryField.name()));
        }
        Map<String, List<FieldDefinition>> compositeKeys = parseCompositeKeys(stream, fields);
        Map<String, List<FieldDefinition>> localKeys = parseLocalKeys(stream, fields, primaryField);
        AggregateParser aggregateParser = new AggregateParser(fields);
        List<KeyDefinition> keys = new ArrayList<>();
        keys.add(new KeyDefinition(streamId, 0, primaryField.name(), List.of(primaryField), List.of(), false));
        for (YamlValue key : stream.getMembersOf("aggregates")) {
            List<FieldDefinition> keyFields = localKeys.getOrDefault(key.name(), compositeKeys.get(key.name()));
            if (keyFields == null) {
                keyFields = List.of(resolveKeyField(fields, key.name(), key));
            }
            List<AggregateDefinition> aggregates = key.getMembers().stream()
                    .map(aggregateParser::parseAggregate)
                    .toList();
            if (aggregates.isEmpty() || aggregates.size() > MAX_AGGREGATE_COUNT) {
                throw key.createError("expected 1 to %s aggregates".formatted(MAX_AGGREGATE_COUNT));
            }
            if (key.name().equals(primaryField.name())) {
                keys.set(0, new KeyDefinition(streamId, 0, key.name(), keyFields, aggregates, false));
            } else {
                keys.add(new KeyDefinition(
                        streamId, keys.size(), key.name(), keyFields, aggregates, localKeys.containsKey(key.name())));
            }
        }
        localKeys.forEach((name, keyFields) -> {
            if (!hasMember(stream, "aggregates", name)) {
                keys.add(new KeyDefinition(streamId, keys.size(), name, keyFields, List.of(), true));
            }
        });
        return List.copyOf(keys);
    }

    /** Returns the index of the key that the option {@code key} of {@code declaration} names, or 0 without that option. */
    static int resolveKeyOption(YamlValue stream, YamlValue declaration, List<KeyDefinition> keys) {
        YamlValue reference = declaration.isScalar() ? null : declaration.findMember("key");
        if (reference == null) {
            return 0;
        }
        return keys.stream()
                .filter(key -> key.name().equals(reference.getText()))
                .filter(key -> key.index() == 0 || hasMember(stream, "local_keys", key.name()))
                .findFirst()
                .orElseThrow(() -> reference.createError(
                        "%s is neither the primary key nor declared under local_keys".formatted(reference.getText())))
                .index();
    }

    private static boolean hasStateField(YamlValue stream, String keyName) {
        return stream.getMembersOf("state").stream()
                .filter(field -> !field.isScalar() && field.findMember("key") != null)
                .anyMatch(field -> field.getMember("key").getText().equals(keyName));
    }

    private static Map<String, List<FieldDefinition>> parseCompositeKeys(
            YamlValue stream, List<FieldDefinition> fields) {
        Map<String, List<FieldDefinition>> fieldsByKeyName = new LinkedHashMap<>();
        for (YamlValue key : stream.getMembersOf("composite_keys")) {
            if (fields.stream().anyMatch(field -> field.name().equals(key.name()))) {
                throw key.createError("the name is already that of a field");
            }
            if (!hasMember(stream, "aggregates", key.name())) {
                throw key.createError("the key is not listed under aggregates");
            }
            fieldsByKeyName.put(key.name(), parseKeyFields(stream.getMember("composite_keys"), key, fields));
        }
        return fieldsByKeyName;
    }

    private static Map<String, List<FieldDefinition>> parseLocalKeys(
            YamlValue stream, List<FieldDefinition> fields, FieldDefinition primaryField) {
        Map<String, List<FieldDefinition>> fieldsByKeyName = new LinkedHashMap<>();
        for (YamlValue key : stream.getMembersOf("local_keys")) {
            List<FieldDefinition> keyFields = parseKeyFields(stream.getMember("local_keys"), key, fields);
            if (keyFields.getFirst().id() != primaryField.id()) {
                throw key.createError("the first field of a local key must be the primary key, " + primaryField.name());
            }
            if (!key.name().equals(keyFields.getLast().name())
                    && Compatibility.listNames(fields).contains(key.name())) {
                throw key.createError(
                        "the name is already that of a field; a local key can have only the name of its last field");
            }
            if (hasMember(stream, "composite_keys", key.name())) {
                throw key.createError("the name is already declared under composite_keys");
            }
            if (!hasMember(stream, "aggregates", key.name()) && !hasStateField(stream, key.name())) {
                throw key.createError("the key is not listed under aggregates, and no field under state has it");
            }
            if (hasMember(stream, "aggregates", primaryField.name())
                    && hasMember(stream.getMember("aggregates"), primaryField.name(), key.name())) {
                throw key.createError(
                        "the primary key has an aggregate of this name, so aggregates.%s would be ambiguous"
                                .formatted(key.name()));
            }
            fieldsByKeyName.put(key.name(), keyFields);
        }
        return fieldsByKeyName;
    }

    /** {@code key} is a member of {@code section}. */
    private static List<FieldDefinition> parseKeyFields(
            YamlValue section, YamlValue key, List<FieldDefinition> fields) {
        List<FieldDefinition> keyFields = section.getElementsOf(key.name()).stream()
                .map(element -> resolveKeyField(fields, element.getText(), element))
                .toList();
        if (keyFields.size() < 2
                || keyFields.size() > MAX_KEY_FIELD_COUNT
                || keyFields.stream().distinct().count() < keyFields.size()) {
            throw key.createError("expected 2 to %s different fields".formatted(MAX_KEY_FIELD_COUNT));
        }
        return keyFields;
    }

    private static boolean hasMember(YamlValue parent, String section, String name) {
        return parent.getMembersOf(section).stream()
                .anyMatch(member -> member.name().equals(name));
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
}
