package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * A request whose sensitive values are not hashed yet, so that its sender cannot know the partition. It has the body of
 * an ordinary request, and one of the two numbers below instead of a partition. No error message quotes a value.
 */
public final class UnroutedRequest {
    /** Any replica may answer. */
    public static final int ANY_REPLICA = ClusterLayout.METADATA_PARTITION + 1;

    /** The receiving node's own replica must answer the read. */
    public static final int LOCAL_REPLICA = ClusterLayout.METADATA_PARTITION + 2;

    /** The node executes nothing, and answers with the request's partition. A node of release 0.3.0 refuses it. */
    public static final int PARTITION_LOOKUP = ClusterLayout.METADATA_PARTITION + 3;

    private final ByteWriter body;
    private final ValueReplacer replacer;
    private final SchemaDescriptor.Stream stream;
    private int keyStartOffset;
    private int keyEndOffset;
    private boolean readsSecondaryKey;

    /** Gives the replacement of a sensitive value that is not a hash. */
    public interface ValueReplacer {
        String replaceValue(SchemaDescriptor.Stream stream, String value);
    }

    /**
     * Copies the body in {@code input}, and replaces each sensitive value that does not have the form of a hash.
     *
     * @throws VelocityException for an unknown flag or a negative time
     * @throws MalformedDataException if the body names anything that {@code schema} lacks, which might be sensitive
     */
    public UnroutedRequest(FrameType type, ByteReader input, SchemaDescriptor schema, ValueReplacer replacer) {
        if (type.getTarget() != FrameType.Target.KEY) {
            throw new MalformedDataException("a request of type %s needs a partition".formatted(type));
        }
        body = new ByteWriter(input.getRemaining() + 32);
        if (type.getKind() == FrameType.Kind.READ) {
            copyReadBounds(input);
        } else if (type == FrameType.APPEND_WITH_OUTCOME) {
            RecordedOutcome.read(input).write(body);
        }
        this.replacer = replacer;
        int streamId = new ByteReader(input.getArray(), input.getOffset(), input.getRemaining()).readVarInt();
        stream = getElement(schema.streams(), streamId, "stream");
        if (type.getKind() == FrameType.Kind.READ || type == FrameType.ERASE) {
            body.writeVarLong(input.readVarInt());
        }
        switch (type) {
            case APPEND, APPEND_WITH_OUTCOME -> copyAppend(input);
            case BIND, DECIDE -> copyDecision(input, type == FrameType.BIND);
            case READ_AGGREGATES -> {
                SchemaDescriptor.Key key = copyId(input, stream.keys(), "key");
                readsSecondaryKey = !key.isLocal()
                        && !key.name().equals(stream.keys().get(0).name());
                body.writeByte(input.readByte());
                copyKey(input, key);
            }
            case ERASE, CHECK_ERASURE -> copyKey(input, stream.keys().get(0));
            case READ_EVENT -> {
                copyText(input, body, false);
                copyKey(input, stream.keys().get(0));
            }
            case LIST_EVENTS, READ_ERASED_KEY -> {
                copyKey(input, stream.keys().get(0));
                body.writeBytes(input.readBytes(input.getRemaining()));
            }
            case READ_STATE -> {
                copyKey(input, stream.keys().get(0));
                if (input.hasRemaining()) {
                    copyLocalFields(input, copyId(input, stream.keys(), "key"));
                }
            }
            default -> throw new IllegalStateException("no rule hashes the values of type=" + type);
        }
        input.requireEnd();
    }

    public ByteWriter getBody() {
        return body;
    }

    public boolean readsSecondaryKey() {
        return readsSecondaryKey;
    }

    public int findPartition(int partitionCount) {
        return ClusterLayout.findPartition(
                body.getArray(), keyStartOffset, keyEndOffset - keyStartOffset, partitionCount);
    }

    /** Writes the primary key of a {@code READ_EVENT} as one more element of an answer's {@code fields}. */
    public void writePrimaryKeyField(ByteWriter answer) {
        answer.writeVarLong(2L * stream.keys().get(0).fieldId() + 1)
                .writeBytes(body.getArray(), keyStartOffset, keyEndOffset - keyStartOffset);
    }

    private void copyReadBounds(ByteReader input) {
        int startOffset = input.getOffset();
        ReadBounds.skip(input);
        body.writeBytes(input.getArray(), startOffset, input.getOffset() - startOffset);
    }

    private void copyAppend(ByteReader input) {
        AppendBody append = new AppendBody().read(input);
        byte[] array = input.getArray();
        AppendBody.beginBody(
                        body,
                        append.getStreamId(),
                        append.getTime(),
                        append.excludesCurrent(),
                        append.hasDecision(),
                        append.createFeatureRequest(array))
                .writeBytes(array, append.getIdOffset(), append.getKeyOffset() - append.getIdOffset());
        copyKey(
                new ByteReader(array, append.getKeyOffset(), append.getKeyEndOffset() - append.getKeyOffset()),
                stream.keys().get(0));
        AppendBody.writeTime(body, append.getTime());
        if (append.hasDecision()) {
            SchemaDescriptor.Decision decision = getElement(stream.decisions(), append.getDecisionIndex(), "decision");
            ByteWriter parameters = new ByteWriter();
            copyFields(
                    new ByteReader(array, append.getParametersOffset(), append.getParametersLength()),
                    parameters,
                    decision.parameters());
            AppendBody.writeDecision(body, append.getDecisionIndex(), parameters);
        }
        copyFields(input, body, stream.fields());
    }

    private void copyDecision(ByteReader input, boolean routesByIdempotencyKey) {
        DecisionRequestBody request = new DecisionRequestBody(input.readBytes(input.getRemaining()));
        SchemaDescriptor.Decision decision = getElement(stream.decisions(), request.decisionIndex(), "decision");
        DecisionRequestBody.beginBody(body, request.streamId(), request.decisionIndex());
        int idempotencyKeyOffset = body.getSize();
        copyText(request.openAt(request.idempotencyKeyOffset()), body, false);
        copyKey(request.openAt(request.keyOffset()), stream.keys().get(0));
        if (routesByIdempotencyKey) {
            keyEndOffset = keyStartOffset;
            keyStartOffset = idempotencyKeyOffset;
        }
        if (request.getLocalFieldCount() == 0) {
            DecisionRequestBody.beginEventId(body, request.hasEvent());
        } else {
            SchemaDescriptor.Key key = stream.keys().get(decision.keyIndex());
            if (request.getLocalFieldCount() != key.fieldIds().size() - 1) {
                throw new MalformedDataException(
                        "the value of key %s has another number of fields".formatted(key.name()));
            }
            DecisionRequestBody.beginLocalFields(body, request.getLocalFieldCount());
            copyLocalFields(request.openAt(request.localFieldsOffset()), key);
        }
        if (request.hasEvent()) {
            copyText(request.openAt(request.eventIdOffset()), body, false);
        }
        copyFields(request.openAt(request.parametersOffset()), body, decision.parameters());
    }

    private void copyKey(ByteReader input, SchemaDescriptor.Key key) {
        keyStartOffset = body.getSize();
        for (int fieldId : key.fieldIds()) {
            copyText(input, body, stream.fields().get(fieldId).sensitive());
        }
        keyEndOffset = key.isLocal() ? PackedText.findEnd(body.getArray(), keyStartOffset) : body.getSize();
    }

    private void copyLocalFields(ByteReader input, SchemaDescriptor.Key key) {
        for (int fieldId : key.fieldIds().subList(1, key.fieldIds().size())) {
            copyText(input, body, stream.fields().get(fieldId).sensitive());
        }
    }

    private void copyFields(ByteReader input, ByteWriter output, List<SchemaDescriptor.Field> fields) {
        while (input.hasRemaining()) {
            int header = input.readVarInt();
            SchemaDescriptor.Field field = getElement(fields, header / 2, "field");
            output.writeVarLong(header);
            if (header % 2 == 1) {
                copyText(input, output, field.sensitive());
            } else {
                output.writeSignedVarLong(input.readSignedVarLong());
            }
        }
    }

    private void copyText(ByteReader input, ByteWriter output, boolean isSensitive) {
        boolean isReplaced = isSensitive && !PackedText.isUuidNext(input);
        int startOffset = input.getOffset();
        PackedText.validate(input);
        int length = input.getOffset() - startOffset;
        if (isReplaced) {
            String value = PackedText.read(new ByteReader(input.getArray(), startOffset, length));
            PackedText.write(output, replacer.replaceValue(stream, value));
        } else {
            output.writeBytes(input.getArray(), startOffset, length);
        }
    }

    private <T> T copyId(ByteReader input, List<T> elements, String description) {
        int id = input.readVarInt();
        body.writeVarLong(id);
        return getElement(elements, id, description);
    }

    private static <T> T getElement(List<T> elements, int id, String description) {
        if (id >= elements.size()) {
            throw new MalformedDataException("unknown %s id=%s".formatted(description, id));
        }
        return elements.get(id);
    }
}
