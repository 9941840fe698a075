package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
    private final List<List<StateRecords.Finder>> stateFinders;
    private final int partition;
    private final int partitionCount;
    private final PartitionComponents components;
    private final DecisionAvailability availability;
    private final AppendBody append = new AppendBody();
    private final ByteReader partReader = new ByteReader();

    public RequestValidator(int partition, int partitionCount, PartitionComponents components) {
        this.components = components;
        this.partition = partition;
        this.partitionCount = partitionCount;
        streams = components.getSchema().getStreams();
        availability = new DecisionAvailability(components);
        stateFinders = streams.stream()
                .map(stream -> stream.decisions().stream()
                        .map(decision -> new StateRecords.Finder(stream, decision))
                        .toList())
                .toList();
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
        requireKeySize(PackedText.validate(reader), name);
        return offset;
    }

    private static void requireKeySize(int size, String name) {
        if (size < 1 || size > Limits.MAX_KEY_BYTES) {
            throw createInvalidInput(
                    "%s must have 1 to %s bytes, but has %s".formatted(name, Limits.MAX_KEY_BYTES, size));
        }
    }

    /** Like {@link #validateKey}, for a key that must belong to this partition. */
    int validateOwnKey(ByteReader reader, String name) {
        int offset = validateKey(reader, name);
        requireLocal(findPartition(reader.getArray(), offset, reader.getOffset()), name);
        return offset;
    }

    /** Like {@link #validateOwnKey}, for the value of {@code key}, which may be composite. */
    int validateOwnKey(ByteReader reader, KeyDefinition key) {
        int offset = reader.getOffset();
        for (int index = 0; index < key.fields().size(); index++) {
            FieldsValidator.requireHashIfSensitive(key.fields().get(index), reader);
            validateKey(reader, key.fields().get(index).name());
        }
        int routingEnd = key.isLocal() ? PackedText.findEnd(reader.getArray(), offset) : reader.getOffset();
        requireLocal(findPartition(reader.getArray(), offset, routingEnd), key.name());
        return offset;
    }

    StreamDefinition readStream(ByteReader reader) {
        return getStream(reader.readVarInt());
    }

    private StreamDefinition getStream(int streamId) {
        if (streamId >= streams.size()) {
            throw new VelocityException(ErrorCode.UNKNOWN_STREAM, "unknown stream id=%s".formatted(streamId));
        }
        return streams.get(streamId);
    }

    public PreparedWrite prepareAppend(ByteReader body) {
        return prepareAppend(body, false);
    }

    /** With {@code allowsMutable}, the event can give the first values of its mutable fields. */
    public PreparedWrite prepareAppend(ByteReader body, boolean allowsMutable) {
        StreamDefinition stream = getStream(append.read(body).getStreamId());
        byte[] array = body.getArray();
        FieldDefinition keyField = stream.getPrimaryKey().field();
        requireKeySize(append.getIdSize(), EVENT_ID);
        FieldsValidator.requireHashIfSensitive(keyField, partReader.wrap(array, append.getKeyOffset(), 1));
        requireKeySize(append.getKeySize(), keyField.name());
        requireLocal(findPartition(array, append.getKeyOffset(), append.getKeyEndOffset()), keyField.name());
        byte[] recordKey = RecordKeys.createEventKey(
                stream.id(), array, append.getIdOffset(), append.getKeyEndOffset() - append.getIdOffset());
        DecisionBody guard = append.hasDecision() ? validateGuard(array, stream, recordKey) : null;
        int fieldsOffset = body.getOffset();
        eventValidators.get(stream.id()).validateFields(body, allowsMutable);
        PreparedAppend event = new PreparedAppend(
                stream,
                recordKey,
                append.getTime(),
                Arrays.copyOfRange(array, fieldsOffset, body.getOffset()),
                append.excludesCurrent(),
                append.createFeatureRequest(array),
                components.progress().getHorizon());
        return guard == null
                ? event
                : new PreparedGuardedAppend(
                        event,
                        guard,
                        findStateRecords(guard, event.fields()),
                        null,
                        components.progress(),
                        availability);
    }

    public PreparedWrite prepareAppendWithOutcome(ByteReader body) {
        RecordedOutcome outcome = RecordedOutcome.read(body);
        String reason = outcome.reason();
        PreparedWrite write = prepareAppend(body, true);
        if (!(write instanceof PreparedGuardedAppend guarded)) {
            if (outcome.equals(RecordedOutcome.NONE)) {
                return write;
            }
            throw createInvalidInput("an append with a recorded outcome must name its decision");
        }
        DecisionDefinition decision =
                guarded.append().stream().decisions().get(guarded.body().decisionIndex());
        List<String> reasons = decision.listDeclineReasons();
        // A dropped decision is refused after deduplication, so that a stored outcome still replays.
        if (!reason.isEmpty() && !decision.isDropped() && !reasons.contains(reason)) {
            throw createInvalidInput(
                    "the recorded reason is not one of decision %s, which has %s".formatted(decision.name(), reasons));
        }
        if (outcome.decisionId() != null && !outcome.decisionId().equals(computeDecisionId(guarded.append()))) {
            throw createInvalidInput(
                    ("the event would not get decision_id=%s; give the id, key and time of the original request,"
                                    + " and no time if that had none")
                            .formatted(outcome.decisionId()));
        }
        return new PreparedGuardedAppend(
                guarded.append(), guarded.body(), guarded.states(), reason, components.progress(), availability);
    }

    private UUID computeDecisionId(PreparedAppend append) {
        byte[] key = append.recordKey();
        StreamDefinition stream = append.stream();
        ByteBuffer id = ByteBuffer.wrap(
                components.getSchema().hasNamedDecisionIds(stream.id())
                        ? DecisionBody.computeNamedAppendDecisionId(stream.name(), key, 0, key.length, append.time())
                        : DecisionBody.computeAppendDecisionId(key, 0, key.length, append.time()));
        return new UUID(id.getLong(), id.getLong());
    }

    /** Reads an event's id and primary key, and returns its record key. */
    byte[] readEventKey(ByteReader body, StreamDefinition stream) {
        int identityOffset = validateKey(body, EVENT_ID);
        FieldsValidator.requireHashIfSensitive(stream.getPrimaryKey().field(), body);
        validateOwnKey(body, stream.getPrimaryKey().field().name());
        return RecordKeys.createEventKey(
                stream.id(), body.getArray(), identityOffset, body.getOffset() - identityOffset);
    }

    public PreparedWrite prepareBinding(ByteReader reader) {
        DecisionBody body = readDecisionBody(reader);
        requireLocal(body.findBindingPartition(partitionCount), IDEMPOTENCY_KEY);
        return new PreparedBinding(
                streams.get(body.streamId()), body, body.findKeyPartition(partitionCount), availability);
    }

    public PreparedWrite prepareDecision(long checkedFenceCount, ByteReader reader) {
        DecisionBody body = readDecisionBody(reader);
        requireLocal(body.findKeyPartition(partitionCount), "key");
        return new PreparedDecision(
                streams.get(body.streamId()),
                body,
                findStateRecords(body, null),
                checkedFenceCount,
                components.progress(),
                availability);
    }

    public PreparedWrite prepareErasure(ByteReader body) {
        StreamDefinition stream = readStream(body);
        int keyOffset = validateOwnKey(body, stream.getPrimaryKey());
        body.requireEnd();
        return prepareErasure(Tombstone.create(stream.id(), body.getArray(), keyOffset, body.getOffset() - keyOffset));
    }

    /**
     * The tombstone follows the last delta of its key in the log, so that a purge removes them all. The key's own partition has
     * checked the stream, which this one may not have yet.
     */
    public PreparedWrite prepareTombstone(ByteReader body) {
        Tombstone tombstone = Tombstone.read(body);
        long deltaSequence = body.readCounter();
        body.requireEnd();
        if (tombstone.origin() != null) {
            throw createInvalidInput("only a restore creates a tombstone with an origin");
        }
        int source = tombstone.findPartition(partitionCount);
        if (components.inbox().getDeliveredSequence(source) < deltaSequence) {
            throw new VelocityException(
                    ErrorCode.OVERLOADED,
                    "partition=%s lacks deltas of partition=%s from before the erasure".formatted(partition, source));
        }
        return prepareErasure(tombstone);
    }

    private PreparedWrite prepareErasure(Tombstone tombstone) {
        Tombstones tombstones = components.erasures().getTombstones();
        int limit = tombstone.findPartition(partitionCount) == partition
                ? Limits.MAX_TOMBSTONE_COUNT
                : Limits.MAX_FORWARDED_TOMBSTONE_COUNT;
        if (tombstones.countStream(tombstone.streamId()) >= limit && !tombstones.contains(tombstone)) {
            throw new VelocityException(
                    ErrorCode.TOO_LARGE,
                    "partition=%s has reached its limit of %s erased keys in this stream".formatted(partition, limit));
        }
        return new PreparedErasure(tombstone);
    }

    private StateRecords findStateRecords(DecisionBody body, byte @Nullable [] fields) {
        return stateFinders.get(body.streamId()).get(body.decisionIndex()).findRecords(body, fields);
    }

    /** Advances past the fields of a local key that follow the primary key. */
    static void validateLocalFields(ByteReader reader, KeyDefinition key) {
        for (FieldDefinition field : key.fields().subList(1, key.fields().size())) {
            FieldsValidator.requireHashIfSensitive(field, reader);
            validateKey(reader, field.name());
        }
    }

    /** Both steps of a decision validate all of it, so an invalid request binds no idempotency key. */
    private DecisionBody readDecisionBody(ByteReader reader) {
        DecisionBody body = DecisionBody.decode(reader.readBytes(reader.getRemaining()));
        if (!isResumed(body)) {
            components.restoreGuard().requireAcceptance();
        }
        StreamDefinition stream = getStream(body.streamId());
        DecisionDefinition decision = getDecision(stream, body.decisionIndex());
        if (decision.target() == DecisionTarget.APPEND) {
            throw createInvalidInput(
                    "decision %s has target: append, so an append must name it".formatted(decision.name()));
        }
        validateKey(openPart(body, body.idempotencyKeyOffset()), IDEMPOTENCY_KEY);
        FieldsValidator.requireHashIfSensitive(stream.getPrimaryKey().field(), openPart(body, body.keyOffset()));
        validateKey(openPart(body, body.keyOffset()), "key");
        KeyDefinition key = stream.keys().get(decision.keyIndex());
        if (body.getLocalFieldCount() != key.fields().size() - 1) {
            throw createInvalidInput("decision %s needs a value of the key %s, which has %s fields"
                    .formatted(decision.name(), key.name(), key.fields().size()));
        }
        validateLocalFields(openPart(body, body.localFieldsOffset()), key);
        boolean hasEvent = body.hasEvent();
        if (hasEvent != (decision.target() == DecisionTarget.EVENT)) {
            throw createInvalidInput(
                    "event_id is %s by decision %s".formatted(hasEvent ? "not accepted" : "required", decision.name()));
        }
        if (hasEvent) {
            validateKey(openPart(body, body.eventIdOffset()), "event_id");
        }
        parameterValidators
                .get(stream.id())
                .get(body.decisionIndex())
                .validateFields(openPart(body, body.parametersOffset()));
        return body;
    }

    /** An unknown id can be of a schema version that the restore has lost. */
    private boolean isResumed(DecisionBody body) {
        return body.streamId() < streams.size()
                && body.decisionIndex()
                        < streams.get(body.streamId()).decisions().size()
                && components.archivedDecisions().isResumed(streams.get(body.streamId()), body.decisionIndex());
    }

    private ByteReader openPart(DecisionBody body, int offset) {
        return partReader.wrap(body.array(), offset, body.array().length - offset);
    }

    /** Checks the decision in {@link #append}, whose offsets are in {@code array}. */
    private DecisionBody validateGuard(byte[] array, StreamDefinition stream, byte[] eventKey) {
        int decisionIndex = append.getDecisionIndex();
        DecisionDefinition decision = getDecision(stream, decisionIndex);
        if (decision.target() != DecisionTarget.APPEND) {
            throw createInvalidInput(
                    "decision %s does not have target: append, so an append cannot name it".formatted(decision.name()));
        }
        components.restoreGuard().requireAcceptance();
        int offset = append.getParametersOffset();
        int length = append.getParametersLength();
        parameterValidators.get(stream.id()).get(decisionIndex).validateFields(partReader.wrap(array, offset, length));
        return DecisionBody.forAppend(eventKey, decisionIndex, array, offset, length);
    }

    private static DecisionDefinition getDecision(StreamDefinition stream, int decisionIndex) {
        if (decisionIndex >= stream.decisions().size()) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_DECISION,
                    "stream %s has no decision id=%s".formatted(stream.name(), decisionIndex));
        }
        return stream.decisions().get(decisionIndex);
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
