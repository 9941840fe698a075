package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.EventFilter;
import com.nivaro.velocity.processor.definition.EventValue;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.MemberValues;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.window.record.EventOperands;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/** A reusable view of what aggregates read of an event: its time, id, primary key, other fields and outcome. */
public final class AggregatedEvent implements MemberValues {
    private final int primaryKeyId;
    private final ByteReader reader = new ByteReader();
    private final Evaluator evaluator = new Evaluator(this);
    private FieldValues values = new FieldValues(List.of());
    private byte[] identityArray = {};
    private int recordKeyOffset;
    private int keyOffset;
    private int keyLength;
    private long time;
    private boolean wasStoredUnderRules;
    private boolean isApproved;

    public AggregatedEvent(StreamDefinition stream) {
        primaryKeyId = stream.getPrimaryKey().field().id();
    }

    /**
     * Selects an event. {@code array} has its record key, which ends with {@code primaryKey}.
     *
     * @param hadActiveRules {@link EvaluationRules#wasActiveAt} the offset of its append
     */
    public AggregatedEvent wrap(
            byte[] array,
            int eventRecordKeyOffset,
            WindowOperation primaryKey,
            long eventTime,
            FieldValues fields,
            boolean hadActiveRules) {
        wasStoredUnderRules = hadActiveRules;
        identityArray = array;
        recordKeyOffset = eventRecordKeyOffset;
        keyOffset = primaryKey.keyOffset;
        keyLength = primaryKey.keyLength;
        time = eventTime;
        values = fields;
        isApproved = true;
        return this;
    }

    /** Sets {@code outcome.approved}, which is true after {@link #wrap}. */
    public void setApproved(boolean newIsApproved) {
        isApproved = newIsApproved;
    }

    boolean isApproved() {
        return isApproved;
    }

    /** They lack the primary key. */
    FieldValues getFields() {
        return values;
    }

    /** Like {@link FieldValues#findTextRange}, also for the primary key. */
    @SuppressWarnings("ReferenceEquality")
    long findTextRange(int fieldId) {
        if (fieldId != primaryKeyId) {
            return values.findTextRange(fieldId);
        }
        return identityArray == values.getArray() ? EventOperands.encodeRange(keyOffset, keyLength) : -1;
    }

    long getTime() {
        return time;
    }

    boolean isPresent(int fieldId) {
        return fieldId == primaryKeyId || values.isPresent(fieldId);
    }

    /** Returns whether a string field that is present has the size of a key. */
    boolean isValidKey(int fieldId) {
        int byteCount = PackedText.validate(openText(fieldId));
        return byteCount >= 1 && byteCount <= Limits.MAX_KEY_BYTES;
    }

    boolean isPresent(Column.Field field) {
        EventValue value = field.value();
        if (value == null) {
            return isPresent(field.id());
        }
        value.evaluate(evaluator);
        return !evaluator.hasFailed();
    }

    /** Returns 0 if {@code field} is absent. */
    long getNumber(Column.Field field) {
        EventValue value = field.value();
        return value == null ? values.getNumber(field.id()) : value.isTime() ? time : value.evaluate(evaluator);
    }

    /** Writes a string field that is present in the {@code text} encoding. */
    void writeText(int fieldId, ByteWriter writer) {
        if (fieldId == primaryKeyId) {
            writer.writeBytes(identityArray, keyOffset, keyLength);
        } else {
            values.writeText(fieldId, writer);
        }
    }

    boolean matches(EventFilter filter) {
        return filter.matches(evaluator, wasStoredUnderRules);
    }

    @Override
    public Presence loadMember(Member member) {
        return member.id() < 0 || member.variable() == Member.Variable.OUTCOME || isPresent(member.id())
                ? Presence.EXACT
                : Presence.ABSENT;
    }

    @Override
    public long getNumber(Member member) {
        if (member.variable() == Member.Variable.OUTCOME) {
            return isApproved ? 1 : 0;
        }
        return member.id() == Member.EVENT_TIME ? time : values.getNumber(member.id());
    }

    @Override
    public ByteReader openText(Member member) {
        if (member.id() != Member.EVENT_ID) {
            return openText(member.id());
        }
        RecordKeys.readStreamId(reader.wrap(identityArray, recordKeyOffset, keyOffset - recordKeyOffset));
        return reader;
    }

    ByteReader openText(int fieldId) {
        return fieldId == primaryKeyId
                ? reader.wrap(identityArray, keyOffset, keyLength)
                : values.openText(fieldId, reader);
    }
}
