package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import org.jspecify.annotations.Nullable;

/**
 * The part of an outcome that does not follow from its request's identity and position. The record of a guarded event
 * stores only this, and its decision id is computed when a client asks for it.
 *
 * <p>It is a {@code u8} version, the {@code var} decision, {@code u8} flags, the {@code string} reason, and four sized
 * {@code fields}: the parameters as sent, those that were used if the flag says that they differ, and the event's mutable
 * values and the key's state after the decision.
 */
public record CompactOutcome(byte[] array, int decisionIndex, int flags, int reasonOffset) {
    private static final int VERSION = 5;
    private static final int FLAG_DEFAULT_PARAMETERS = 1;
    private static final int FLAG_NAMED_ID = 2;

    /** Returns whether the outcome at {@code offset} is compact, and not an {@link OutcomeRecord}. */
    static boolean isCompact(byte[] array, int offset) {
        return offset < array.length && array[offset] == VERSION;
    }

    public static CompactOutcome decode(byte[] array, int offset) {
        ByteReader reader = FormatVersions.readVersion(
                new ByteReader(array, offset, array.length - offset), VERSION, "compact outcome");
        return new CompactOutcome(array, reader.readVarInt(), reader.readByte(), reader.getOffset());
    }

    /**
     * Writes the outcome of {@code body}.
     *
     * @param parameters those of {@code body} with their defaults, or null to record them only as sent
     * @param event null for a decision without an event
     * @param hasNamedId whether the decision id of a guarded append follows from its stream's name
     */
    public static void write(
            DecisionBody body,
            String reason,
            @Nullable FieldValues parameters,
            @Nullable FieldValues event,
            FieldValues state,
            boolean hasNamedId,
            ByteWriter writer) {
        boolean hasDefaults = parameters != null && parameters.usesDefault();
        writer.writeByte(VERSION)
                .writeVarLong(body.decisionIndex())
                .writeByte((hasDefaults ? FLAG_DEFAULT_PARAMETERS : 0) | (hasNamedId ? FLAG_NAMED_ID : 0));
        int sentLength = body.array().length - body.parametersOffset();
        (reason.isEmpty() ? writer.writeByte(0) : writer.writeString(reason))
                .writeVarLong(sentLength)
                .writeBytes(body.array(), body.parametersOffset(), sentLength);
        int prefixOffset = SizePrefix.beginContent(writer);
        if (parameters != null && hasDefaults) {
            parameters.writeFields(writer);
        }
        SizePrefix.endContent(writer, prefixOffset);
        writeMutableFields(event, writer);
        writeMutableFields(state, writer);
    }

    /** Returns the decision id of the guarded append whose record key is from {@code start} to {@code end}. */
    public byte[] computeAppendDecisionId(String streamName, byte[] keyArray, int start, int end, long sentTime) {
        return (flags & FLAG_NAMED_ID) == 0
                ? DecisionBody.computeAppendDecisionId(keyArray, start, end, sentTime)
                : DecisionBody.computeNamedAppendDecisionId(streamName, keyArray, start, end, sentTime);
    }

    boolean isApproved() {
        return openReason().readVarInt() == 0;
    }

    boolean usesDefaultParameters() {
        return (flags & FLAG_DEFAULT_PARAMETERS) != 0;
    }

    /** Returns the request, given the record key of the guarded event. */
    DecisionBody createBody(byte[] eventKey) {
        ByteReader reader = openReason();
        reader.skipBytes(reader.readVarInt());
        return DecisionBody.forAppend(eventKey, decisionIndex, reader.readSizedBytes());
    }

    /** Writes the outcome of {@code body} as on the wire. */
    public void writeOutcome(
            long epoch, long offset, long logTime, DecisionBody body, byte[] decisionIdBytes, ByteWriter writer) {
        ByteReader reader = openReason();
        int reasonLength = reader.readVarInt();
        int reasonTextOffset = reader.skipBytes(reasonLength);
        int prefixOffset = EncodedOutcome.beginOutcome(writer, epoch, offset, logTime);
        writer.writeBytes(body.array(), 0, usesDefaultParameters() ? body.parametersOffset() : body.array().length);
        reader.skipBytes(reader.readVarInt());
        copySizedBytes(reader, writer);
        EncodedOutcome.writeVerdict(writer, prefixOffset, array, reasonTextOffset, reasonLength, decisionIdBytes);
        for (int index = 0; index < 2; index++) {
            int length = reader.readVarInt();
            EncodedOutcome.writeFields(writer, array, reader.skipBytes(length), length);
        }
    }

    private ByteReader openReason() {
        return new ByteReader(array, reasonOffset, array.length - reasonOffset);
    }

    private static void copySizedBytes(ByteReader reader, ByteWriter writer) {
        int length = reader.readVarInt();
        writer.writeBytes(reader.getArray(), reader.skipBytes(length), length);
    }

    private static void writeMutableFields(@Nullable FieldValues values, ByteWriter writer) {
        int prefixOffset = SizePrefix.beginContent(writer);
        if (values != null) {
            values.writeMutableFields(writer);
        }
        SizePrefix.endContent(writer, prefixOffset);
    }
}
