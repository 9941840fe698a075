package com.nivaro.velocity.processor.compiler;

import com.nivaro.velocity.processor.definition.FeatureSetDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import java.util.List;

/** Parses {@code feature_sets} of a stream. */
final class FeatureSetParser {

    private FeatureSetParser() {}

    static List<FeatureSetDefinition> parseFeatureSets(YamlValue stream, List<KeyDefinition> keys) {
        return stream.getMembersOf("feature_sets").stream()
                .map(declaration -> parseFeatureSet(declaration, keys))
                .toList();
    }

    private static FeatureSetDefinition parseFeatureSet(YamlValue declaration, List<KeyDefinition> keys) {
        declaration.requireKnownKeys("keys");
        List<Integer> keyIndexes = declaration.getElementsOf("keys").stream()
                .map(reference -> resolveKey(reference, keys).index())
                .toList();
        if (keyIndexes.isEmpty()
                || keyIndexes.size() > FeatureSetDefinition.MAX_KEY_COUNT
                || keyIndexes.stream().distinct().count() < keyIndexes.size()) {
            throw declaration.createError(
                    "expected 1 to %s different keys".formatted(FeatureSetDefinition.MAX_KEY_COUNT));
        }
        return new FeatureSetDefinition(declaration.name(), keyIndexes);
    }

    private static KeyDefinition resolveKey(YamlValue reference, List<KeyDefinition> keys) {
        String name = reference.getText();
        return keys.stream()
                .filter(key -> key.name().equals(name) && !key.aggregates().isEmpty())
                .findFirst()
                .orElseThrow(() -> reference.createError("%s is not listed under aggregates".formatted(name)));
    }
}
