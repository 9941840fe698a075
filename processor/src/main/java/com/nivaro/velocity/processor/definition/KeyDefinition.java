package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A primary, local or secondary key of a stream, with its aggregates. Its value is the {@code text} of each of its fields.
 *
 * @param index the index among the stream's keys; 0 is the primary key
 * @param fields one field, or several for a composite or a local key
 * @param aggregates empty for a key that has been dropped
 * @param aggregateNames by id, including the names that only earlier versions of the schema have
 * @param limitsValues whether an event must have 1 to 256 bytes in each field. A key that was added to existing fields
 *     cannot demand that, and leaves out the events that do not.
 * @param isLocal whether its first field is the primary key, and it is stored in the partition of that value
 */
public record KeyDefinition(
        int streamId,
        int index,
        String name,
        List<FieldDefinition> fields,
        List<AggregateDefinition> aggregates,
        List<String> aggregateNames,
        boolean limitsValues,
        boolean isLocal) {
    public KeyDefinition(
            int streamId,
            int index,
            String name,
            List<FieldDefinition> fields,
            List<AggregateDefinition> aggregates,
            boolean isLocal) {
        this(
                streamId,
                index,
                name,
                fields,
                aggregates,
                aggregates.stream().map(AggregateDefinition::name).toList(),
                true,
                isLocal);
    }

    /** Returns whether its values are in partitions of their own, which get its inputs as deltas. */
    public boolean isSecondary() {
        return index > 0 && !isLocal;
    }

    public KeyDefinition withIndex(int newIndex) {
        return new KeyDefinition(streamId, newIndex, name, fields, aggregates, aggregateNames, limitsValues, isLocal);
    }

    public KeyDefinition withValueLimit(boolean newLimitsValues) {
        return new KeyDefinition(streamId, index, name, fields, aggregates, aggregateNames, newLimitsValues, isLocal);
    }

    public boolean isDropped() {
        return index > 0 && aggregates.isEmpty();
    }

    public @Nullable AggregateDefinition findAggregate(String aggregateName) {
        return aggregates.stream()
                .filter(aggregate -> aggregate.name().equals(aggregateName))
                .findFirst()
                .orElse(null);
    }

    public KeyDefinition withAggregates(List<AggregateDefinition> newAggregates) {
        List<String> names = Stream.concat(
                        aggregateNames.stream(), newAggregates.stream().map(AggregateDefinition::name))
                .distinct()
                .toList();
        return new KeyDefinition(streamId, index, name, fields, newAggregates, names, limitsValues, isLocal);
    }

    /** Returns the first field, which for the primary key is the only one. */
    public FieldDefinition field() {
        return fields.getFirst();
    }

    SchemaDescriptor.Key toDescriptor() {
        return new SchemaDescriptor.Key(
                name, fields.stream().map(FieldDefinition::id).toList(), aggregateNames, limitsValues, isLocal);
    }
}
