package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.codec.FieldValue;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An event to append. Immutable: each {@code with} method returns a copy. */
public final class Event {
    private final String id;
    private final boolean hasTime;
    private final long timeMillis;
    private final @Nullable FieldValue fields;
    private final @Nullable Guard guard;
    private final boolean hasMutableValues;

    /** The decision that guards the append. {@code recordedOutcome} is null if the decision runs. */
    record Guard(
            String decision,
            @Nullable FieldValue parameters,
            @Nullable RecordedOutcome recordedOutcome) {}

    private Event(
            String id,
            boolean hasTime,
            long timeMillis,
            @Nullable FieldValue fields,
            @Nullable Guard guard,
            boolean hasMutableValues) {
        this.hasMutableValues = hasMutableValues;
        this.guard = guard;
        this.id = id;
        this.hasTime = hasTime;
        this.timeMillis = timeMillis;
        this.fields = fields;
    }

    /** Starts an event. Its stream, primary key and {@code id} identify it, and it takes effect at most once. */
    public static Event withId(String id) {
        return new Event(Objects.requireNonNull(id, "id"), false, 0, null, null, false);
    }

    /** Sets the event's time in epoch milliseconds. The default is the time at which it is logged. */
    public Event withTime(long epochMillis) {
        return new Event(id, true, epochMillis, fields, guard, hasMutableValues);
    }

    public Event with(String fieldName, String value) {
        return new Event(id, hasTime, timeMillis, FieldValue.of(fieldName, value, fields), guard, hasMutableValues);
    }

    /** Sets an {@code int} or {@code timestamp} field. */
    public Event with(String fieldName, long value) {
        return new Event(id, hasTime, timeMillis, FieldValue.of(fieldName, value, fields), guard, hasMutableValues);
    }

    public Event with(String fieldName, boolean value) {
        return new Event(id, hasTime, timeMillis, FieldValue.of(fieldName, value, fields), guard, hasMutableValues);
    }

    /**
     * Names a decision with {@code target: append}, which runs in the same commit; {@link AppendResult#decision} has its
     * outcome. The decision and its parameters are part of the payload that a retry must repeat.
     */
    public Event withDecision(String decision) {
        Objects.requireNonNull(decision, "decision");
        return new Event(
                id,
                hasTime,
                timeMillis,
                fields,
                guard == null
                        ? new Guard(decision, null, null)
                        : new Guard(decision, guard.parameters(), guard.recordedOutcome()),
                hasMutableValues);
    }

    /** Sets a parameter of the decision, which must have been named. */
    public Event withParameter(String parameterName, String value) {
        return withParameters(FieldValue.of(parameterName, value, requireGuard().parameters()));
    }

    public Event withParameter(String parameterName, long value) {
        return withParameters(FieldValue.of(parameterName, value, requireGuard().parameters()));
    }

    public Event withParameter(String parameterName, boolean value) {
        return withParameters(FieldValue.of(parameterName, value, requireGuard().parameters()));
    }

    /**
     * Stores the event as approved by its decision, which must have been named, without a check of the decision's conditions. This
     * repeats an approval that a restore has lost. It needs the role {@code admin} on all streams.
     *
     * @param decisionId the id of the original outcome, or null if the cluster has never decided the event. The append is
     *     refused if it would get another id, which a feed consumer would take for a second approval
     */
    public Event withRecordedApproval(@Nullable UUID decisionId) {
        return withRecordedOutcome(new RecordedOutcome("", decisionId));
    }

    /** Like {@link #withRecordedApproval}, for a decline. {@code reason} must be one that the decision can give. */
    public Event withRecordedDecline(String reason, @Nullable UUID decisionId) {
        if (reason.isEmpty()) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, "the reason of a recorded decline must not be empty");
        }
        return withRecordedOutcome(new RecordedOutcome(reason, decisionId));
    }

    /**
     * Lets this event give values of mutable fields, as when history is loaded. They count from the event on. It needs
     * the role {@code admin}, and a recorded outcome if it names a decision.
     */
    public Event withMutableValues() {
        return new Event(id, hasTime, timeMillis, fields, guard, true);
    }

    public String getId() {
        return id;
    }

    boolean hasMutableValues() {
        return hasMutableValues;
    }

    boolean hasTime() {
        return hasTime;
    }

    long getTimeMillis() {
        return timeMillis;
    }

    @Nullable
    FieldValue getFields() {
        return fields;
    }

    @Nullable
    Guard getGuard() {
        return guard;
    }

    boolean hasRecordedOutcome() {
        return guard != null && guard.recordedOutcome() != null;
    }

    private Event withRecordedOutcome(RecordedOutcome outcome) {
        Guard named = requireGuard();
        return new Event(
                id,
                hasTime,
                timeMillis,
                fields,
                new Guard(named.decision(), named.parameters(), outcome),
                hasMutableValues);
    }

    private Guard requireGuard() {
        if (guard == null) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT, "an append with parameters or a recorded outcome must name a decision");
        }
        return guard;
    }

    private Event withParameters(FieldValue parameters) {
        return new Event(
                id,
                hasTime,
                timeMillis,
                fields,
                new Guard(requireGuard().decision(), parameters, requireGuard().recordedOutcome()),
                hasMutableValues);
    }
}
