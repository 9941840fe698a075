package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A declared decision. Every expression is evaluated on the values from before any update.
 *
 * @param keyIndex the local key that a decision with {@code target: key} acts on, and otherwise 0
 * @param rejectsMissingEvent whether it takes the identity of an absent event, so that no append can store that event
 * @param isArchived whether it has {@code durability: archive}
 * @param requirements checked in order; the first that is false declines
 * @param eventUpdates on approval, by id of a mutable field
 * @param stateUpdates on approval, by id of a state field
 * @param declineUpdates on a declined append, by id of a mutable field; if empty, the event counts in no aggregate
 * @param fingerprint of the declaration
 * @param isDropped whether only an earlier version declares it. It then only replays its stored outcomes.
 */
public record DecisionDefinition(
        String name,
        DecisionTarget target,
        int keyIndex,
        boolean rejectsMissingEvent,
        boolean isArchived,
        List<FieldDefinition> parameters,
        List<Requirement> requirements,
        Map<Integer, Expression> eventUpdates,
        Map<Integer, Expression> stateUpdates,
        Map<Integer, Expression> declineUpdates,
        long fingerprint,
        boolean isDropped) {
    /** The reason of a decline because the target event is not stored. */
    public static final String EVENT_NOT_FOUND = "event_not_found";

    /** The reason of a decline because the append of the target event was declined and counts in no aggregate. */
    public static final String EVENT_REJECTED = "event_rejected";

    /** The reason of a decline because an expression overflowed, divided by zero, or depends on an absent or capped value. */
    public static final String EXPRESSION_ERROR = "expression_error";

    /** The reason of a decline because of {@link Evaluator#exceedsCostLimit}. */
    public static final String COST_LIMIT_EXCEEDED = "cost_limit_exceeded";

    /** The reason of a decline because an updated value violates the limits of its field. */
    public static final String UPDATE_OUT_OF_RANGE = "update_out_of_range";

    /** A condition of approval, and the reason reported if it is false. */
    public record Requirement(Expression condition, String reason) {}

    /** Returns the names of the aggregates of one key that the expressions read. */
    public List<String> listAggregateNames(int aggregateKeyIndex) {
        return listMembers(Member.Variable.AGGREGATES).stream()
                .filter(member -> member.keyIndex() == aggregateKeyIndex)
                .map(Member::getUnqualifiedName)
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the members of {@code variable} that the expressions read. */
    public List<Member> listMembers(Member.Variable variable) {
        return Stream.concat(
                        requirements.stream().map(Requirement::condition),
                        Stream.of(eventUpdates, stateUpdates, declineUpdates)
                                .flatMap(updates -> updates.values().stream()))
                .flatMap(expression -> expression.listMembers(variable).stream())
                .toList();
    }

    public DecisionDefinition withParameters(List<FieldDefinition> newParameters) {
        return new DecisionDefinition(
                name,
                target,
                keyIndex,
                rejectsMissingEvent,
                isArchived,
                newParameters,
                requirements,
                eventUpdates,
                stateUpdates,
                declineUpdates,
                fingerprint,
                isDropped);
    }

    /** The fingerprint of a served decision lacks the parameters that a pending version has added. */
    public DecisionDefinition withoutFingerprint() {
        return new DecisionDefinition(
                name,
                target,
                keyIndex,
                rejectsMissingEvent,
                isArchived,
                parameters,
                requirements,
                eventUpdates,
                stateUpdates,
                declineUpdates,
                0,
                isDropped);
    }

    public boolean hasSameCompiledForm(DecisionDefinition other) {
        return Arrays.equals(encodeWithoutFingerprint(), other.encodeWithoutFingerprint());
    }

    private byte[] encodeWithoutFingerprint() {
        ByteWriter writer = new ByteWriter();
        DecisionCodec.writeDecision(withoutFingerprint(), writer);
        return writer.toByteArray();
    }

    public DecisionDefinition toDropped() {
        return new DecisionDefinition(
                name, target, keyIndex, false, false, parameters, List.of(), Map.of(), Map.of(), Map.of(), 0, true);
    }

    SchemaDescriptor.Decision toDescriptor() {
        return new SchemaDescriptor.Decision(
                name, parameters.stream().map(FieldDefinition::toDescriptor).toList(), keyIndex);
    }

    /** Returns the reasons with which this decision can decline an append. */
    public List<String> listDeclineReasons() {
        return Stream.concat(
                        requirements.stream().map(Requirement::reason),
                        Stream.of(EXPRESSION_ERROR, COST_LIMIT_EXCEEDED, UPDATE_OUT_OF_RANGE))
                .distinct()
                .toList();
    }
}
