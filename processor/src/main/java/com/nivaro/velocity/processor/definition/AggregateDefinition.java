package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A function over the events of one key in a window.
 *
 * @param field null for a count, and if there is a {@code value}
 * @param value what is computed in place of a field, or null
 * @param filter the {@code where} condition, or null
 * @param cap the highest exact result of {@code count_distinct}, and 0 for other functions
 */
public record AggregateDefinition(
        String name,
        AggregateFunction function,
        @Nullable FieldDefinition field,
        @Nullable EventValue value,
        @Nullable EventFilter filter,
        TimeWindow window,
        int cap) {

    /** Returns the expressions of its {@code where} and its {@code value}. */
    public List<Expression> listExpressions() {
        return Stream.of(filter == null ? null : filter.condition(), value == null ? null : value.expression())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns {@link Long}, {@link Double}, {@link String} or {@link Boolean}. */
    public Class<?> getValueClass() {
        return switch (function) {
            case COUNT, SUM, MIN, MAX, COUNT_DISTINCT -> Long.class;
            case AVG, STDDEV -> Double.class;
            case FIRST, LAST ->
                switch (field == null ? FieldType.INT : field.type()) {
                    case STRING -> String.class;
                    case BOOL -> Boolean.class;
                    case INT, TIMESTAMP -> Long.class;
                };
        };
    }
}
