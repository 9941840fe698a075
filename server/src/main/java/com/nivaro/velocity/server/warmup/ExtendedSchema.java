package com.nivaro.velocity.server.warmup;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/** Creates the version of a schema with which the warm-up runs a change and a backfill. */
final class ExtendedSchema {
    private static final String AGGREGATE_NAME = "warm_up_count";

    /** An unusual window, because an equal column would need no backfill. */
    private static final Map<String, String> AGGREGATE =
            Map.of("function", "count", "window", "59d", "resolution", "1d");

    private ExtendedSchema() {}

    /** Returns {@code schemaText} with one more aggregate on each key that has any. */
    static String addAggregates(String schemaText) {
        Object schema = new Load(LoadSettings.builder()
                        .setMaxAliasesForCollections(Integer.MAX_VALUE)
                        .build())
                .loadFromString(schemaText);
        Object extended =
                replaceValue(schema, "streams", streams -> replaceValues(streams, ExtendedSchema::extendStream));
        return new Dump(DumpSettings.builder().setDereferenceAliases(true).build()).dumpToString(extended);
    }

    private static Object extendStream(Object stream) {
        return replaceValue(stream, "aggregates", keys -> replaceValues(keys, ExtendedSchema::extendKey));
    }

    private static Object extendKey(Object aggregates) {
        Map<Object, Object> copy = copyMap(aggregates);
        copy.putIfAbsent(AGGREGATE_NAME, AGGREGATE);
        return copy;
    }

    private static Object replaceValue(Object map, String key, UnaryOperator<Object> function) {
        Map<Object, Object> copy = copyMap(map);
        copy.computeIfPresent(key, (_, value) -> function.apply(value));
        return copy;
    }

    private static Object replaceValues(Object map, UnaryOperator<Object> function) {
        Map<Object, Object> copy = copyMap(map);
        copy.replaceAll((_, value) -> function.apply(value));
        return copy;
    }

    private static Map<Object, Object> copyMap(Object node) {
        return node instanceof Map<?, ?> map ? new LinkedHashMap<>(map) : new LinkedHashMap<>();
    }
}
