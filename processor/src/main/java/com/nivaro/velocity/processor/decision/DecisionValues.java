package com.nivaro.velocity.processor.decision;

import com.nivaro.velocity.processor.aggregate.AggregateResults;
import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.OwnKeys;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.LinearForm;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.MemberValues;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.LocalKeys;
import com.nivaro.velocity.processor.window.CalendarWindow;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A reusable view of what the expressions of a stream's decisions read. It loads only the aggregates that they reach. */
final class DecisionValues implements MemberValues {

    private final int primaryKeyId;
    private final EvaluationRules rules;

    /** By key index. */
    private final KeyWindows[] keys;

    private final LocalKeys localKeys = new LocalKeys();
    private final FieldValues event;
    private final FieldValues state;
    private final FieldValues[] parametersByDecision;
    private final ByteReader reader = new ByteReader();
    private @Nullable OwnKeys selectedKeys;
    private @Nullable DecisionBody body;
    private long eventTime;
    private long logTime;

    /** The time whose period the aggregates must cover: that of a guarded event, or else the log time. */
    private long checkedTime;

    private @Nullable Member loadedAggregate;

    DecisionValues(StreamDefinition stream, PartitionWindows windows, FieldValues event, FieldValues state) {
        rules = windows.getRules();
        keys = windows.listWindows(stream.id()).toArray(KeyWindows[]::new);
        this.event = event;
        this.state = state;
        primaryKeyId = stream.getPrimaryKey().field().id();
        parametersByDecision = stream.decisions().stream()
                .map(decision -> new FieldValues(decision.parameters()))
                .toArray(FieldValues[]::new);
    }

    /** With {@code checksEventTime} the aggregates must cover the period of the event. */
    void loadRequest(DecisionBody request, long timeOfEvent, long entryLogTime, boolean checksEventTime) {
        body = request;
        eventTime = timeOfEvent;
        logTime = entryLogTime;
        checkedTime = checksEventTime ? timeOfEvent : entryLogTime;
        loadedAggregate = null;
        loadParameters(request);
    }

    void selectKeys(@Nullable OwnKeys eventKeys) {
        selectedKeys = eventKeys;
    }

    FieldValues loadParameters(DecisionBody request) {
        return request.loadParameters(parametersByDecision[request.decisionIndex()]);
    }

    @Override
    public Presence loadMember(Member member) {
        int id = member.id();
        return switch (member.variable()) {
            case AGGREGATES -> loadAggregate(member);
            case NOW -> Presence.EXACT;
            case PARAMS, EVENT, STATE, OUTCOME ->
                isIdentity(member) || getFields(member).isPresent(id) ? Presence.EXACT : Presence.ABSENT;
        };
    }

    @Override
    public long getNumber(Member member) {
        return switch (member.variable()) {
            case AGGREGATES -> getResults(member).getNumber(member.id());
            case NOW -> logTime;
            case PARAMS, EVENT, STATE, OUTCOME ->
                member.id() == Member.EVENT_TIME ? eventTime : getFields(member).getNumber(member.id());
        };
    }

    @Override
    public long findExactNumber(Member member) {
        Member.Variable variable = member.variable();
        FieldValues fields =
                variable == Member.Variable.STATE ? state : variable == Member.Variable.EVENT ? event : null;
        if (fields == null || member.id() < 0) {
            return MemberValues.super.findExactNumber(member);
        }
        return fields.isPresent(member.id()) ? fields.getNumber(member.id()) : LinearForm.UNKNOWN;
    }

    @Override
    public ByteReader openText(Member member) {
        if (member.variable() == Member.Variable.AGGREGATES) {
            ByteWriter text = getResults(member).getText(member.id());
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
    private Presence loadAggregate(Member member) {
        int aggregateId = member.id();
        KeyWindows key = keys[member.keyIndex()];
        AggregateResults aggregates = key.getResults();
        if (loadedAggregate != null
                && loadedAggregate.id() == aggregateId
                && loadedAggregate.keyIndex() == member.keyIndex()) {
            return aggregates.getPresence(aggregateId);
        }
        WindowKey keyValue = findKey(key);
        if (keyValue == null) {
            return Presence.ABSENT;
        }
        TimeWindow window = aggregates.getWindow(aggregateId);
        if (checkedTime < logTime && checkedTime <= window.getCutoff(logTime)) {
            return Presence.EXPIRED;
        }
        boolean isInNextPeriod = checkedTime > logTime
                && window instanceof CalendarWindow
                && checkedTime >= window.getExpiryTime(logTime);
        if (checkedTime >= logTime) {
            aggregates.loadAggregate(aggregateId, keyValue, isInNextPeriod ? checkedTime : logTime);
        } else if (!rules.tryLoadAggregate(key, keyValue, aggregateId, checkedTime, logTime)) {
            return Presence.EXPIRED;
        }
        loadedAggregate = member;
        return aggregates.getPresence(aggregateId);
    }

    private @Nullable WindowKey findKey(KeyWindows key) {
        if (selectedKeys != null) {
            return selectedKeys.findKey(key.getDefinition().index());
        }
        ByteWriter value = localKeys.findValue(key.getDefinition(), getBody(), event);
        return value == null ? null : key.wrapKey(value.getArray(), 0, value.getSize());
    }

    private AggregateResults getResults(Member aggregate) {
        return keys[aggregate.keyIndex()].getResults();
    }

    /** Returns whether {@code member} is the event's id, time or primary key, none of which is among its fields. */
    private boolean isIdentity(Member member) {
        return member.variable() == Member.Variable.EVENT && (member.id() < 0 || member.id() == primaryKeyId);
    }

    private FieldValues getFields(Member member) {
        return switch (member.variable()) {
            case PARAMS -> parametersByDecision[getBody().decisionIndex()];
            case STATE -> state;
            default -> event;
        };
    }

    private DecisionBody getBody() {
        return Objects.requireNonNull(body);
    }
}
