package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.definition.EventFilter;
import com.nivaro.velocity.processor.definition.EventValue;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.ValueType;
import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.DistinctTable;
import com.nivaro.velocity.processor.window.ExtremumTable;
import com.nivaro.velocity.processor.window.FirstLastTable;
import com.nivaro.velocity.processor.window.SumTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored value per key. It is identified by what it computes, not by the name or the index of an aggregate: equal
 * aggregates share a column, also across two schemas, and {@code avg} is a sum and a count.
 *
 * @param field null for a count
 */
public record Column(
        AggregateFunction function, @Nullable Field field, Condition condition, TimeWindow window, int cap) {
    private static final long MAX_REPLAYED_MILLIS = TimeUnit.DAYS.toMillis(1);

    /** A filter can leave little state for many inputs, so its inputs are replayed over a shorter time. */
    private static final long MAX_REPLAYED_MILLIS_WITH_CONDITION = TimeUnit.HOURS.toMillis(1);

    /**
     * The properties of a field that affect a column.
     *
     * @param value null for a declared field; otherwise the id is {@link #COMPUTED_ID}
     */
    record Field(
            int id,
            boolean isText,
            boolean mutable,
            @Nullable EventValue value) {
        static final int COMPUTED_ID = Integer.MAX_VALUE;

        static @Nullable Field describeOperand(AggregateDefinition aggregate) {
            EventValue value = aggregate.value();
            if (value != null) {
                return new Field(COMPUTED_ID, false, value.readsMutableField(), value);
            }
            FieldDefinition field = aggregate.field();
            return field == null ? null : new Field(field.id(), field.isText(), field.mutable(), null);
        }
    }

    /** Selects the events that match {@code filter} and have {@code requiredField}, each unless it is null. */
    public record Condition(
            @Nullable EventFilter filter, @Nullable Field requiredField) {
        public static final Condition ALWAYS = new Condition(null, null);

        boolean matches(AggregatedEvent event) {
            return (requiredField == null || event.isPresent(requiredField))
                    && (filter == null || event.matches(filter));
        }

        boolean readsText() {
            return (requiredField != null && requiredField.isText())
                    || (filter != null
                            && filter.condition().listMembers(Member.Variable.EVENT).stream()
                                    .anyMatch(member -> member.type() == ValueType.STRING));
        }

        boolean readsMutableField() {
            return (requiredField != null && requiredField.mutable()) || (filter != null && filter.readsMutableField());
        }
    }

    /** Returns the sum and the count for {@code avg}, and otherwise one column. */
    public static List<Column> listColumns(AggregateDefinition aggregate) {
        FieldDefinition definition = aggregate.field();
        EventValue value = aggregate.value();
        Field field = Field.describeOperand(aggregate);
        boolean canBeAbsent = value != null
                ? !value.isTime()
                : definition != null && !definition.required() && !definition.hasDefault();
        boolean skipsAbsentValue = canBeAbsent && aggregate.function() != AggregateFunction.SUM;
        Condition condition = new Condition(aggregate.filter(), skipsAbsentValue ? field : null);
        if (aggregate.function() != AggregateFunction.AVG) {
            return List.of(new Column(aggregate.function(), field, condition, aggregate.window(), aggregate.cap()));
        }
        return List.of(
                new Column(AggregateFunction.SUM, field, condition, aggregate.window(), 0),
                new Column(AggregateFunction.COUNT, null, condition, aggregate.window(), 0));
    }

    /** Returns whether the column is restored from its unexpired inputs alone. Any other has an {@link AggregateTable}. */
    boolean isReplayed() {
        long maxMillis = condition.equals(Condition.ALWAYS) ? MAX_REPLAYED_MILLIS : MAX_REPLAYED_MILLIS_WITH_CONDITION;
        return function.isInvertible()
                && window instanceof TimeWindow.Sliding sliding
                && sliding.resolutionMillis() == 1
                && sliding.lengthMillis() <= maxMillis;
    }

    Column withWindow(TimeWindow otherWindow) {
        return new Column(function, field, condition, otherWindow, cap);
    }

    boolean readsTime() {
        return field != null && field.value != null && field.value.isTime();
    }

    public boolean isText() {
        return field != null && field.isText();
    }

    boolean readsMutableField() {
        return (field != null && field.mutable()) || condition.readsMutableField();
    }

    /** Returns whether it reads only an event's identity and fields, which is all that a replay of events provides. */
    boolean readsOnlyFields() {
        return Stream.of(field, condition.requiredField).allMatch(operand -> operand == null || operand.value == null)
                && (condition.filter == null
                        || condition
                                .filter
                                .condition()
                                .listMembers(Member.Variable.OUTCOME)
                                .isEmpty());
    }

    /** Adds the {@link Member#id} of everything that the column reads of an event. */
    void addMemberIds(Set<Integer> memberIds) {
        if (field != null) {
            memberIds.add(field.id());
        }
        if (condition.requiredField != null) {
            memberIds.add(condition.requiredField.id());
        }
        if (condition.filter != null) {
            condition
                    .filter
                    .condition()
                    .listMembers(Member.Variable.EVENT)
                    .forEach(member -> memberIds.add(member.id()));
        }
    }

    AggregateTable createTable(boolean acceptsBackfill) {
        return switch (function) {
            case COUNT, SUM, AVG -> new SumTable(window, field == null);
            case MIN, MAX -> new ExtremumTable(window, function == AggregateFunction.MAX);
            case COUNT_DISTINCT -> new DistinctTable(window, cap);
            case FIRST, LAST ->
                new FirstLastTable(window, function == AggregateFunction.LAST, isText(), acceptsBackfill);
        };
    }

    Field getField() {
        return Objects.requireNonNull(field);
    }
}
