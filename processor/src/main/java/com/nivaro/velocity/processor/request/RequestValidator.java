package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks untrusted requests against the schema and the partition, and prepares writes. It throws {@link
 * VelocityException} for a violated limit and {@link MalformedDataException} for a violated encoding. No message
 * contains a key or a field's value.
 */
public final class RequestValidator {
    static final String EVENT_ID = "id";
    static final String IDEMPOTENCY_KEY = "idempotency key";

    private final List<StreamDefinition> streams;
    private final List<FieldsValidator> eventValidators;
    private final List<List<FieldsValidator>> parameterValidators;
    private final int partition;
    private final int partitionCount;
    private final PartitionComponents components;
    private final DecisionAvailability availability;

    public RequestValidator(int partition, int partitionCount, PartitionComponents components) {
        this.components = components;
        this.partition = partition;
        this.partitionCount = partitionCount;
        streams = components.getSchema().getStreams();
        availability = new DecisionAvailability(components.windows());
        List<StreamDefinition> declared = components.getSchema().getDeclaredStreams();
        eventValidators = streams.stream()
                .map(stream -> FieldsValidator.forEvents(stream, declared.get(stream.id())))
                .toList();
        parameterValidators = streams.stream()
                .map(stream -> IntStream.range(0, stream.decisions().size())
                        .mapToObj(id -> FieldsValidator.forParameters(
                                stream.decisions().get(id),
                                declared.get(stream.id()).decisions().get(id)))
                        .toList())
                .toList();
    }

    int getPartitionCount() {
        return partitionCount;
    }

    static VelocityException createInvalidInput(String message) {
        return new VelocityException(ErrorCode.INVALID_INPUT, message);
    }

    /** Advances past a {@code text} key or id and returns the offset at which it starts. */
    static int validateKey(ByteReader reader, String name) {
        int offset = reader.getOffset();
        int size = PackedText.validate(reader);
        if (size < 1 || size > Limits.MAX_KEY_BYTES) {
            throw createInvalidInput(
                    "%s must have 1 to %s bytes, but has %s".formatted(name, Limits.MAX_KEY_BYTES, size));
        }
        return offset;
    }

    /** Reads a flags byte, of which only {@code flag} may be set, and returns whether it is. */
    static boolean readFlag(ByteReader reader, int flag) {
        return readFlags(reader, flag) != 0;
    }

    /** Reads a flags byte, of which only {@code knownFlags} may be set. */
    static int readFlags(ByteReader reader, int knownFlags) {
        int flags = reader.readByte();
        if ((flags & ~knownFlags) != 0) {
            throw createInvalidInput("flags=%s has bits that this node does not support".formatted(flags));
        }
        return flags;
    }

    /** Like {@link #validateKey}, for a key that must belong to this partition. */
    int validateLocalKey(ByteReader reader, String name) {
        int offset = validateKey(reader, name);
        requireLocal(findPartition(reader.getArray(), offset, reader.getOffset()), name);
        return offset;
    }

    /** Like {@link #validateLocalKey}, for the value of {@code key}, which may be composite. */
    int validateLocalKey(ByteReader reader, KeyDefinition key) {
        int offset = reader.getOffset();
        for (int index = 0; index < key.fields().size(); index++) {
            FieldsValidator.requireHashIfSensitive(key.fields().get(index), reader);
            validateKey(reader, key.fields().get(index).name());
        }
        requireLocal(findPartition(reader.getArray(), offset, reader.getOffset()), key.name());
        return offset;
    }

    StreamDefinition readStream(ByteReader reader) {
        int streamId = reader.readVarInt();
        if (streamId >= streams.size()) {
            throw new VelocityException(ErrorCode.UNKNOWN_STREAM, "unknown stream id=%s".formatted(streamId));
        }
        return streams.get(streamId);
    }

    public PreparedWrite prepareAppend(ByteReader body) {
        StreamDefinition stream = readStream(body);
        int flags = readFlags(body, RequestFlags.ALL_APPEND_FLAGS);
        boolean hasTime = (flags & RequestFlags.HAS_TIME) != 0;
        byte[] recordKey = readEventKey(body, stream);
        long time = hasTime ? body.readVarLong() : PreparedAppend.NO_TIME;
        if (hasTime && time < 0) {
            throw createInvalidInput("time must be at least 0");
        }
        DecisionBody guard = (flags & RequestFlags.HAS_DECISION) != 0 ? readGuard(body, stream, recordKey) : null;
        int fieldsOffset = body.getOffset();
        eventValidators.get(stream.id()).validateFields(body);
        PreparedAppend append = new PreparedAppend(
                stream,
                recordKey,
                time,
                Arrays.copyOfRange(body.getArray(), fieldsOffset, body.getOffset()),
                (flags & RequestFlags.EXCLUDE_CURRENT) != 0,
                components.progress().getHorizon());
        return guard == null ? append : new PreparedGuardedAppend(append, guard, components.progress(), availability);
    }

    /** Reads an event's id and primary key, and returns its record key. */
    byte[] readEventKey(ByteReader body, StreamDefinition stream) {
        int identityOffset = validateKey(body, EVENT_ID);
        FieldsValidator.requireHashIfSensitive(stream.getPrimaryKey().field(), body);
        validateLocalKey(body, stream.getPrimaryKey().field().name());
        return RecordKeys.createEventKey(
                stream.id(), body.getArray(), identityOffset, body.getOffset() - identityOffset);
    }

    public PreparedWrite prepareBinding(ByteReader reader) {
        DecisionBody body = readDecisionBody(reader);
        requireLocal(findPartition(body.array(), body.idempotencyKeyOffset(), body.keyOffset()), IDEMPOTENCY_KEY);
        return new PreparedBinding(streams.get(body.streamId()), body, findTargetPartition(body), availability);
    }

    public PreparedWrite prepareDecision(long checkedFenceCount, ByteReader reader) {
        DecisionBody body = readDecisionBody(reader);
        requireLocal(findTargetPartition(body), "key");
        return new PreparedDecision(
                streams.get(body.streamId()), body, checkedFenceCount, components.progress(), availability);
    }

    /** Both steps of a decision validate all of it, so an invalid request binds no idempotency key. */
    private DecisionBody readDecisionBody(ByteReader reader) {
        int bodyOffset = reader.getOffset();
        StreamDefinition stream = readStream(reader);
        int decisionId = readDecisionId(reader, stream);
        DecisionDefinition decision = stream.decisions().get(decisionId);
        if (decision.target() == DecisionTarget.APPEND) {
            throw createInvalidInput(
                    "decision %s has target: append, so an append must name it".formatted(decision.name()));
        }
        validateKey(reader, IDEMPOTENCY_KEY);
        FieldsValidator.requireHashIfSensitive(stream.getPrimaryKey().field(), reader);
        validateKey(reader, "key");
        boolean hasEvent = readFlag(reader, 1);
        if (hasEvent != (decision.target() == DecisionTarget.EVENT)) {
            throw createInvalidInput(
                    "event_id is %s by decision %s".formatted(hasEvent ? "not accepted" : "required", decision.name()));
        }
        if (hasEvent) {
            validateKey(reader, "event_id");
        }
        parameterValidators.get(stream.id()).get(decisionId).validateFields(reader);
        return DecisionBody.decode(Arrays.copyOfRange(reader.getArray(), bodyOffset, reader.getOffset()));
    }

    /** Reads the decision of an append and its parameters. */
    private DecisionBody readGuard(ByteReader reader, StreamDefinition stream, byte[] eventKey) {
        int decisionId = readDecisionId(reader, stream);
        DecisionDefinition decision = stream.decisions().get(decisionId);
        if (decision.target() != DecisionTarget.APPEND) {
            throw createInvalidInput(
                    "decision %s does not have target: append, so an append cannot name it".formatted(decision.name()));
        }
        components.restoreGuard().requireAcceptance();
        byte[] parameters = reader.readSizedBytes();
        parameterValidators.get(stream.id()).get(decisionId).validateFields(new ByteReader(parameters));
        return DecisionBody.forAppend(eventKey, decisionId, parameters);
    }

    private static int readDecisionId(ByteReader reader, StreamDefinition stream) {
        int decisionId = reader.readVarInt();
        if (decisionId >= stream.decisions().size()) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_DECISION, "stream %s has no decision id=%s".formatted(stream.name(), decisionId));
        }
        return decisionId;
    }

    private int findTargetPartition(DecisionBody body) {
        return findPartition(body.array(), body.keyOffset(), body.keyOffset() + body.keyLength());
    }

    private int findPartition(byte[] array, int startOffset, int endOffset) {
        return ClusterLayout.findPartition(array, startOffset, endOffset - startOffset, partitionCount);
    }

    private void requireLocal(int keyPartition, String name) {
        if (keyPartition != partition) {
            throw createInvalidInput(
                    "%s belongs to partition=%s, not to partition=%s".formatted(name, keyPartition, partition));
        }
    }
}
