package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.DecisionDefinition;
import com.nivaro.velocity.processor.schema.Expression;
import com.nivaro.velocity.processor.schema.FieldDefinition;
import com.nivaro.velocity.processor.schema.StreamDefinition;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates one decision. It changes no state and does not throw. */
final class DecisionEvaluator {
    /**
     * The result of a decision.
     *
     * @param reason empty if the decision is approved
     * @param updatedEvent null unless the decision sets a mutable field
     * @param updatedState the value of the key state's record; null unless the decision sets a state field
     */
    record Verdict(String reason, @Nullable EventRecord updatedEvent, byte @Nullable [] updatedState) {
        static Verdict decline(String reason) {
            return new Verdict(reason, null, null);
        }

        boolean isApproved() {
            return reason.isEmpty();
        }
    }

    /** Ends an evaluation with one of the fixed reasons. It has no stack trace, since any request can cause it. */
    private static final class EvaluationException extends Exception {
        private static final long serialVersionUID = 1;

        private final String reason;

        EvaluationException(String reason) {
            super(reason, null, false, false);
            this.reason = reason;
        }
    }

    private final StreamDefinition stream;
    private final DecisionDefinition decision;
    private final @Nullable EventRecord event;
    private final FieldValues eventValues;
    private final FieldValues stateValues;
    private final Map<String, Object> variables;

    /** {@code event} is null for a decision on a key, and {@code state} is the value of the key state's record. */
    DecisionEvaluator(
            StreamDefinition stream,
            DecisionBody body,
            @Nullable EventRecord event,
            byte[] state,
            Map<String, Object> aggregates,
            long logTime) {
        this.stream = stream;
        this.event = event;
        decision = stream.decisions().get(body.decisionId());
        FieldValues parameters = new FieldValues(decision.parameters());
        parameters.loadFields(body.array(), body.parametersOffset(), body.array().length - body.parametersOffset());
        stateValues = KeyStateRecord.decodeValue(stream, state);
        eventValues = new FieldValues(stream.fields());
        Map<String, Object> eventMembers = Map.of();
        if (event != null) {
            eventMembers = event.loadFields(eventValues).toMap();
            eventMembers.put(stream.getPrimaryKey().field().name(), body.getKey());
            eventMembers.put(Expression.EVENT_ID, body.getEventId());
            eventMembers.put(Expression.EVENT_TIME, event.time());
        }
        variables = Map.of(
                Expression.PARAMETERS, parameters.toMap(),
                Expression.EVENT, eventMembers,
                Expression.STATE, stateValues.toMap(),
                Expression.AGGREGATES, aggregates,
                Expression.NOW, logTime);
    }

    Verdict evaluateDecision() {
        try {
            for (DecisionDefinition.Requirement requirement : decision.requirements()) {
                if (!(Boolean) evaluateExpression(requirement.condition())) {
                    return createDecline(requirement.reason());
                }
            }
            return new Verdict("", updateEvent(decision.eventUpdates()), updateState());
        } catch (EvaluationException exception) {
            return createDecline(exception.reason);
        }
    }

    /** An event that {@code on_decline} fails to mark would look approved, so it is rejected instead. */
    private Verdict createDecline(String reason) {
        try {
            return new Verdict(reason, updateEvent(decision.declineUpdates()), null);
        } catch (EvaluationException _) {
            return Verdict.decline(reason);
        }
    }

    private @Nullable EventRecord updateEvent(Map<Integer, Expression> updates) throws EvaluationException {
        return event == null || updates.isEmpty()
                ? null
                : event.withMutableFields(encodeUpdatedFields(stream.fields(), eventValues, updates));
    }

    private byte @Nullable [] updateState() throws EvaluationException {
        return decision.stateUpdates().isEmpty()
                ? null
                : KeyStateRecord.encodeValue(
                        encodeUpdatedFields(stream.stateFields(), stateValues, decision.stateUpdates()));
    }

    /** Encodes the mutable fields that this or an earlier decision has set. The others keep following their defaults. */
    private byte[] encodeUpdatedFields(
            List<FieldDefinition> fields, FieldValues values, Map<Integer, Expression> updates)
            throws EvaluationException {
        ByteWriter encoded = new ByteWriter();
        for (FieldDefinition field : fields) {
            Expression update = updates.get(field.id());
            if (update != null) {
                if (!tryWriteField(field, evaluateExpression(update), encoded)) {
                    throw new EvaluationException(DecisionDefinition.UPDATE_OUT_OF_RANGE);
                }
            } else if (field.mutable() && values.isStored(field.id())) {
                values.writeField(field, encoded);
            }
        }
        if (encoded.getSize() > Limits.MAX_EVENT_BYTES) {
            throw new EvaluationException(DecisionDefinition.UPDATE_OUT_OF_RANGE);
        }
        return encoded.toByteArray();
    }

    private Object evaluateExpression(Expression expression) throws EvaluationException {
        if (expression.exceedsCostLimit(variables)) {
            throw new EvaluationException(DecisionDefinition.COST_LIMIT_EXCEEDED);
        }
        Object result = expression.evaluate(variables);
        if (result == null) {
            throw new EvaluationException(DecisionDefinition.EXPRESSION_ERROR);
        }
        return result;
    }

    /** Returns whether {@code value} is valid for {@code field}. */
    private static boolean tryWriteField(FieldDefinition field, Object value, ByteWriter writer) {
        FieldValues.writeHeader(field, writer);
        if (value instanceof String text) {
            try {
                PackedText.write(writer, text);
                return true;
            } catch (VelocityException exception) {
                return false;
            }
        }
        long number = value instanceof Boolean flag ? (flag ? 1 : 0) : (Long) value;
        writer.writeSignedVarLong(number);
        return field.isInRange(number);
    }
}
