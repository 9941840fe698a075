package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.window.TimeWindow;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A function over the events of one key in a window.
 *
 * @param field null for a count
 * @param filter the {@code where} condition, or null
 * @param cap the highest exact result of {@code count_distinct}, and 0 for other functions
 */
public record AggregateDefinition(
        String name,
        AggregateFunction function,
        @Nullable FieldDefinition field,
        @Nullable EventFilter filter,
        TimeWindow window,
        int cap) {

    /** Returns {@link Long}, {@link Double}, {@link String} or {@link Boolean}. */
    public Class<?> getValueClass() {
        return switch (function) {
            case COUNT, SUM, MIN, MAX, COUNT_DISTINCT -> Long.class;
            case AVG -> Double.class;
            case FIRST, LAST ->
                switch (Objects.requireNonNull(field).type()) {
                    case STRING -> String.class;
                    case BOOL -> Boolean.class;
                    case INT, TIMESTAMP -> Long.class;
                };
        };
    }
}
