package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A validated decision body of {@code docs/internals/protocol.md}, which fills {@code array}, and the offsets of its parts. The
 * idempotency key is empty if the decision guards an append.
 */
public record DecisionBody(
        byte[] array,
        int streamId,
        int decisionId,
        int idempotencyKeyOffset,
        int keyOffset,
        int keyLength,
        int eventIdOffset,
        int parametersOffset) {
    private static final int DECISION_ID_BYTES = 16;
    private static final int EMPTY_TEXT = 0;

    /** UTF-8 never contains this byte, so the id of a guarded append differs from that of every idempotency key. */
    private static final int APPEND_ID_PREFIX = 0xFF;

    /** Nor does it contain this one. */
    private static final int NAMED_APPEND_ID_PREFIX = 0xFE;

    /** Returns the body of a decision that guards the append of the event whose record key is {@code eventKey}. */
    public static DecisionBody forAppend(byte[] eventKey, int decisionId, byte[] parameters) {
        ByteWriter body = new ByteWriter();
        writeAppendPrefix(new ByteReader(eventKey), decisionId, body);
        return decode(body.writeBytes(parameters).toByteArray());
    }

    /** Consumes an event's record key, and writes the body of its guard up to the parameters. */
    public static void writeAppendPrefix(ByteReader eventKey, int decisionId, ByteWriter body) {
        body.writeVarLong(RecordKeys.readStreamId(eventKey))
                .writeVarLong(decisionId)
                .writeByte(EMPTY_TEXT);
        int idOffset = eventKey.getOffset();
        PackedText.skip(eventKey);
        int keyOffset = eventKey.getOffset();
        PackedText.skip(eventKey);
        body.writeBytes(eventKey.getArray(), keyOffset, eventKey.getOffset() - keyOffset);
        body.writeBoolean(true).writeBytes(eventKey.getArray(), idOffset, keyOffset - idOffset);
    }

    public static DecisionBody decode(byte[] array) {
        ByteReader reader = new ByteReader(array);
        int streamId = reader.readVarInt();
        int decisionId = reader.readVarInt();
        int idempotencyKeyOffset = reader.getOffset();
        PackedText.skip(reader);
        int keyOffset = reader.getOffset();
        PackedText.skip(reader);
        int keyLength = reader.getOffset() - keyOffset;
        boolean hasEvent = reader.readBoolean();
        int eventIdOffset = reader.getOffset();
        if (hasEvent) {
            PackedText.skip(reader);
        }
        return new DecisionBody(
                array,
                streamId,
                decisionId,
                idempotencyKeyOffset,
                keyOffset,
                keyLength,
                eventIdOffset,
                reader.getOffset());
    }

    public byte[] createBindingKey() {
        return RecordKeys.createBindingKey(array, idempotencyKeyOffset, keyOffset - idempotencyKeyOffset);
    }

    public byte[] createOutcomeKey() {
        return RecordKeys.createOutcomeKey(array, idempotencyKeyOffset, keyOffset - idempotencyKeyOffset);
    }

    public String readIdempotencyKey() {
        return readText(idempotencyKeyOffset);
    }

    /** Returns whether {@code other} is the same request, apart from its idempotency key. */
    public boolean hasSameRequest(DecisionBody other) {
        return streamId == other.streamId
                && decisionId == other.decisionId
                && Arrays.equals(array, keyOffset, array.length, other.array, other.keyOffset, other.array.length);
    }

    public byte[] createStateKey() {
        return RecordKeys.createStateKey(streamId, array, keyOffset, keyLength);
    }

    public boolean hasEvent() {
        return parametersOffset > eventIdOffset;
    }

    public byte[] createEventKey() {
        ByteWriter identity = new ByteWriter()
                .writeBytes(array, eventIdOffset, parametersOffset - eventIdOffset)
                .writeBytes(array, keyOffset, keyLength);
        return RecordKeys.createEventKey(streamId, identity.getArray(), 0, identity.getSize());
    }

    /** Loads the parameters as sent and their defaults into {@code values}, and returns it. */
    public FieldValues loadParameters(FieldValues values) {
        values.loadFields(array, parametersOffset, array.length - parametersOffset);
        return values;
    }

    /** Returns what a binding fixes: the SHA-256 of the {@code var} stream and the {@code text} primary key. */
    public byte[] computeFingerprint() {
        return Hashes.computeSha256(new ByteWriter()
                .writeVarLong(streamId)
                .writeBytes(array, keyOffset, keyLength)
                .toByteArray());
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
    static byte[] computeNamedAppendDecisionId(String streamName, byte[] array, int start, int end, long sentTime) {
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

    private String readText(int offset) {
        return PackedText.read(new ByteReader(array, offset, array.length - offset));
    }
}
