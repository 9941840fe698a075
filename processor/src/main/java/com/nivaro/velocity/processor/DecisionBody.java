package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.PackedText;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** A validated decision body of {@code docs/protocol.md}, which fills {@code array}, and the offsets of its parts. */
record DecisionBody(
        byte[] array,
        int streamId,
        int decisionId,
        int idempotencyKeyOffset,
        int keyOffset,
        int keyLength,
        int eventIdOffset,
        int parametersOffset) {
    private static final int DECISION_ID_BYTES = 16;

    static DecisionBody decode(byte[] array) {
        ByteReader reader = new ByteReader(array);
        int streamId = reader.readVarInt();
        int decisionId = reader.readVarInt();
        int idempotencyKeyOffset = reader.getOffset();
        PackedText.skip(reader);
        int keyOffset = reader.getOffset();
        PackedText.skip(reader);
        int keyLength = reader.getOffset() - keyOffset;
        reader.readBoolean();
        int eventIdOffset = reader.getOffset();
        PackedText.skip(reader);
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

    byte[] createBindingKey() {
        return RecordKeys.createBindingKey(array, idempotencyKeyOffset, keyOffset - idempotencyKeyOffset);
    }

    byte[] createOutcomeKey() {
        return RecordKeys.createOutcomeKey(array, idempotencyKeyOffset, keyOffset - idempotencyKeyOffset);
    }

    byte[] createEventKey() {
        ByteWriter identity = new ByteWriter()
                .writeBytes(array, eventIdOffset, parametersOffset - eventIdOffset)
                .writeBytes(array, keyOffset, keyLength);
        return RecordKeys.createEventKey(streamId, identity.getArray(), 0, identity.getSize());
    }

    String getKey() {
        return readText(keyOffset);
    }

    String getEventId() {
        return readText(eventIdOffset);
    }

    byte[] computeFingerprint() {
        return computeSha256(array);
    }

    /** Returns the first 16 bytes of the SHA-256 of the idempotency key in UTF-8. */
    byte[] computeDecisionId() {
        byte[] idempotencyKey = readText(idempotencyKeyOffset).getBytes(StandardCharsets.UTF_8);
        return Arrays.copyOf(computeSha256(idempotencyKey), DECISION_ID_BYTES);
    }

    private String readText(int offset) {
        return PackedText.read(new ByteReader(array, offset, array.length - offset));
    }

    private static byte[] computeSha256(byte[] content) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(content);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK has no SHA-256", exception);
        }
    }
}
