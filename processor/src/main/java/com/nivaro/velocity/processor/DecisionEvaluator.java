package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.DecisionDefinition;
import com.nivaro.velocity.processor.schema.Expression;
import com.nivaro.velocity.processor.schema.FieldDefinition;
import com.nivaro.velocity.processor.schema.StreamDefinition;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.Map;

/** Evaluates one decision on one event. It changes no state and does not throw. */
final class DecisionEvaluator {
    /**
     * The result of a decision.
     *
     * @param reason empty if the decision is approved
     * @param mutableFields the event's mutable values afterwards, in the {@code fields} encoding
     */
    record Verdict(String reason, byte[] mutableFields) {
        static final Verdict EVENT_NOT_FOUND = new Verdict(DecisionDefinition.EVENT_NOT_FOUND, new byte[0]);

        boolean isApproved() {
            return reason.isEmpty();
        }
    }

    private final StreamDefinition stream;
    private final DecisionDefinition decision;
    private final FieldValues eventValues;
    private final Map<String, Object> variables;

    DecisionEvaluator(
            StreamDefinition stream,
            DecisionBody body,
            EventRecord event,
            Map<String, Object> aggregates,
            long logTime) {
        this.stream = stream;
        decision = stream.decisions().get(body.decisionId());
        FieldValues parameters = new FieldValues(decision.parameters());
        parameters.loadFields(body.array(), body.parametersOffset(), body.array().length - body.parametersOffset());
        eventValues = new FieldValues(stream.fields());
        event.loadFields(eventValues);
        Map<String, Object> eventMembers = eventValues.toMap();
        eventMembers.put(stream.getPrimaryKey().field().name(), body.getKey());
        eventMembers.put(Expression.EVENT_ID, body.getEventId());
        eventMembers.put(Expression.EVENT_TIME, event.time());
        variables = Map.of(
                Expression.PARAMETERS, parameters.toMap(),
                Expression.EVENT, eventMembers,
                Expression.AGGREGATES, aggregates,
                Expression.NOW, logTime);
    }

    Verdict evaluateDecision() {
        for (DecisionDefinition.Requirement requirement : decision.requirements()) {
            Object result = requirement.condition().evaluate(variables);
            if (!(result instanceof Boolean isSatisfied && isSatisfied)) {
                return createDecline(result == null ? DecisionDefinition.EXPRESSION_ERROR : requirement.reason());
            }
        }
        ByteWriter mutableFields = new ByteWriter();
        for (FieldDefinition field : stream.fields()) {
            Expression update = decision.updates().get(field.id());
            if (update != null) {
                Object value = update.evaluate(variables);
                if (value == null) {
                    return createDecline(DecisionDefinition.EXPRESSION_ERROR);
                }
                if (!tryWriteField(field, value, mutableFields)) {
                    return createDecline(DecisionDefinition.UPDATE_OUT_OF_RANGE);
                }
            } else if (field.mutable()) {
                eventValues.writeField(field, mutableFields);
            }
        }
        return mutableFields.getSize() > Limits.MAX_EVENT_BYTES
                ? createDecline(DecisionDefinition.UPDATE_OUT_OF_RANGE)
                : new Verdict("", mutableFields.toByteArray());
    }

    private Verdict createDecline(String reason) {
        ByteWriter mutableFields = new ByteWriter();
        for (FieldDefinition field : stream.fields()) {
            if (field.mutable()) {
                eventValues.writeField(field, mutableFields);
            }
        }
        return new Verdict(reason, mutableFields.toByteArray());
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
