package com.nivaro.velocity.processor.decision;

import com.nivaro.velocity.processor.aggregate.AggregateResults;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.MemberValues;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.window.CalendarWindow;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A reusable view of what the expressions of a stream's decisions read. */
final class DecisionValues implements MemberValues {
    private final int primaryKeyId;
    private final FieldValues event;
    private final FieldValues state;
    private final FieldValues[] parametersByDecision;
    private final ByteReader reader = new ByteReader();
    private @Nullable DecisionBody body;
    private @Nullable KeyWindows primary;
    private long eventTime;
    private long logTime;

    /** The time whose period the aggregates must cover: that of a guarded event, or else the log time. */
    private long checkedTime;

    private long totalsTime;

    DecisionValues(StreamDefinition stream) {
        primaryKeyId = stream.getPrimaryKey().field().id();
        event = new FieldValues(stream.fields());
        state = new FieldValues(stream.stateFields());
        parametersByDecision = stream.decisions().stream()
                .map(decision -> new FieldValues(decision.parameters()))
                .toArray(FieldValues[]::new);
    }

    /** {@code record} is null for a decision on a key, and {@code stateValue} is the value of the key state's record. */
    void loadRequest(DecisionBody request, @Nullable EventRecord record, byte[] stateValue) {
        body = request;
        request.loadParameters(parametersByDecision[request.decisionId()]);
        KeyStateRecord.loadFields(stateValue, state);
        if (record != null) {
            record.loadFields(event);
            eventTime = record.time();
        }
    }

    /** Loads the totals of the request's key. With {@code checksEventTime} they must cover the period of the event. */
    void loadAggregates(KeyWindows primaryKey, long entryLogTime, boolean checksEventTime) {
        primary = primaryKey;
        logTime = entryLogTime;
        checkedTime = checksEventTime ? eventTime : entryLogTime;
        totalsTime = Long.MIN_VALUE;
        loadTotals(logTime);
    }

    /** Reloads the totals if the evaluation has moved them to the period of a future event. */
    void restoreTotals() {
        loadTotals(logTime);
    }

    FieldValues getEvent() {
        return event;
    }

    FieldValues getState() {
        return state;
    }

    @Override
    public Presence loadMember(Member member) {
        int id = member.id();
        return switch (member.variable()) {
            case AGGREGATES -> loadAggregate(id);
            case NOW -> Presence.EXACT;
            case PARAMS, EVENT, STATE ->
                isIdentity(member) || getFields(member).isPresent(id) ? Presence.EXACT : Presence.ABSENT;
        };
    }

    @Override
    public long getNumber(Member member) {
        return switch (member.variable()) {
            case AGGREGATES -> getResults().getNumber(member.id());
            case NOW -> logTime;
            case PARAMS, EVENT, STATE ->
                member.id() == Member.EVENT_TIME ? eventTime : getFields(member).getNumber(member.id());
        };
    }

    @Override
    public ByteReader openText(Member member) {
        if (member.variable() == Member.Variable.AGGREGATES) {
            ByteWriter text = getResults().getText(member.id());
            return reader.wrap(text.getArray(), 0, text.getSize());
        }
        if (!isIdentity(member)) {
            return getFields(member).openText(member.id(), reader);
        }
        DecisionBody request = getBody();
        return member.id() == Member.EVENT_ID
                ? reader.wrap(
                        request.array(), request.eventIdOffset(), request.parametersOffset() - request.eventIdOffset())
                : reader.wrap(request.array(), request.keyOffset(), request.keyLength());
    }

    /** An event that a window no longer covers would pass its limit without counting against it. */
    private Presence loadAggregate(int aggregateId) {
        TimeWindow window = getResults().getWindow(aggregateId);
        if (checkedTime < logTime && checkedTime <= window.getCutoff(logTime)) {
            return Presence.EXPIRED;
        }
        boolean isInNextPeriod = checkedTime > logTime
                && window instanceof CalendarWindow
                && checkedTime >= window.getExpiryTime(logTime);
        loadTotals(isInNextPeriod ? checkedTime : logTime);
        return getResults().getPresence(aggregateId);
    }

    private void loadTotals(long asOf) {
        if (asOf != totalsTime) {
            totalsTime = asOf;
            DecisionBody request = getBody();
            Objects.requireNonNull(primary).loadTotals(request.array(), request.keyOffset(), request.keyLength(), asOf);
        }
    }

    /** Returns whether {@code member} is the event's id, time or primary key, none of which is among its fields. */
    private boolean isIdentity(Member member) {
        return member.variable() == Member.Variable.EVENT && (member.id() < 0 || member.id() == primaryKeyId);
    }

    private FieldValues getFields(Member member) {
        return switch (member.variable()) {
            case PARAMS -> parametersByDecision[getBody().decisionId()];
            case STATE -> state;
            default -> event;
        };
    }

    private DecisionBody getBody() {
        return Objects.requireNonNull(body);
    }

    private AggregateResults getResults() {
        return Objects.requireNonNull(primary).getResults();
    }
}
