package com.nivaro.velocity.processor.schema;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code where} condition of an aggregate.
 *
 * @param source the CEL text, which identifies the filter
 * @param fields the fields that it reads
 * @param readsId whether it reads {@code event.id}
 */
public record EventFilter(String source, Expression condition, List<FieldDefinition> fields, boolean readsId) {
    /** An expression error, such as reading an absent field, counts as false. */
    public boolean matches(Map<String, Object> eventMembers) {
        return condition.evaluate(Map.of(Expression.EVENT, eventMembers)) instanceof Boolean result && result;
    }

    public boolean readsMutableField() {
        return fields.stream().anyMatch(FieldDefinition::mutable);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EventFilter filter && source.equals(filter.source);
    }

    @Override
    public int hashCode() {
        return source.hashCode();
    }
}
