package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The body of a {@code BIND} or a {@code DECIDE}, which fills an array, and the offsets of its parts. In the outcome of an
 * append, the idempotency key is empty. Immutable.
 */
public class DecisionRequestBody {
    private static final int TARGET_EVENT = 1;

    /** From feature level 3: a list of the {@code text} fields of a local key that follow the primary key. */
    private static final int TARGET_LOCAL_KEY = 2;

    private final byte[] array;
    private final int streamId;
    private final int decisionIndex;
    private final int idempotencyKeyOffset;
    private final int keyOffset;
    private final int keyLength;
    private final int localFieldCount;
    private final int localFieldsOffset;
    private final int eventIdOffset;
    private final int parametersOffset;

    /** Finds the parts of {@code array}, which must not change afterwards. It does not validate their content. */
    public DecisionRequestBody(byte[] array) {
        this.array = array;
        ByteReader reader = new ByteReader(array);
        streamId = reader.readVarInt();
        decisionIndex = reader.readVarInt();
        idempotencyKeyOffset = reader.getOffset();
        PackedText.skip(reader);
        keyOffset = reader.getOffset();
        PackedText.skip(reader);
        keyLength = reader.getOffset() - keyOffset;
        int eventFlag = reader.readByte();
        if (eventFlag > TARGET_LOCAL_KEY) {
            throw new MalformedDataException("flags=%s of the event id is not 0, 1 or 2".formatted(eventFlag));
        }
        localFieldCount = eventFlag == TARGET_LOCAL_KEY ? reader.readCount() : 0;
        if (eventFlag == TARGET_LOCAL_KEY && localFieldCount == 0) {
            throw new MalformedDataException("a local key has no field after the primary key");
        }
        localFieldsOffset = reader.getOffset();
        for (int index = 0; index < localFieldCount; index++) {
            PackedText.skip(reader);
        }
        eventIdOffset = reader.getOffset();
        if (eventFlag == TARGET_EVENT) {
            PackedText.skip(reader);
        }
        parametersOffset = reader.getOffset();
    }

    /**
     * Starts a body. The caller continues with the {@code text} idempotency key, the {@code text} primary key, {@link
     * #beginEventId} and any {@code text} id, and the parameters as {@code fields}.
     */
    public static ByteWriter beginBody(ByteWriter body, int streamId, int decisionIndex) {
        return body.writeVarLong(streamId).writeVarLong(decisionIndex);
    }

    public static ByteWriter beginEventId(ByteWriter body, boolean hasEvent) {
        return body.writeBoolean(hasEvent);
    }

    /** Takes the place of {@link #beginEventId}. The caller continues with that many {@code text}s. */
    public static ByteWriter beginLocalFields(ByteWriter body, int fieldCount) {
        return body.writeByte(TARGET_LOCAL_KEY).writeVarLong(fieldCount);
    }

    /** Returns a copy that has {@code idempotencyKey}, which is a spelling of the key in this body. */
    public final DecisionRequestBody withIdempotencyKey(String idempotencyKey) {
        ByteWriter body = beginBody(new ByteWriter(array.length), streamId, decisionIndex);
        PackedText.write(body, idempotencyKey);
        return new DecisionRequestBody(
                body.writeBytes(array, keyOffset, array.length - keyOffset).toByteArray());
    }

    public final byte[] array() {
        return array;
    }

    public final int streamId() {
        return streamId;
    }

    public final int decisionIndex() {
        return decisionIndex;
    }

    public final int idempotencyKeyOffset() {
        return idempotencyKeyOffset;
    }

    public final int keyOffset() {
        return keyOffset;
    }

    public final int keyLength() {
        return keyLength;
    }

    /** Returns how many fields of a local key follow the primary key, which is 0 unless the decision is on such a key. */
    public final int getLocalFieldCount() {
        return localFieldCount;
    }

    public final int localFieldsOffset() {
        return localFieldsOffset;
    }

    public final int eventIdOffset() {
        return eventIdOffset;
    }

    public final int parametersOffset() {
        return parametersOffset;
    }

    public final boolean hasEvent() {
        return parametersOffset > eventIdOffset;
    }

    /** Returns the partition of the idempotency key, which gets the {@code BIND}. */
    public final int findBindingPartition(int partitionCount) {
        return ClusterLayout.findPartition(
                array, idempotencyKeyOffset, keyOffset - idempotencyKeyOffset, partitionCount);
    }

    /** Returns the partition of the primary key, which gets the {@code DECIDE}. */
    public final int findKeyPartition(int partitionCount) {
        return ClusterLayout.findPartition(array, keyOffset, keyLength, partitionCount);
    }

    public final String readIdempotencyKey() {
        return PackedText.read(openAt(idempotencyKeyOffset));
    }

    public final String readKey() {
        return PackedText.read(openAt(keyOffset));
    }

    public final @Nullable String readEventId() {
        return hasEvent() ? PackedText.read(openAt(eventIdOffset)) : null;
    }

    /** Returns a reader from {@code offset} to the end of the body. */
    public final ByteReader openAt(int offset) {
        return new ByteReader(array, offset, array.length - offset);
    }

    /** Returns whether {@code other} names the same stream and primary key, which is what a binding fixes. */
    public final boolean hasSameTarget(DecisionRequestBody other) {
        return streamId == other.streamId
                && Arrays.equals(
                        array,
                        keyOffset,
                        keyOffset + keyLength,
                        other.array,
                        other.keyOffset,
                        other.keyOffset + other.keyLength);
    }

    /** Returns whether {@code other} is the same request, apart from its idempotency key. */
    public final boolean hasSameRequest(DecisionRequestBody other) {
        return streamId == other.streamId
                && decisionIndex == other.decisionIndex
                && Arrays.equals(array, keyOffset, array.length, other.array, other.keyOffset, other.array.length);
    }
}
