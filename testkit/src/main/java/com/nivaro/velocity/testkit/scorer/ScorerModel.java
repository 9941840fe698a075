package com.nivaro.velocity.testkit.scorer;

import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The keys, features and limits of the stream, read from the text of the cluster's schema. Immutable. */
final class ScorerModel {
    /** The features of a key, and the readers of the fields that form its value. */
    record Key(List<Function<ModelEvent, @Nullable Object>> fields, Map<String, FeatureDefinition> features) {
        /** Returns an empty list if the event lacks a field. */
        List<Object> findValue(ModelEvent event) {
            List<Object> value = new ArrayList<>(fields.size());
            for (Function<ModelEvent, @Nullable Object> field : fields) {
                Object part = field.apply(event);
                if (part == null) {
                    return List.of();
                }
                value.add(part);
            }
            return value;
        }
    }

    /** {@code earlierEvents} are those of the primary key that precede {@code event} in the log, in time order. */
    record GuardInput(ModelEvent event, List<ModelEvent> earlierEvents, long timeMillis) {}

    private final JsonNode stream;
    private final Map<String, Key> keysByName = new LinkedHashMap<>();
    private final List<Predicate<GuardInput>> conditions = new ArrayList<>();

    /** Throws {@link IllegalArgumentException} if the schema uses what the model does not support. */
    ScorerModel(String schemaText, String guardDecision) {
        stream = new YAMLMapper(new YAMLAnchorReplayingFactory())
                .readTree(schemaText)
                .required("streams")
                .required(PaymentsSchema.STREAM);
        stream.required("aggregates").forEachEntry((keyName, declarations) -> {
            JsonNode composite = stream.path(stream.path("local_keys").has(keyName) ? "local_keys" : "composite_keys")
                    .path(keyName);
            List<String> fieldNames = composite.isArray()
                    ? composite.valueStream().map(JsonNode::asString).toList()
                    : List.of(keyName);
            Map<String, FeatureDefinition> features = new LinkedHashMap<>();
            declarations.forEachEntry((name, declaration) -> features.put(name, new FeatureDefinition(declaration)));
            keysByName.put(
                    keyName,
                    new Key(fieldNames.stream().map(ModelEvent::findField).toList(), features));
        });
        for (JsonNode requirement : stream.path("decisions").path(guardDecision).path("require")) {
            conditions.add(Conditions.compileCondition(
                    requirement.required("condition").asString(), this::findGuardInput));
        }
    }

    Map<String, Key> getKeys() {
        return keysByName;
    }

    String getPrimaryKeyName() {
        return stream.required("primary_key").asString();
    }

    boolean isSecondaryKey(String keyName) {
        return !keyName.equals(getPrimaryKeyName())
                && !stream.path("local_keys").has(keyName);
    }

    boolean hasField(String name) {
        return stream.path("fields").has(name);
    }

    /** Returns the first feature set, or null if there is none. It must have every key. */
    @Nullable
    String findFeatureSetName() {
        return stream.path("feature_sets").propertyNames().stream().findFirst().orElse(null);
    }

    boolean isApproved(GuardInput input) {
        return conditions.stream().allMatch(condition -> condition.test(input));
    }

    /** No decision of the workload changes the state, so it has its defaults. */
    private Function<GuardInput, @Nullable Object> findGuardInput(String name) {
        String member = name.substring(name.indexOf('.') + 1);
        if (name.startsWith("state.")) {
            JsonNode node = stream.required("state").required(member).required("default");
            Object value = node.isBoolean() ? (Object) node.asBoolean() : (Object) node.asLong();
            return _ -> value;
        }
        if (name.startsWith("aggregates.")) {
            int separator = member.indexOf('.');
            String keyName = separator < 0 ? getPrimaryKeyName() : member.substring(0, separator);
            FeatureDefinition feature = new FeatureDefinition(
                    stream.required("aggregates").required(keyName).required(member.substring(separator + 1)));
            Key key = Objects.requireNonNull(keysByName.get(keyName));
            return input -> {
                List<Object> value = key.findValue(input.event);
                return feature.computeValue(
                        input.earlierEvents.stream()
                                .filter(other -> key.findValue(other).equals(value))
                                .toList(),
                        input.timeMillis);
            };
        }
        Function<ModelEvent, @Nullable Object> field = FeatureDefinition.findEventField(name);
        return input -> field.apply(input.event);
    }
}
