package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.List;

/**
 * A primary or secondary key of a stream, with its aggregates.
 *
 * @param index the index among the stream's keys; 0 is the primary key
 */
public record KeyDefinition(int streamId, int index, FieldDefinition field, List<Aggregate> aggregates) {
    /** The {@link Aggregate#fieldId} of a count. */
    public static final int NO_FIELD = -1;

    /** The sum of the field {@code fieldId}, or the count of events, over a sliding window. */
    public record Aggregate(String name, int fieldId, long windowMillis) {}

    SchemaDescriptor.Key toDescriptor() {
        return new SchemaDescriptor.Key(
                field.name(),
                field.id(),
                aggregates.stream().map(Aggregate::name).toList());
    }
}
