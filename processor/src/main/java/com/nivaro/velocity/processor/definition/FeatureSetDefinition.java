package com.nivaro.velocity.processor.definition;

import java.util.List;

/**
 * The keys whose values from before an event an append can ask for by one name.
 *
 * @param keyIndexes in the order of the declaration
 */
public record FeatureSetDefinition(String name, List<Integer> keyIndexes) {
    public static final int MAX_KEY_COUNT = Long.SIZE;
}
