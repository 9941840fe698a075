package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.List;

/**
 * A primary or secondary key of a stream, with its aggregates. Its value is the {@code text} of each of its fields.
 *
 * @param index the index among the stream's keys; 0 is the primary key
 * @param fields one field, or several for a composite key, which is always secondary
 */
public record KeyDefinition(
        int streamId, int index, String name, List<FieldDefinition> fields, List<AggregateDefinition> aggregates) {

    /** Returns the first field, which for the primary key is the only one. */
    public FieldDefinition field() {
        return fields.getFirst();
    }

    SchemaDescriptor.Key toDescriptor() {
        return new SchemaDescriptor.Key(
                name,
                fields.stream().map(FieldDefinition::id).toList(),
                aggregates.stream().map(AggregateDefinition::name).toList());
    }
}
