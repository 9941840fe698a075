package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.EventFilter;
import com.nivaro.velocity.processor.schema.Expression;
import com.nivaro.velocity.processor.schema.FieldDefinition;
import com.nivaro.velocity.processor.schema.StreamDefinition;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A reusable view of what aggregates read of an event: its time, id, primary key and other fields. */
final class AggregatedEvent {
    private final int primaryKeyId;
    private final ByteReader reader = new ByteReader();
    private final Map<String, Object> members = new HashMap<>();
    private FieldValues values = new FieldValues(List.of());
    private byte[] identityArray = {};
    private int recordKeyOffset;
    private int keyOffset;
    private int keyLength;
    private long time;

    AggregatedEvent(StreamDefinition stream) {
        primaryKeyId = stream.getPrimaryKey().field().id();
    }

    /** {@code array} has the event's record key, which ends with {@code primaryKey}. */
    AggregatedEvent wrap(
            byte[] array, int eventRecordKeyOffset, WindowOperation primaryKey, long eventTime, FieldValues fields) {
        identityArray = array;
        recordKeyOffset = eventRecordKeyOffset;
        keyOffset = primaryKey.keyOffset;
        keyLength = primaryKey.keyLength;
        time = eventTime;
        values = fields;
        return this;
    }

    boolean isPresent(int fieldId) {
        return fieldId == primaryKeyId || values.isPresent(fieldId);
    }

    /** Returns whether a string field that is present has the size of a key. */
    boolean isValidKey(int fieldId) {
        int byteCount = PackedText.validate(openText(fieldId));
        return byteCount >= 1 && byteCount <= Limits.MAX_KEY_BYTES;
    }

    long getNumber(int fieldId) {
        return values.getNumber(fieldId);
    }

    /** Writes a string field that is present in the {@code text} encoding. */
    void writeText(int fieldId, ByteWriter writer) {
        ByteReader text = openText(fieldId);
        writer.writeBytes(text.getArray(), text.getOffset(), text.getRemaining());
    }

    boolean matches(EventFilter filter) {
        members.clear();
        members.put(Expression.EVENT_TIME, time);
        if (filter.readsId()) {
            RecordKeys.readStreamId(reader.wrap(identityArray, recordKeyOffset, keyOffset - recordKeyOffset));
            members.put(Expression.EVENT_ID, PackedText.read(reader));
        }
        for (FieldDefinition field : filter.fields()) {
            if (field.id() == primaryKeyId) {
                members.put(field.name(), PackedText.read(openText(primaryKeyId)));
            } else if (values.isPresent(field.id())) {
                members.put(field.name(), getValue(field));
            }
        }
        return filter.matches(members);
    }

    private Object getValue(FieldDefinition field) {
        return switch (field.type()) {
            case STRING -> PackedText.read(openText(field.id()));
            case BOOL -> Boolean.valueOf(getNumber(field.id()) != 0);
            case INT, TIMESTAMP -> Long.valueOf(getNumber(field.id()));
        };
    }

    private ByteReader openText(int fieldId) {
        return fieldId == primaryKeyId
                ? reader.wrap(identityArray, keyOffset, keyLength)
                : reader.wrap(
                        values.getTextArray(fieldId), values.getTextOffset(fieldId), values.getTextLength(fieldId));
    }
}
