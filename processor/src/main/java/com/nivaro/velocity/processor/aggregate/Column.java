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
import com.nivaro.velocity.processor.window.HashedDistinctTable;
import com.nivaro.velocity.processor.window.SumTable;
import com.nivaro.velocity.processor.window.TextWords;
import com.nivaro.velocity.processor.window.TimeWindow;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored value per key. It is identified by what it computes, not by the name or the index of an aggregate: equal
 * aggregates share a column, also across two schemas, and {@code avg} and {@code stddev} are sums and a count.
 *
 * @param field null for a count
 */
public record Column(
        AggregateFunction function, @Nullable Field field, Condition condition, TimeWindow window, int cap, Term term) {
    /** What a sum adds of an operand. A square is (high word × 2^64 + low word), and both words are signed. */
    public enum Term {
        OPERAND,
        SQUARE_LOW_WORD,
        SQUARE_HIGH_WORD
    }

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

        boolean isTime() {
            return value != null && value.isTime();
        }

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

    Column(AggregateFunction function, @Nullable Field field, Condition condition, TimeWindow window, int cap) {
        this(function, field, condition, window, cap, Term.OPERAND);
    }

    /** Returns one column, or a sum and a count for {@code avg}, or the sum of each {@link Term} and a count for {@code stddev}. */
    public static List<Column> listColumns(AggregateDefinition aggregate) {
        FieldDefinition definition = aggregate.field();
        EventValue value = aggregate.value();
        Field field = Field.describeOperand(aggregate);
        boolean canBeAbsent = value != null
                ? !value.isTime()
                : definition != null && !definition.required() && !definition.hasDefault();
        boolean skipsAbsentValue = canBeAbsent && aggregate.function() != AggregateFunction.SUM;
        Condition condition = new Condition(aggregate.filter(), skipsAbsentValue ? field : null);
        TimeWindow window = aggregate.window();
        List<Term> terms = switch (aggregate.function()) {
            case AVG -> List.of(Term.OPERAND);
            case STDDEV -> List.of(Term.values());
            default -> List.of();
        };
        if (terms.isEmpty()) {
            return List.of(new Column(aggregate.function(), field, condition, window, aggregate.cap()));
        }
        return Stream.concat(
                        terms.stream()
                                .map(term -> new Column(AggregateFunction.SUM, field, condition, window, 0, term)),
                        Stream.of(new Column(AggregateFunction.COUNT, null, condition, window, 0)))
                .toList();
    }

    /** Returns whether the column is restored from its unexpired inputs alone. Any other has an {@link AggregateTable}. */
    public boolean isReplayed() {
        long maxMillis = condition.equals(Condition.ALWAYS) ? MAX_REPLAYED_MILLIS : MAX_REPLAYED_MILLIS_WITH_CONDITION;
        return function.isInvertible()
                && window instanceof TimeWindow.Sliding sliding
                && sliding.resolutionMillis() == 1
                && sliding.lengthMillis() <= maxMillis;
    }

    /** Returns whether an {@code avg} or a {@code stddev} can have both this column and the different one {@code other}. */
    public boolean canCombineWith(Column other) {
        return function.isInvertible()
                && other.function.isInvertible()
                && window.equals(other.window)
                && condition.equals(other.condition)
                && (field == null || other.field == null || field.equals(other.field));
    }

    /** Returns whether the entries of {@code longer} include those of this column, because only its sliding window is longer. */
    public boolean isShorteningOf(Column longer) {
        return window instanceof TimeWindow.Sliding sliding
                && longer.window instanceof TimeWindow.Sliding longerSliding
                && sliding.lengthMillis() < longerSliding.lengthMillis()
                && equals(longer.withLength(sliding.lengthMillis()));
    }

    /** Requires a sliding window. */
    public Column withLength(long lengthMillis) {
        return withWindow(new TimeWindow.Sliding(lengthMillis, ((TimeWindow.Sliding) window).resolutionMillis()));
    }

    Column withWindow(TimeWindow otherWindow) {
        return new Column(function, field, condition, otherWindow, cap, term);
    }

    boolean readsTime() {
        return field != null && field.isTime();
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

    AggregateTable createTable(boolean acceptsBackfill, TextWords textWords) {
        return switch (function) {
            case COUNT, SUM, AVG, STDDEV -> new SumTable(window, field == null);
            case MIN, MAX -> new ExtremumTable(window, function == AggregateFunction.MAX);
            case COUNT_DISTINCT ->
                cap <= HashedDistinctTable.MAX_CAP
                        ? new HashedDistinctTable(window, cap, textWords)
                        : new DistinctTable(window, cap, textWords);
            case FIRST, LAST ->
                new FirstLastTable(window, function == AggregateFunction.LAST, isText(), acceptsBackfill);
        };
    }

    Field getField() {
        return Objects.requireNonNull(field);
    }
}
