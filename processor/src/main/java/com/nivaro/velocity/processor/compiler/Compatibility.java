package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rules under which a version of a schema follows another. Stored events, logged commands and requests in flight
 * must keep their meaning, so an id is never reused and whatever was valid stays valid.
 */
public final class Compatibility {
    private Compatibility() {}

    /** Returns {@code members} in the order of their ids: those of {@code previousNames}, which must remain, then new ones. */
    public static List<YamlValue> sortById(
            YamlValue parent, String noun, List<YamlValue> members, List<String> previousNames) {
        List<String> names = members.stream().map(YamlValue::name).toList();
        for (String name : previousNames) {
            if (!names.contains(name)) {
                throw parent.createError(
                        "%s %s cannot be removed or renamed: stored data refers to it".formatted(noun, name));
            }
        }
        return members.stream()
                .sorted(Comparator.comparingInt(member -> findId(previousNames, member.name(), Integer.MAX_VALUE)))
                .toList();
    }

    /** Parses the members of {@code section}, each with its id. {@code previous} is null if {@code parent} is new. */
    static List<FieldDefinition> parseFields(
            YamlValue parent,
            String section,
            String noun,
            BiFunction<YamlValue, Integer, FieldDefinition> parser,
            @Nullable List<FieldDefinition> previous) {
        List<FieldDefinition> fields = new ArrayList<>();
        for (YamlValue declaration : sortById(parent, noun, parent.getMembersOf(section), listNames(previous))) {
            fields.add(parser.apply(declaration, fields.size()));
            requireCompatibleField(declaration, fields.getLast(), previous);
        }
        return List.copyOf(fields);
    }

    public static List<String> listNames(@Nullable List<FieldDefinition> fields) {
        return fields == null
                ? List.of()
                : fields.stream().map(FieldDefinition::name).toList();
    }

    /** Like {@link #requireCompatibleField}. Aggregates have counted the default of an event's field, so it is fixed. */
    public static void requireCompatibleEventField(
            YamlValue declaration, FieldDefinition field, @Nullable List<FieldDefinition> previous) {
        requireCompatibleField(declaration, field, previous);
        if (previous != null && field.id() < previous.size() && !field.hasSameDefault(previous.get(field.id()))) {
            throw declaration.createError("default cannot change: stored events and their aggregates use it");
        }
    }

    /** Gives {@code keys} the ids of {@code previous}. A key that is gone keeps its id and has no aggregates. */
    public static List<KeyDefinition> mergeKeys(YamlValue stream, List<KeyDefinition> keys, StreamDefinition previous) {
        if (!keys.getFirst().name().equals(previous.getPrimaryKey().name())) {
            throw stream.getMember("primary_key")
                    .createError("cannot change from %s: it identifies and partitions the stored events"
                            .formatted(previous.getPrimaryKey().name()));
        }
        List<String> names = previous.keys().stream().map(KeyDefinition::name).toList();
        List<KeyDefinition> merged = new ArrayList<>();
        previous.keys().forEach(key -> merged.add(key.withAggregates(List.of())));
        for (KeyDefinition key : keys) {
            int index = names.indexOf(key.name());
            if (index < 0) {
                boolean hasOnlyNewFields = key.fields().stream()
                        .allMatch(field -> field.id() >= previous.fields().size());
                merged.add(key.withIndex(merged.size()).withValueLimit(hasOnlyNewFields));
            } else {
                requireSameKey(stream, merged.get(index), key);
                merged.set(index, merged.get(index).withAggregates(key.aggregates()));
            }
        }
        return List.copyOf(merged);
    }

    private static void requireSameKey(YamlValue stream, KeyDefinition before, KeyDefinition after) {
        boolean hasSameFields = listNames(after.fields()).equals(listNames(before.fields()));
        if (!hasSameFields || before.isLocal() != after.isLocal()) {
            throw stream.getMember(after.isLocal() ? "local_keys" : "aggregates")
                    .getMember(after.name())
                    .createError(
                            hasSameFields
                                    ? "a key cannot move between composite_keys and local_keys; use another name"
                                    : "the fields of a key cannot change from %s; use another name"
                                            .formatted(listNames(before.fields())));
        }
    }

    /** Parses the decisions in the order of their ids. One that is gone keeps its id, so that its outcomes replay. */
    public static List<DecisionDefinition> parseDecisions(
            YamlValue stream, DecisionParser parser, List<DecisionDefinition> previous) {
        List<String> names = previous.stream().map(DecisionDefinition::name).toList();
        List<DecisionDefinition> merged = new ArrayList<>();
        previous.forEach(decision -> merged.add(decision.toDropped()));
        for (YamlValue declaration : stream.getMembersOf("decisions")) {
            int id = names.indexOf(declaration.name());
            if (id < 0) {
                merged.add(parser.parseDecision(declaration, null));
            } else {
                merged.set(id, parser.parseDecision(declaration, previous.get(id)));
            }
        }
        return List.copyOf(merged);
    }

    /** {@code previous} is null if the stream or the decision of {@code field} is new. */
    private static void requireCompatibleField(
            YamlValue declaration, FieldDefinition field, @Nullable List<FieldDefinition> previous) {
        if (previous == null) {
            return;
        }
        String cause = field.id() < previous.size() ? findUnsafeChange(previous.get(field.id()), field) : null;
        if (field.id() >= previous.size() && field.required()) {
            cause = "needs a default or optional: true, because it is new and existing clients do not send it";
        }
        if (cause != null) {
            throw declaration.createError(cause);
        }
    }

    private static @Nullable String findUnsafeChange(FieldDefinition before, FieldDefinition after) {
        if (before.type() != after.type()) {
            return "type cannot change from %s: stored values have it"
                    .formatted(before.type().name().toLowerCase(Locale.ROOT));
        }
        if (before.sensitive() != after.sensitive()) {
            return "sensitive cannot change: a stored value and its hash would differ";
        }
        if (before.keyIndex() != after.keyIndex()) {
            return "key cannot change: stored values belong to it";
        }
        if (before.mutable() != after.mutable()) {
            return "cannot move between fields and mutable_fields";
        }
        if (before.required() != after.required() || before.hasDefault() != after.hasDefault()) {
            return "cannot change between required, optional and having a default";
        }
        return after.min() > before.min() || after.max() < before.max()
                ? "the range from min=%s to max=%s can only widen: stored values and retries may lie outside a narrower one"
                        .formatted(before.min(), before.max())
                : null;
    }

    private static int findId(List<String> names, String name, int fallback) {
        return names.contains(name) ? names.indexOf(name) : fallback;
    }
}
