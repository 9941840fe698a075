package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells which aggregates return hashes. An answer does not mark them, and can come from an earlier version of the schema,
 * as a replayed one does. So a name keeps the kind of its last string aggregate after it is dropped.
 */
public final class HashAggregates {
    private HashAggregates() {}

    /** Returns the ids of the aggregates of {@code key} whose strings are hashes, including dropped ones. */
    public static List<Integer> listHashIds(Schema schema, KeyDefinition key) {
        List<AggregateDefinition> definitions = listTextDefinitions(schema, key);
        return IntStream.range(0, key.aggregateNames().size())
                .filter(id -> {
                    String name = key.aggregateNames().get(id);
                    List<AggregateDefinition> named = selectByName(definitions, name);
                    // Release 0.2.0 recorded no name that a rename introduced.
                    return named.isEmpty()
                            ? key.findAggregate(name) == null
                                    && definitions.stream().anyMatch(HashAggregates::returnsHash)
                                    && definitions.stream().allMatch(HashAggregates::returnsHash)
                            : returnsHash(named.getLast());
                })
                .boxed()
                .toList();
    }

    /**
     * Throws {@link VelocityException} if a name that has only returned hashes would return clear strings. One that has
     * returned both may, so that a rollback is possible.
     */
    public static void requireHashesKeepNames(Schema before, KeyDefinition declared) {
        List<AggregateDefinition> definitions = listTextDefinitions(before, declared);
        for (AggregateDefinition aggregate : declared.aggregates()) {
            List<AggregateDefinition> named = selectByName(definitions, aggregate.name());
            if (returnsText(aggregate)
                    && !returnsHash(aggregate)
                    && !named.isEmpty()
                    && named.stream().allMatch(HashAggregates::returnsHash)) {
                throw new VelocityException(
                        ErrorCode.INVALID_INPUT,
                        "aggregate %s of key %s has returned hashes, which replayed answers still contain; use a new name"
                                .formatted(aggregate.name(), declared.name()));
            }
        }
    }

    /** Returns the list of the {@code var} ids of the present aggregates that return hashes, or nothing if none returns strings. */
    public static byte[] encodeHashIds(KeyDefinition key) {
        if (key.aggregates().stream().noneMatch(HashAggregates::returnsText)) {
            return new byte[0];
        }
        List<Integer> ids = key.aggregates().stream()
                .filter(aggregate -> returnsText(aggregate) && returnsHash(aggregate))
                .map(aggregate -> key.aggregateNames().indexOf(aggregate.name()))
                .toList();
        return new ByteWriter()
                .writeList(ids, (id, out) -> out.writeVarLong(id))
                .toByteArray();
    }

    public static boolean returnsText(AggregateDefinition aggregate) {
        return aggregate.getValueClass() == String.class;
    }

    private static boolean returnsHash(AggregateDefinition aggregate) {
        FieldDefinition field = aggregate.field();
        return field != null && field.sensitive();
    }

    /** Returns the string aggregates of all versions, with the newest last. */
    private static List<AggregateDefinition> listTextDefinitions(Schema schema, KeyDefinition key) {
        Stream<AggregateDefinition> recorded = schema.getHistory().entries().stream()
                .filter(entry -> entry.streamId() == key.streamId() && entry.keyIndex() == key.index())
                .flatMap(entry -> entry.aggregates().stream());
        Stream<AggregateDefinition> serving = schema.getStreams().stream()
                .flatMap(stream -> stream.keys().stream())
                .filter(served -> served.streamId() == key.streamId() && served.index() == key.index())
                .flatMap(served -> served.aggregates().stream());
        return Stream.concat(recorded, serving)
                .filter(HashAggregates::returnsText)
                .toList();
    }

    private static List<AggregateDefinition> selectByName(List<AggregateDefinition> definitions, String name) {
        return definitions.stream()
                .filter(definition -> definition.name().equals(name))
                .toList();
    }
}
