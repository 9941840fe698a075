package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.Member.Variable;
import com.nivaro.velocity.processor.expression.ValueType;
import java.util.ArrayList;
import java.util.List;

/** Lists what the expressions of a filter or a decision can read. */
public final class Members {
    static final Member EVENT_TIME = new Member(Variable.EVENT, "time", Member.EVENT_TIME, ValueType.INT, false);

    private static final Member OUTCOME_APPROVED = new Member(Variable.OUTCOME, "approved", 0, ValueType.BOOL, false);
    private static final List<Member> EVENT_IDENTITY =
            List.of(new Member(Variable.EVENT, "id", Member.EVENT_ID, ValueType.STRING, false), EVENT_TIME);

    private Members() {}

    public static boolean isReservedName(String fieldName) {
        return EVENT_IDENTITY.stream().anyMatch(member -> member.name().equals(fieldName));
    }

    /** Returns what the {@code where} and the {@code value} of an aggregate can read. */
    public static List<Member> listAggregateMembers(List<FieldDefinition> fields) {
        List<Member> members = listEventMembers(fields);
        members.add(OUTCOME_APPROVED);
        return members;
    }

    static boolean readsMutableField(Expression expression, List<FieldDefinition> fields) {
        return expression.listMembers(Variable.EVENT).stream()
                .anyMatch(member -> member.id() >= 0 && fields.get(member.id()).mutable());
    }

    private static List<Member> listEventMembers(List<FieldDefinition> fields) {
        List<Member> members = new ArrayList<>(EVENT_IDENTITY);
        addFields(Variable.EVENT, fields, members);
        return members;
    }

    /** Returns whether a decision sees the aggregates and the state of {@code key}. {@code keyIndex} is its own key. */
    public static boolean isVisible(KeyDefinition key, DecisionTarget target, int keyIndex) {
        return key.index() == 0 || (key.isLocal() && (target != DecisionTarget.KEY || key.index() == keyIndex));
    }

    public static List<Member> listDecisionMembers(
            DecisionTarget target,
            int keyIndex,
            List<FieldDefinition> parameters,
            List<FieldDefinition> fields,
            List<FieldDefinition> stateFields,
            List<KeyDefinition> keys) {
        List<Member> members = new ArrayList<>(target == DecisionTarget.KEY ? List.of() : listEventMembers(fields));
        members.add(Member.NOW);
        addFields(Variable.PARAMS, parameters, members);
        addFields(
                Variable.STATE,
                stateFields.stream()
                        .filter(field -> isVisible(keys.get(field.keyIndex()), target, keyIndex))
                        .toList(),
                members);
        KeyDefinition primaryKey = keys.getFirst();
        addAggregates(primaryKey, "", members);
        keys.stream()
                .filter(key -> isVisible(key, target, keyIndex))
                .forEach(key -> addAggregates(key, key.name() + ".", members));
        return members;
    }

    private static void addAggregates(KeyDefinition key, String prefix, List<Member> members) {
        for (AggregateDefinition aggregate : key.aggregates()) {
            ValueType type = getValueType(aggregate);
            FieldDefinition field = aggregate.field();
            members.add(new Member(
                    Variable.AGGREGATES,
                    prefix + aggregate.name(),
                    key.aggregateNames().indexOf(aggregate.name()),
                    type,
                    type == ValueType.STRING && field != null && field.sensitive(),
                    key.index()));
        }
    }

    public static ValueType getValueType(FieldDefinition field) {
        return switch (field.type()) {
            case STRING -> ValueType.STRING;
            case BOOL -> ValueType.BOOL;
            case INT, TIMESTAMP -> ValueType.INT;
        };
    }

    private static ValueType getValueType(AggregateDefinition aggregate) {
        FieldDefinition field = aggregate.field();
        return switch (aggregate.function()) {
            case COUNT, SUM, MIN, MAX, COUNT_DISTINCT -> ValueType.INT;
            case AVG, STDDEV -> ValueType.DOUBLE;
            case FIRST, LAST -> field == null ? ValueType.INT : getValueType(field);
        };
    }

    private static void addFields(Variable variable, List<FieldDefinition> fields, List<Member> members) {
        for (FieldDefinition field : fields) {
            members.add(new Member(
                    variable, field.name(), field.id(), getValueType(field), field.sensitive(), field.keyIndex()));
        }
    }
}
