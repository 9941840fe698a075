package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The body of an {@code APPEND}: its encoder, and a reusable view of one body that allocates nothing. The view checks the
 * encoding, and leaves the checks against the schema to its user. Not thread-safe.
 */
public final class AppendBody {
    public static final long NO_TIME = -1;

    private int streamId;
    private int flags;
    private int featureSetOffset;
    private int featureSetLength;
    private int featureTimeoutMillis;
    private int idOffset;
    private int idSize;
    private int keyOffset;
    private int keySize;
    private int keyEndOffset;
    private long time;
    private int decisionIndex;
    private int parametersOffset;
    private int parametersLength;

    /**
     * Starts a body. The caller continues with the {@code text} id, the {@code text} primary key, {@link #writeTime},
     * {@link #writeDecision} if {@code hasDecision}, and the {@code fields}.
     */
    public static ByteWriter beginBody(
            ByteWriter body, int streamId, long time, boolean excludesCurrent, boolean hasDecision) {
        return beginBody(body, streamId, time, excludesCurrent, hasDecision, null);
    }

    /** Starts a body whose answer begins with a {@link FeatureAnswer}, unless {@code features} is null. */
    public static ByteWriter beginBody(
            ByteWriter body,
            int streamId,
            long time,
            boolean excludesCurrent,
            boolean hasDecision,
            @Nullable FeatureRequest features) {
        body.writeVarLong(streamId)
                .writeByte((time == NO_TIME ? 0 : RequestFlags.HAS_TIME)
                        | (excludesCurrent ? RequestFlags.EXCLUDE_CURRENT : 0)
                        | (hasDecision ? RequestFlags.HAS_DECISION : 0)
                        | (features == null ? 0 : RequestFlags.HAS_FEATURES));
        return features == null ? body : body.writeString(features.setName()).writeVarLong(features.timeoutMillis());
    }

    public static ByteWriter writeTime(ByteWriter body, long time) {
        return time == NO_TIME ? body : body.writeVarLong(time);
    }

    public static ByteWriter writeDecision(ByteWriter body, int decisionIndex, ByteWriter parameters) {
        return body.writeVarLong(decisionIndex)
                .writeVarLong(parameters.getSize())
                .writeBytes(parameters.getArray(), 0, parameters.getSize());
    }

    /**
     * Advances {@code body} to the event's {@code fields}, and returns this view. Its offsets are in the array of {@code body}.
     *
     * @throws VelocityException for an unknown flag or a negative time
     */
    public AppendBody read(ByteReader body) {
        streamId = body.readVarInt();
        flags = RequestFlags.readFlags(body, RequestFlags.ALL_APPEND_FLAGS);
        if (hasFeatures()) {
            readFeatureRequest(body);
        }
        idOffset = body.getOffset();
        idSize = PackedText.validate(body);
        keyOffset = body.getOffset();
        keySize = PackedText.validate(body);
        keyEndOffset = body.getOffset();
        time = NO_TIME;
        if ((flags & RequestFlags.HAS_TIME) != 0) {
            time = body.readVarLong();
            if (time < 0) {
                throw new VelocityException(ErrorCode.INVALID_INPUT, "time must be at least 0");
            }
        }
        if (hasDecision()) {
            decisionIndex = body.readVarInt();
            parametersLength = body.readVarInt();
            parametersOffset = body.skipBytes(parametersLength);
        }
        return this;
    }

    /** Returns a reader at the append in the body of a request, or null if {@code type} has none. {@code body} is not advanced. */
    public static @Nullable ByteReader findBody(FrameType type, ByteReader body) {
        if (type != FrameType.APPEND_WITH_OUTCOME) {
            return type == FrameType.APPEND ? body : null;
        }
        ByteReader append = new ByteReader(body.getArray(), body.getOffset(), body.getRemaining());
        RecordedOutcome.read(append);
        return append;
    }

    /** Returns whether {@code body}, which is not advanced, has one of the {@link RequestFlags}. A truncated one has none. */
    public static boolean hasFlag(ByteReader body, int flag) {
        byte[] array = body.getArray();
        int end = body.getOffset() + body.getRemaining();
        int offset = body.getOffset();
        while (offset < end && array[offset] < 0) {
            offset++;
        }
        return offset + 1 < end && (array[offset + 1] & flag) != 0;
    }

    public int getStreamId() {
        return streamId;
    }

    public boolean excludesCurrent() {
        return (flags & RequestFlags.EXCLUDE_CURRENT) != 0;
    }

    /** Returns whether the body has a {@link FeatureRequest}. Otherwise its members are undefined. */
    public boolean hasFeatures() {
        return (flags & RequestFlags.HAS_FEATURES) != 0;
    }

    /** Returns whether {@code name}, in UTF-8, is that of the feature set. {@code array} has the body. */
    public boolean namesFeatureSet(byte[] array, byte[] name) {
        return Arrays.equals(array, featureSetOffset, featureSetOffset + featureSetLength, name, 0, name.length);
    }

    public int getFeatureTimeoutMillis() {
        return featureTimeoutMillis;
    }

    /**
     * Returns null unless {@link #hasFeatures}. {@code array} has the body. A declared name is ASCII, so any other byte
     * becomes a question mark, and the name keeps its size when it is encoded again.
     */
    public @Nullable FeatureRequest createFeatureRequest(byte[] array) {
        return hasFeatures()
                ? new FeatureRequest(
                        new String(array, featureSetOffset, featureSetLength, StandardCharsets.US_ASCII)
                                .replace('\uFFFD', '?'),
                        featureTimeoutMillis)
                : null;
    }

    public int getIdOffset() {
        return idOffset;
    }

    /** Returns the size of the id in UTF-8. */
    public int getIdSize() {
        return idSize;
    }

    /** Returns the offset of the primary key, at which the id ends. */
    public int getKeyOffset() {
        return keyOffset;
    }

    /** Returns the size of the primary key in UTF-8. */
    public int getKeySize() {
        return keySize;
    }

    public int getKeyEndOffset() {
        return keyEndOffset;
    }

    /** Returns the event's time, or {@link #NO_TIME}. */
    public long getTime() {
        return time;
    }

    /** Returns whether the body has a decision. Otherwise its index and its parameters are undefined. */
    public boolean hasDecision() {
        return (flags & RequestFlags.HAS_DECISION) != 0;
    }

    public int getDecisionIndex() {
        return decisionIndex;
    }

    public int getParametersOffset() {
        return parametersOffset;
    }

    public int getParametersLength() {
        return parametersLength;
    }

    private void readFeatureRequest(ByteReader body) {
        featureSetLength = body.readVarInt();
        featureSetOffset = body.skipBytes(featureSetLength);
        featureTimeoutMillis = body.readVarInt();
        if (featureSetLength > FeatureRequest.MAX_NAME_BYTES
                || featureTimeoutMillis > FeatureRequest.MAX_TIMEOUT_MILLIS) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "the name of a feature set must have at most %s bytes, and features_timeout_ms must be at most %s"
                            .formatted(FeatureRequest.MAX_NAME_BYTES, FeatureRequest.MAX_TIMEOUT_MILLIS));
        }
    }
}
