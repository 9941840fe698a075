package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code where} condition of an aggregate.
 *
 * @param source the CEL text. Equality is by this text, because filters with different texts have separate columns in
 *     stored window inputs.
 * @param isLegacy whether release 0.1.0 stored the filter, which then keeps selecting the events that it selected there
 * @param usesStandardComparisons see {@link Evaluator#setUsesStandardComparisons}. It is false if an earlier release stored
 *     the filter, or if it makes no difference. Otherwise the stored form needs the second feature level.
 */
public record EventFilter(
        String source,
        Expression condition,
        boolean readsMutableField,
        boolean isLegacy,
        boolean usesStandardComparisons) {
    public static EventFilter create(
            String source,
            Expression condition,
            List<FieldDefinition> fields,
            boolean isLegacy,
            boolean usesStandardComparisons) {
        return new EventFilter(
                source, condition, Members.readsMutableField(condition, fields), isLegacy, usesStandardComparisons);
    }

    /** An expression error, such as reading an absent field, counts as false. */
    public boolean matches(Evaluator event) {
        return matches(event, false);
    }

    /** Every filter uses the standard comparisons if the event {@code wasStoredUnderRules} of the second feature level. */
    public boolean matches(Evaluator event, boolean wasStoredUnderRules) {
        event.setUsesStandardComparisons(usesStandardComparisons || wasStoredUnderRules);
        return event.isSatisfied(condition, isLegacy);
    }

    /** Returns whether the two filters are spellings of one {@link Expression}. */
    public boolean hasSameMeaning(EventFilter other) {
        return condition.equals(other.condition);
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
