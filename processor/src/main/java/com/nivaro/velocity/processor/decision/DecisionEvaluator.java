package com.nivaro.velocity.processor.decision;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.aggregate.OwnKeys;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the decisions of one stream. It changes no state and does not throw. An approval that updates nothing
 * allocates nothing.
 */
public final class DecisionEvaluator {
    /**
     * The result of a decision.
     *
     * @param reason empty if the decision is approved
     * @param mutableFields those of the event that any decision has set; null unless this one sets one
     * @param updatedState the value of a key state's record, with the fields of all loaded keys; null unless the decision sets a state field
     */
    public record Verdict(String reason, byte @Nullable [] mutableFields, byte @Nullable [] updatedState) {
        private static final Verdict APPROVED = new Verdict("", null, null);

        public static Verdict decline(String reason) {
            return new Verdict(reason, null, null);
        }

        public boolean isApproved() {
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
    private final EvaluationRules rules;
    private final FieldValues event;
    private final FieldValues state;
    private final DecisionValues values;
    private final Evaluator evaluator;
    private final ByteWriter updatedFields = new ByteWriter();
    private boolean usesV010Rules;
    private boolean isEventTooLate;

    /** The caller loads {@code event}, unless the decision is on a key, and {@code state} before each evaluation. */
    public DecisionEvaluator(StreamDefinition stream, PartitionWindows windows, FieldValues event, FieldValues state) {
        this.stream = stream;
        this.event = event;
        this.state = state;
        rules = windows.getRules();
        values = new DecisionValues(stream, windows, event, state);
        evaluator = new Evaluator(values);
    }

    /** Sets the keys of the guarded event for the next evaluations. With null, they are derived from each request. */
    public void selectKeys(@Nullable OwnKeys keys) {
        values.selectKeys(keys);
    }

    /**
     * Leaves the loaded totals of the primary and local keys undefined.
     *
     * @param eventTime ignored for a decision on a key
     */
    public Verdict evaluateDecision(DecisionBody body, long eventTime, long logTime) {
        usesV010Rules = false;
        return computeVerdict(loadRequest(body, eventTime, logTime));
    }

    /**
     * Like {@link #evaluateDecision}, but skips the conditions: it declines with {@code reason} unless that is empty. An
     * approval whose update fails still becomes a decline.
     */
    public Verdict evaluateUpdates(DecisionBody body, String reason, long eventTime, long logTime) {
        usesV010Rules = false;
        DecisionDefinition decision = loadRequest(body, eventTime, logTime);
        try {
            return reason.isEmpty() ? createApproval(decision) : createDecline(reason, decision);
        } catch (EvaluationException exception) {
            return Verdict.decline(exception.reason);
        }
    }

    /** Like {@link #evaluateDecision}, with the result that release 0.1.0 computed. */
    public Verdict evaluateV010Decision(DecisionBody body, long eventTime, long logTime) {
        usesV010Rules = true;
        return computeVerdict(loadRequest(body, eventTime, logTime));
    }

    private DecisionDefinition loadRequest(DecisionBody body, long eventTime, long logTime) {
        DecisionDefinition decision = stream.decisions().get(body.decisionIndex());
        isEventTooLate = false;
        evaluator.setUsesStandardComparisons(rules.isActive() && !usesV010Rules);
        values.loadRequest(body, eventTime, logTime, decision.target() == DecisionTarget.APPEND && !usesV010Rules);
        return decision;
    }

    /** Returns the parameters of {@code body} with their defaults, valid until the next call of any method. */
    public FieldValues loadParameters(DecisionBody body) {
        return values.loadParameters(body);
    }

    /**
     * Returns whether the last verdict is void, because it depends on an aggregate whose window no longer covers the
     * time of the guarded event.
     */
    public boolean isEventTooLate() {
        return isEventTooLate;
    }

    private Verdict computeVerdict(DecisionDefinition decision) {
        try {
            List<DecisionDefinition.Requirement> requirements = decision.requirements();
            for (int index = 0; index < requirements.size(); index++) {
                if (evaluateExpression(requirements.get(index).condition()) == 0) {
                    return createDecline(requirements.get(index).reason(), decision);
                }
            }
            return createApproval(decision);
        } catch (EvaluationException exception) {
            return createDecline(exception.reason, decision);
        }
    }

    private Verdict createApproval(DecisionDefinition decision) throws EvaluationException {
        return decision.eventUpdates().isEmpty() && decision.stateUpdates().isEmpty()
                ? Verdict.APPROVED
                : new Verdict("", updateEvent(decision.eventUpdates()), updateState(decision.stateUpdates()));
    }

    /** An event that {@code on_decline} fails to mark would look approved, so it is rejected instead. */
    private Verdict createDecline(String reason, DecisionDefinition decision) {
        try {
            return new Verdict(reason, updateEvent(decision.declineUpdates()), null);
        } catch (EvaluationException _) {
            return Verdict.decline(reason);
        }
    }

    private byte @Nullable [] updateEvent(Map<Integer, Expression> updates) throws EvaluationException {
        return updates.isEmpty() ? null : encodeUpdatedFields(stream.fields(), event, updates);
    }

    private byte @Nullable [] updateState(Map<Integer, Expression> updates) throws EvaluationException {
        return updates.isEmpty()
                ? null
                : KeyStateRecord.encodeValue(encodeUpdatedFields(stream.stateFields(), state, updates));
    }

    /** Encodes the mutable fields that this or an earlier decision has set. The others keep following their defaults. */
    private byte[] encodeUpdatedFields(
            List<FieldDefinition> fields, FieldValues previous, Map<Integer, Expression> updates)
            throws EvaluationException {
        updatedFields.clear();
        for (FieldDefinition field : fields) {
            Expression update = updates.get(field.id());
            if (update != null) {
                if (previous.isRemoved(field.id())) {
                    // The event lacks the local key that has this state field.
                    throw new EvaluationException(DecisionDefinition.EXPRESSION_ERROR);
                }
                if (!tryWriteField(field, evaluateExpression(update))) {
                    throw new EvaluationException(DecisionDefinition.UPDATE_OUT_OF_RANGE);
                }
            } else if (field.mutable() && previous.isStored(field.id())) {
                previous.writeField(field, updatedFields);
            }
        }
        if (updatedFields.getSize() > Limits.MAX_EVENT_BYTES) {
            throw new EvaluationException(DecisionDefinition.UPDATE_OUT_OF_RANGE);
        }
        return updatedFields.toByteArray();
    }

    private long evaluateExpression(Expression expression) throws EvaluationException {
        if (evaluator.exceedsCostLimit(expression)) {
            throw new EvaluationException(DecisionDefinition.COST_LIMIT_EXCEEDED);
        }
        long result = evaluator.evaluateExpression(expression, usesV010Rules);
        if (evaluator.hasFailed()) {
            isEventTooLate |= evaluator.hasReadExpiredMember();
            throw new EvaluationException(DecisionDefinition.EXPRESSION_ERROR);
        }
        return result;
    }

    /** Returns whether {@code result}, the last one of the evaluator, is valid for {@code field}. */
    private boolean tryWriteField(FieldDefinition field, long result) {
        FieldValues.writeHeader(field, updatedFields);
        if (!field.isText()) {
            updatedFields.writeSignedVarLong(result);
            return field.isInRange(result);
        }
        try {
            PackedText.write(updatedFields, evaluator.createString(result));
            return true;
        } catch (VelocityException exception) {
            return false;
        }
    }
}
