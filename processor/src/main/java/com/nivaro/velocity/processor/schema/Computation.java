package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.definition.EventFilter;
import com.nivaro.velocity.processor.definition.EventValue;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.window.TimeWindow;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an aggregate computes, whatever its name. Filters and windows are compared by their spelling. */
record Computation(
        AggregateFunction function,
        int fieldId,
        @Nullable EventValue value,
        @Nullable EventFilter filter,
        TimeWindow window,
        int cap) {
    private static final int NO_FIELD = -1;

    static Computation describeAggregate(AggregateDefinition aggregate) {
        FieldDefinition field = aggregate.field();
        return new Computation(
                aggregate.function(),
                field == null ? NO_FIELD : field.id(),
                aggregate.value(),
                aggregate.filter(),
                aggregate.window(),
                aggregate.cap());
    }

    static List<Computation> describeAggregates(List<AggregateDefinition> aggregates) {
        return aggregates.stream().map(Computation::describeAggregate).toList();
    }

    /**
     * Returns {@code aggregate} with the spellings that {@code existing} have for its filter and its window, so that it
     * shares their state. Meanings are compared only here, once per version, and the stored result does not depend on
     * how a later release compares them.
     */
    static AggregateDefinition adoptSpellings(AggregateDefinition aggregate, List<AggregateDefinition> existing) {
        Computation computation = describeAggregate(aggregate);
        // One key can have several spellings, so the best match has the first choice.
        List<Computation> candidates = existing.stream()
                .sorted(Comparator.comparing(other -> !other.name().equals(aggregate.name())))
                .map(Computation::describeAggregate)
                .sorted(Comparator.comparing((Computation other) -> !computation.selectsSameEvents(other))
                        .thenComparing(other -> !computation.hasSameFunction(other)))
                .toList();
        return new AggregateDefinition(
                aggregate.name(),
                aggregate.function(),
                aggregate.field(),
                aggregate.value(),
                candidates.stream()
                        .filter(computation::hasSameFilter)
                        .findFirst()
                        .orElse(computation)
                        .filter,
                candidates.stream()
                        .filter(computation::hasSameWindow)
                        .findFirst()
                        .orElse(computation)
                        .window,
                aggregate.cap());
    }

    private boolean hasSameFunction(Computation other) {
        return function == other.function
                && fieldId == other.fieldId
                && Objects.equals(value, other.value)
                && cap == other.cap;
    }

    private boolean selectsSameEvents(Computation other) {
        return hasSameFilter(other) && hasSameWindow(other);
    }

    private boolean hasSameFilter(Computation other) {
        return filter == null ? other.filter == null : other.filter != null && filter.hasSameMeaning(other.filter);
    }

    private boolean hasSameWindow(Computation other) {
        return window.hasSameMeaning(other.window);
    }
}
