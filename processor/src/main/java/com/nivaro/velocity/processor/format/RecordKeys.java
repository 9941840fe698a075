package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;

/** The keys of the record store. Each starts with {@code var} (stream × 16 + kind); kind 6 is an {@link OutboxRecord}, and higher ones are unused. */
public final class RecordKeys {
    private static final int KIND_BITS = 4;
    private static final int KIND_EVENT = 0;
    private static final int KIND_BINDING = 1;
    private static final int KIND_OUTCOME = 2;
    private static final int KIND_FEED = 3;
    private static final int KIND_STATE = 4;
    private static final int KIND_ANSWER = 5;
    private static final int KIND_MASK = (1 << KIND_BITS) - 1;
    private static final int MAX_HEADER_BYTES = 5;

    private RecordKeys() {}

    /**
     * Returns the key of an event, given its {@code text} id followed by its {@code text} primary key. The id comes
     * first so that time-ordered ids sort after the records of older files.
     */
    public static byte[] createEventKey(int streamId, byte[] array, int identityOffset, int identityLength) {
        return createKey(streamId, KIND_EVENT, array, identityOffset, identityLength);
    }

    /** Idempotency keys are cluster-wide, so this key names no stream. */
    public static byte[] createBindingKey(byte[] array, int idempotencyKeyOffset, int idempotencyKeyLength) {
        return createKey(0, KIND_BINDING, array, idempotencyKeyOffset, idempotencyKeyLength);
    }

    public static byte[] createOutcomeKey(byte[] array, int idempotencyKeyOffset, int idempotencyKeyLength) {
        return createKey(0, KIND_OUTCOME, array, idempotencyKeyOffset, idempotencyKeyLength);
    }

    /** Returns the key of the stream's outcome number {@code index}, big-endian so that keys sort by it. */
    public static byte[] createFeedKey(int streamId, long index) {
        byte[] number = new byte[Long.BYTES];
        LittleEndian.putLong(number, 0, Long.reverseBytes(index));
        return createKey(streamId, KIND_FEED, number, 0, Long.BYTES);
    }

    /** Returns the key of the state of a {@code text} primary key. */
    public static byte[] createStateKey(int streamId, byte[] array, int keyOffset, int keyLength) {
        return createKey(streamId, KIND_STATE, array, keyOffset, keyLength);
    }

    /** The same for the value of any key with state. That of a local key has its {@code var} index after the primary key. */
    public static byte[] createStateKey(KeyDefinition key, byte[] array, int valueOffset, int valueLength) {
        if (!key.isLocal()) {
            return createStateKey(key.streamId(), array, valueOffset, valueLength);
        }
        int primaryEnd = PackedText.findEnd(array, valueOffset);
        return new ByteWriter(2 * MAX_HEADER_BYTES + valueLength)
                .writeVarLong((long) key.streamId() << KIND_BITS | KIND_STATE)
                .writeBytes(array, valueOffset, primaryEnd - valueOffset)
                .writeVarLong(key.index())
                .writeBytes(array, primaryEnd, valueOffset + valueLength - primaryEnd)
                .toByteArray();
    }

    /** Writes the key in {@code FirstAnswers} for the event key from {@code start} to {@code end}. */
    public static ByteWriter writeAnswerKey(byte[] array, int start, int end, ByteWriter key) {
        return key.writeByte(array[start] | KIND_ANSWER).writeBytes(array, start + 1, end - start - 1);
    }

    public static boolean isEventKey(byte[] key) {
        return (key[0] & KIND_MASK) == KIND_EVENT;
    }

    public static boolean isEventKey(byte[] array, int keyOffset) {
        return (array[keyOffset] & KIND_MASK) == KIND_EVENT;
    }

    public static boolean isOutcomeKey(byte[] key) {
        return isOutcomeKey(key, 0);
    }

    public static boolean isOutcomeKey(byte[] array, int keyOffset) {
        return (array[keyOffset] & KIND_MASK) == KIND_OUTCOME;
    }

    public static boolean isBindingKey(byte[] key) {
        return (key[0] & KIND_MASK) == KIND_BINDING;
    }

    public static boolean isFeedKey(byte[] key) {
        return (key[0] & KIND_MASK) == KIND_FEED;
    }

    public static boolean isStateKey(byte[] array, int keyOffset) {
        return (array[keyOffset] & KIND_MASK) == KIND_STATE;
    }

    public static boolean isAnswerKey(byte[] key) {
        return (key[0] & KIND_MASK) == KIND_ANSWER;
    }

    /** Advances past the start of a key and returns its stream. */
    public static int readStreamId(ByteReader key) {
        return key.readVarInt() >>> KIND_BITS;
    }

    private static byte[] createKey(int streamId, int kind, byte[] array, int offset, int length) {
        int header = streamId << KIND_BITS | kind;
        if (header >= 0x80) {
            return new ByteWriter(MAX_HEADER_BYTES + length)
                    .writeVarLong(header)
                    .writeBytes(array, offset, length)
                    .toByteArray();
        }
        byte[] key = new byte[1 + length];
        key[0] = (byte) header;
        System.arraycopy(array, offset, key, 1, length);
        return key;
    }
}
