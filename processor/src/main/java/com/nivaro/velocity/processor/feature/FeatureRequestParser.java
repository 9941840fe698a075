package com.nivaro.velocity.processor.feature;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendBody;
import java.util.Arrays;
import java.util.Objects;

/**
 * Finds the feature set and the secondary keys in the body of an append, for one version of the schema. It runs on the replica
 * that receives the request, before the owner has validated that.
 */
public final class FeatureRequestParser {
    private final Schema schema;
    private final FeatureSet[][] setsByStream;
    private final AppendBody append = new AppendBody();
    private final ByteReader reader = new ByteReader();
    private final ByteReader text = new ByteReader();

    // By field id: the range in array of each text that the event has sent. The length of any other field is 0.
    private final int[] textOffsets;
    private final int[] textLengths;

    private byte[] array = {};

    public FeatureRequestParser(Schema schema) {
        this.schema = schema;
        setsByStream = schema.getStreams().stream()
                .map(stream -> stream.featureSets().stream()
                        .map(definition -> new FeatureSet(stream, definition))
                        .toArray(FeatureSet[]::new))
                .toArray(FeatureSet[][]::new);
        int maxFieldCount = schema.getStreams().stream()
                .mapToInt(stream -> stream.fields().size())
                .max()
                .orElse(0);
        textOffsets = new int[maxFieldCount];
        textLengths = new int[maxFieldCount];
    }

    /**
     * Loads an {@link AppendBody} that has a {@link FeatureRequest}, and returns its set. The array must not change while the
     * methods below are used. An unknown set gets a substitute: the owner refuses a new event, but a retry must succeed.
     *
     * @throws VelocityException if the schema lacks the stream, or the set is pending
     * @throws MalformedDataException if the body violates the encoding
     */
    public FeatureSet loadRequest(byte[] source, int offset, int length) {
        array = source;
        append.read(reader.wrap(source, offset, length));
        FeatureSet set = findSet();
        Arrays.fill(textLengths, 0);
        while (reader.hasRemaining()) {
            int header = reader.readVarInt();
            int start = reader.getOffset();
            if ((header & 1) == 0) {
                reader.readSignedVarLong();
            } else {
                PackedText.skip(reader);
                setText(header >>> 1, start, reader.getOffset());
            }
        }
        setText(
                schema.getStreams()
                        .get(set.getStreamId())
                        .getPrimaryKey()
                        .field()
                        .id(),
                append.getKeyOffset(),
                append.getKeyEndOffset());
        return set;
    }

    public AppendBody getAppend() {
        return append;
    }

    /**
     * Writes the loaded event's value of {@code key}. Returns false, with part of it written, if it has none.
     *
     * @throws MalformedDataException if a text violates the encoding
     */
    public boolean tryWriteKey(KeyDefinition key, ByteWriter value) {
        for (int index = 0; index < key.fields().size(); index++) {
            FieldDefinition field = key.fields().get(index);
            byte[] defaultText = field.defaultText();
            if (textLengths[field.id()] > 0) {
                text.wrap(array, textOffsets[field.id()], textLengths[field.id()]);
            } else if (defaultText != null) {
                text.wrap(defaultText);
            } else {
                return false;
            }
            value.writeBytes(text.getArray(), text.getOffset(), text.getRemaining());
            int byteCount = PackedText.validate(text);
            if (byteCount < 1 || byteCount > Limits.MAX_KEY_BYTES) {
                return false;
            }
        }
        return true;
    }

    /** The owner can already have a version of the schema with more fields. */
    private void setText(int fieldId, int start, int end) {
        if (fieldId < textLengths.length) {
            textOffsets[fieldId] = start;
            textLengths[fieldId] = end - start;
        }
    }

    private FeatureSet findSet() {
        int streamId = append.getStreamId();
        if (streamId >= setsByStream.length) {
            throw new VelocityException(ErrorCode.UNKNOWN_STREAM, "unknown stream id=%s".formatted(streamId));
        }
        for (FeatureSet set : setsByStream[streamId]) {
            if (append.namesFeatureSet(array, set.name)) {
                return set;
            }
        }
        // A pending version may already serve elsewhere, so the refusal of its new set must not be final.
        String setName =
                Objects.requireNonNull(append.createFeatureRequest(array)).setName();
        if (schema.getDeclaredStreams().get(streamId).findFeatureSet(setName) != null) {
            throw new VelocityException(
                    ErrorCode.AGGREGATE_INCOMPLETE,
                    "feature set %s is new in schema version=%s, which is pending until its aggregates are complete"
                            .formatted(setName, schema.getVersion()));
        }
        return FeatureSet.createSubstitute(schema.getStreams().get(streamId));
    }
}
