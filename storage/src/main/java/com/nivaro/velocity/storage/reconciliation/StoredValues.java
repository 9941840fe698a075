package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Compares stored events and key state with the values that an outcome gives for them. */
final class StoredValues {
    private StoredValues() {}

    static CheckpointSummary.Stream getStream(CheckpointSummary summary, byte[] key) {
        return summary.streams().get(RecordKeys.readStreamId(new ByteReader(key)));
    }

    /** That of a span is negative. */
    static long readFeedNumber(byte[] feedKey) {
        return ByteBuffer.wrap(feedKey).getLong(feedKey.length - Long.BYTES);
    }

    /** Returns the mutable values of an event before its first update, as an outcome gives them. */
    static byte[] encodeFirstValues(CheckpointSummary summary, byte[] eventKey, EventRecord event) {
        StreamDefinition stream = getStream(summary, eventKey).definition();
        byte[] guard = event.findOutcome(stream.name(), eventKey);
        if (guard != null) {
            return copyBytes(OutcomeRecord.decodeOutcome(guard).eventValues());
        }
        var values = new FieldValues(stream.fields());
        values.loadFields(event.array(), event.fieldsOffset(), event.array().length - event.fieldsOffset());
        return values.writeMutableFields(new ByteWriter()).toByteArray();
    }

    /** Returns whether one of {@code fieldIds} has a value in both {@code fields}, and another in each. */
    static boolean differInFields(byte[] firstFields, byte[] secondFields, Set<Integer> fieldIds) {
        Map<Integer, ByteBuffer> first = decodeFields(firstFields);
        Map<Integer, ByteBuffer> second = decodeFields(secondFields);
        return fieldIds.stream()
                .anyMatch(id -> first.containsKey(id)
                        && second.containsKey(id)
                        && !first.get(id).equals(second.get(id)));
    }

    /** It reads only the time, which a redacted event has too. */
    static boolean hasExpired(CheckpointSummary summary, byte[] eventKey, byte[] value) {
        return new ByteReader(value, 1, value.length - 1).readVarLong()
                <= getStream(summary, eventKey).expiredTime();
    }

    /** Returns the record key of the state of the primary key that an event key or a state key has. */
    static ByteBuffer createPrimaryStateKey(byte[] key) {
        var reader = new ByteReader(key);
        int streamId = RecordKeys.readStreamId(reader);
        if (RecordKeys.isEventKey(key)) {
            PackedText.skip(reader);
        }
        int start = reader.getOffset();
        return ByteBuffer.wrap(RecordKeys.createStateKey(streamId, key, start, PackedText.findEnd(key, start) - start));
    }

    /** Returns whether the record of an event or of key state has the values that are in {@code outcomeFields}. */
    static boolean matchesOutcome(CheckpointSummary summary, byte[] key, byte[] value, byte[] outcomeFields) {
        return matchesOutcome(summary, key, value, outcomeFields, _ -> true);
    }

    /** The same for the fields whose ids {@code isCompared} accepts. */
    static boolean matchesOutcome(
            CheckpointSummary summary, byte[] key, byte[] value, byte[] outcomeFields, IntPredicate isCompared) {
        StreamDefinition stream = getStream(summary, key).definition();
        Map<Integer, ByteBuffer> expected = decodeFields(outcomeFields);
        expected.keySet().removeIf(id -> !isCompared.test(id));
        FieldValues values;
        if (RecordKeys.isEventKey(key)) {
            values = EventRecord.decode(value).loadFields(new FieldValues(stream.fields()));
        } else {
            int primaryEnd = createPrimaryStateKey(key).remaining();
            int keyIndex = primaryEnd == key.length
                    ? 0
                    : new ByteReader(key, primaryEnd, key.length - primaryEnd).readVarInt();
            values = KeyStateRecord.decodeValue(stream, keyIndex, value);
            expected.keySet().removeIf(id -> stream.stateFields().get(id).keyIndex() != keyIndex);
        }
        return decodeFields(values.writeMutableFields(new ByteWriter()).toByteArray())
                .entrySet()
                .containsAll(expected.entrySet());
    }

    static boolean hasSameMutableFields(EventRecord first, EventRecord second) {
        return Arrays.equals(copyMutableFields(first), copyMutableFields(second));
    }

    /** Returns the rest of {@code reader}, without advancing it. */
    static byte[] copyBytes(ByteReader reader) {
        return Arrays.copyOfRange(reader.getArray(), reader.getOffset(), reader.getOffset() + reader.getRemaining());
    }

    private static byte[] copyMutableFields(EventRecord event) {
        return copyBytes(new ByteReader(event.array(), event.mutableFieldsOffset(), event.mutableFieldsLength()));
    }

    /** Returns the encoding of each value by the id of its field. */
    private static Map<Integer, ByteBuffer> decodeFields(byte[] fields) {
        Map<Integer, ByteBuffer> valuesById = new HashMap<>();
        for (var reader = new ByteReader(fields); reader.hasRemaining(); ) {
            int header = reader.readVarInt();
            int start = reader.getOffset();
            if ((header & 1) == 0) {
                reader.readSignedVarLong();
            } else {
                PackedText.skip(reader);
            }
            valuesById.put(header >>> 1, ByteBuffer.wrap(fields, start, reader.getOffset() - start));
        }
        return valuesById;
    }
}
