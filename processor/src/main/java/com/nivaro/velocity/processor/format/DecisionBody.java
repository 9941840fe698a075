package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A validated decision body, and the record keys and ids that follow from it. */
public final class DecisionBody extends DecisionRequestBody {
    private static final int DECISION_ID_BYTES = 16;
    private static final int EMPTY_TEXT = 0;

    /** UTF-8 never contains this byte, so the id of a guarded append differs from that of every idempotency key. */
    private static final int APPEND_ID_PREFIX = 0xFF;

    /** Nor does it contain this one. */
    private static final int NAMED_APPEND_ID_PREFIX = 0xFE;

    private DecisionBody(byte[] array) {
        super(array);
    }

    /** Returns the body of a decision that guards the append of the event whose record key is {@code eventKey}. */
    public static DecisionBody forAppend(byte[] eventKey, int decisionIndex, byte[] parameters) {
        return forAppend(eventKey, decisionIndex, parameters, 0, parameters.length);
    }

    /** Like {@link #forAppend(byte[], int, byte[])}, for parameters that are a range of {@code array}. */
    public static DecisionBody forAppend(
            byte[] eventKey, int decisionIndex, byte[] array, int parametersOffset, int parametersLength) {
        ByteWriter body = new ByteWriter();
        writeAppendPrefix(new ByteReader(eventKey), decisionIndex, body);
        return decode(body.writeBytes(array, parametersOffset, parametersLength).toByteArray());
    }

    /** Consumes an event's record key, and writes the body of its guard up to the parameters. */
    public static void writeAppendPrefix(ByteReader eventKey, int decisionIndex, ByteWriter body) {
        beginBody(body, RecordKeys.readStreamId(eventKey), decisionIndex).writeByte(EMPTY_TEXT);
        int idOffset = eventKey.getOffset();
        PackedText.skip(eventKey);
        int keyOffset = eventKey.getOffset();
        PackedText.skip(eventKey);
        body.writeBytes(eventKey.getArray(), keyOffset, eventKey.getOffset() - keyOffset);
        beginEventId(body, true).writeBytes(eventKey.getArray(), idOffset, keyOffset - idOffset);
    }

    public static DecisionBody decode(byte[] array) {
        return new DecisionBody(array);
    }

    public byte[] createBindingKey() {
        return RecordKeys.createBindingKey(array(), idempotencyKeyOffset(), keyOffset() - idempotencyKeyOffset());
    }

    public byte[] createOutcomeKey() {
        return RecordKeys.createOutcomeKey(array(), idempotencyKeyOffset(), keyOffset() - idempotencyKeyOffset());
    }

    public byte[] createStateKey() {
        return RecordKeys.createStateKey(streamId(), array(), keyOffset(), keyLength());
    }

    public byte[] createEventKey() {
        ByteWriter identity = new ByteWriter()
                .writeBytes(array(), eventIdOffset(), parametersOffset() - eventIdOffset())
                .writeBytes(array(), keyOffset(), keyLength());
        return RecordKeys.createEventKey(streamId(), identity.getArray(), 0, identity.getSize());
    }

    /** Loads the parameters as sent and their defaults into {@code values}, and returns it. */
    public FieldValues loadParameters(FieldValues values) {
        values.loadFields(array(), parametersOffset(), array().length - parametersOffset());
        return values;
    }

    /** Returns what a binding fixes: the SHA-256 of the {@code var} stream and the {@code text} primary key. */
    public byte[] computeFingerprint() {
        return Tombstone.computeDigest(streamId(), array(), keyOffset(), keyLength());
    }

    /**
     * Returns the decision id of a guarded append, whose record key is from {@code start} to {@code end}. The time as
     * sent, which may be {@link AppendCommand#NO_TIME}, tells apart events that reuse an expired id.
     */
    public static byte[] computeAppendDecisionId(byte[] array, int start, int end, long sentTime) {
        return hashIdentity(
                new ByteWriter().writeByte(APPEND_ID_PREFIX).writeBytes(array, start, end - start), sentTime);
    }

    /**
     * Like {@link #computeAppendDecisionId}, with {@code streamName} instead of the stream's id. A stream that a
     * backup lacks can get another id when it is added again.
     */
    public static byte[] computeNamedAppendDecisionId(
            String streamName, byte[] array, int start, int end, long sentTime) {
        ByteReader key = new ByteReader(array, start, end - start);
        RecordKeys.readStreamId(key);
        ByteWriter identity = new ByteWriter().writeByte(NAMED_APPEND_ID_PREFIX).writeString(streamName);
        return hashIdentity(identity.writeBytes(array, key.getOffset(), key.getRemaining()), sentTime);
    }

    private static byte[] hashIdentity(ByteWriter identity, long sentTime) {
        if (sentTime != AppendCommand.NO_TIME) {
            identity.writeVarLong(sentTime);
        }
        return Arrays.copyOf(Hashes.computeSha256(identity.getArray(), identity.getSize()), DECISION_ID_BYTES);
    }

    /** Returns the first 16 bytes of the SHA-256 of the idempotency key in UTF-8. */
    public byte[] computeDecisionId() {
        byte[] idempotencyKey = readIdempotencyKey().getBytes(StandardCharsets.UTF_8);
        return Arrays.copyOf(Hashes.computeSha256(idempotencyKey), DECISION_ID_BYTES);
    }
}
