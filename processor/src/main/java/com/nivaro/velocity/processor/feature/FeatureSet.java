package com.nivaro.velocity.processor.feature;

import com.nivaro.velocity.processor.definition.FeatureSetDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** One feature set in one version of the schema. A slot is the index of a key within the set. Immutable. */
public final class FeatureSet {
    final byte[] name;
    private final int streamId;
    private final KeyDefinition[] keys;

    FeatureSet(StreamDefinition stream, FeatureSetDefinition definition) {
        name = definition.name().getBytes(StandardCharsets.UTF_8);
        streamId = stream.id();
        keys = definition.keyIndexes().stream().map(stream.keys()::get).toArray(KeyDefinition[]::new);
    }

    /** Returns what takes the place of a set that the stream lacks: the keys that have aggregates, without a name. */
    static FeatureSet createSubstitute(StreamDefinition stream) {
        List<Integer> keyIndexes = stream.keys().stream()
                .filter(key -> !key.aggregates().isEmpty())
                .map(KeyDefinition::index)
                .limit(FeatureSetDefinition.MAX_KEY_COUNT)
                .toList();
        return new FeatureSet(stream, new FeatureSetDefinition("", keyIndexes));
    }

    public boolean isSubstitute() {
        return name.length == 0;
    }

    public int getStreamId() {
        return streamId;
    }

    public int getKeyCount() {
        return keys.length;
    }

    public KeyDefinition getKey(int slot) {
        return keys[slot];
    }
}
