package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.input.PlausibleTimes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Turns rows into the requests that a client would send. The partition validates them. Thread-safe. */
final class RequestEncoder {
    private static final String HASH_MARK = "hash:";
    private static final int UUID_LENGTH = 36;
    private static final byte[] NO_BYTES = {};

    private final ReplayOptions options;
    private final StreamDefinition stream;
    private final int partitionCount;
    private final String ownHashPrefix;

    /** That of the first sensitive value. A value with another would be another key, although it may be the same card. */
    private final AtomicReference<@Nullable String> hashPrefix = new AtomicReference<>();

    RequestEncoder(ReplayOptions options, int partitionCount) {
        this.options = options;
        this.partitionCount = partitionCount;
        stream = options.stream();
        ownHashPrefix = options.hasher().formatHash("");
    }

    /** Returns what precedes the sensitive values of the rows so far. */
    String getHashPrefix() {
        return Objects.requireNonNullElse(hashPrefix.get(), ownHashPrefix);
    }

    /** The log time of the result is that of the input, which may be behind an earlier row's. */
    ReplayRow encodeRow(RowSource.LazyRow lazyRow) {
        var row = new ReplayRow(lazyRow.number());
        try {
            InputRow input = lazyRow.parser().get();
            row.isWritten = input.isWritten;
            row.logTime = input.logTime == InputRow.NO_TIME ? input.time : input.logTime;
            if (!PlausibleTimes.isEventTime(row.logTime)) {
                throw EventFormat.createInputError("time is required, in the years 1980 to 2199");
            }
            byte[] @Nullable [] texts = encodeTexts(stream.fields(), input.fields);
            byte[] primaryKey = requireText(texts, stream.getPrimaryKey().field());
            row.partition = ClusterLayout.findPartition(primaryKey, 0, primaryKey.length, partitionCount);
            row.recordedReason = input.recordedReason;
            encodeState(input, row);
            if (input.idempotencyKey == null) {
                encodeAppend(input, texts, row);
                if (row.isWritten) {
                    encodeKeys(texts, row);
                }
            } else {
                encodeDecision(input, input.idempotencyKey, texts, row);
            }
        } catch (VelocityException rejection) {
            row.rejection = rejection;
        }
        return row;
    }

    private void encodeAppend(InputRow input, byte[] @Nullable [] texts, ReplayRow row) {
        if (input.eventId == null || !PlausibleTimes.isEventTime(input.time)) {
            throw EventFormat.createInputError(
                    input.eventId == null ? "id is required" : "time is required, in the years 1980 to 2199");
        }
        row.decisionIndex =
                options.guardIndex() == StreamDefinition.NO_DECISION ? input.decisionIndex : options.guardIndex();
        boolean isGuarded = row.decisionIndex != StreamDefinition.NO_DECISION;
        var body = new ByteWriter(160);
        PackedText.write(AppendBody.beginBody(body, stream.id(), input.time, false, isGuarded), input.eventId);
        int keyId = stream.getPrimaryKey().field().id();
        AppendBody.writeTime(body.writeBytes(Objects.requireNonNull(texts[keyId])), input.time);
        if (isGuarded) {
            AppendBody.writeDecision(
                    body,
                    row.decisionIndex,
                    row.decisionIndex == input.decisionIndex ? encodeParameters(input) : new ByteWriter(0));
        }
        for (FieldDefinition field : stream.fields()) {
            if (field.id() != keyId) {
                writeField(field, input.fields[field.id()], texts[field.id()], body);
            }
        }
        row.body = body.toByteArray();
        String keptReason =
                options.keepsOutcomes() && input.recordedReason != null ? input.recordedReason : input.keptReason;
        if (isGuarded && keptReason != null) {
            row.keepOutcome(keptReason);
        } else if (row.decisionIndex == input.decisionIndex) {
            row.reasonIfLate = input.findPossibleReason(stream);
        }
    }

    private void encodeState(InputRow input, ReplayRow row) {
        row.recordedDecisionIndex = input.decisionIndex;
        row.mayLackState = input.mayLackState;
        row.lowestEventTime = input.lowestEventTime;
        if (input.state.length > 0) {
            row.state = encodeValues(stream.stateFields(), input.state, !input.mayLackState);
            row.newValues = encodeValues(stream.fields(), input.newValues, false);
        }
    }

    /** Returns each value with its header, or no bytes for a default. */
    private byte[] @Nullable [] encodeValues(
            List<FieldDefinition> fields, @Nullable Object[] values, boolean omitsDefaults) {
        byte[] @Nullable [] texts = encodeTexts(fields, values);
        byte[] @Nullable [] encoded = new byte[values.length][];
        for (int id = 0; id < values.length; id++) {
            Object value = values[id];
            if (value instanceof InputRow.Marker
                    || (omitsDefaults && value != null && isDefault(fields.get(id), value, texts[id]))) {
                encoded[id] = NO_BYTES;
            } else if (value != null) {
                var field = new ByteWriter(16);
                writeValue(fields.get(id), value, texts[id], field);
                encoded[id] = field.toByteArray();
            }
        }
        return encoded;
    }

    private void encodeDecision(InputRow input, String idempotencyKey, byte[] @Nullable [] texts, ReplayRow row) {
        row.type = FrameType.DECIDE;
        row.decisionIndex = input.decisionIndex;
        List<FieldDefinition> keyFields = stream.keys()
                .get(stream.decisions().get(input.decisionIndex).keyIndex())
                .fields();
        ByteWriter body = DecisionRequestBody.beginBody(new ByteWriter(), stream.id(), input.decisionIndex);
        PackedText.write(body, idempotencyKey);
        body.writeBytes(requireText(texts, keyFields.getFirst()));
        if (keyFields.size() > 1) {
            DecisionRequestBody.beginLocalFields(body, keyFields.size() - 1);
            keyFields.subList(1, keyFields.size()).forEach(field -> body.writeBytes(requireText(texts, field)));
        } else if (input.eventId == null) {
            DecisionRequestBody.beginEventId(body, false);
        } else {
            PackedText.write(DecisionRequestBody.beginEventId(body, true), input.eventId);
        }
        row.body = body.writeBytes(encodeParameters(input).toByteArray()).toByteArray();
    }

    private ByteWriter encodeParameters(InputRow input) {
        List<FieldDefinition> parameters =
                stream.decisions().get(input.decisionIndex).parameters();
        byte[] @Nullable [] texts = encodeTexts(parameters, input.parameters);
        var encoded = new ByteWriter(16);
        for (int id = 0; id < texts.length; id++) {
            writeField(parameters.get(id), input.parameters[id], texts[id], encoded);
        }
        return encoded;
    }

    private void encodeKeys(byte[] @Nullable [] texts, ReplayRow row) {
        var keys = new ByteWriter(192);
        var value = new ByteWriter();
        for (int setIndex = 0; setIndex < options.keys().size(); setIndex++) {
            KeyDefinition key = options.keys().get(setIndex);
            value.clear();
            if (tryWriteKey(key, texts, value)) {
                int partition = key.isSecondary()
                        ? ClusterLayout.findPartition(value.getArray(), 0, value.getSize(), partitionCount)
                        : row.partition;
                row.readPartitions |= key.isSecondary() ? 1L << partition : 0;
                RowKeys.writeKey(setIndex, partition, value, keys);
            }
        }
        row.keys = keys.toByteArray();
        row.secondaryValues = new byte[options.keys().size()][];
    }

    /** Returns false if the event lacks a field of {@code key}. */
    private static boolean tryWriteKey(KeyDefinition key, byte[] @Nullable [] texts, ByteWriter value) {
        for (FieldDefinition field : key.fields()) {
            byte[] text = texts[field.id()] == null ? field.defaultText() : texts[field.id()];
            if (text == null) {
                return false;
            }
            value.writeBytes(text);
        }
        return true;
    }

    /** It leaves out the default of a mutable field, as the original request did. */
    private static void writeField(
            FieldDefinition field, @Nullable Object value, byte @Nullable [] text, ByteWriter fields) {
        if (value != null && !(field.mutable() && isDefault(field, value, text))) {
            writeValue(field, value, text, fields);
        }
    }

    private static boolean isDefault(FieldDefinition field, Object value, byte @Nullable [] text) {
        return field.hasDefault()
                && (text == null ? toNumber(value) == field.defaultNumber() : Arrays.equals(text, field.defaultText()));
    }

    private static void writeValue(FieldDefinition field, Object value, byte @Nullable [] text, ByteWriter fields) {
        FieldValues.writeHeader(field, fields);
        if (text == null) {
            fields.writeSignedVarLong(toNumber(value));
        } else {
            fields.writeBytes(text);
        }
    }

    private static long toNumber(Object value) {
        return value instanceof Boolean flag ? (flag ? 1 : 0) : (Long) value;
    }

    /** Returns the {@code text} of each string among {@code values}. */
    private byte[] @Nullable [] encodeTexts(List<FieldDefinition> fields, @Nullable Object[] values) {
        byte[] @Nullable [] texts = new byte[values.length][];
        var text = new ByteWriter();
        for (int id = 0; id < values.length; id++) {
            if (values[id] instanceof String value) {
                text.clear();
                PackedText.write(text, fields.get(id).sensitive() ? findHash(fields.get(id), value) : value);
                texts[id] = text.toByteArray();
            }
        }
        return texts;
    }

    private String findHash(FieldDefinition field, String value) {
        boolean isHash = value.startsWith(HASH_MARK) && value.length() >= HASH_MARK.length() + UUID_LENGTH;
        int prefixLength = value.length() - UUID_LENGTH;
        String expected = hashPrefix.get();
        if (expected == null) {
            hashPrefix.compareAndSet(null, isHash ? value.substring(0, prefixLength) : ownHashPrefix);
            expected = getHashPrefix();
        }
        if (isHash
                ? prefixLength != expected.length() || !value.startsWith(expected)
                : !expected.equals(ownHashPrefix)) {
            // Which rows come first is not defined among threads, so this is no rejection of one row.
            throw new IllegalArgumentException(
                    "%s has hashes of two clusters, or both hashes and clear values; for the latter, give --secret-file"
                            .formatted(field.name()));
        }
        return isHash ? value.substring(prefixLength) : options.hasher().hashClearValue(value);
    }

    private static byte[] requireText(byte[] @Nullable [] texts, FieldDefinition field) {
        byte[] text = texts[field.id()];
        if (text == null) {
            throw EventFormat.createInputError(field.name() + " is required");
        }
        return text;
    }
}
