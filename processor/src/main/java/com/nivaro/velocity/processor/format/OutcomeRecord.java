package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;

/**
 * The value of an outcome's record and of its feed record: {@code u8} version, then the outcome as on the wire. Its body
 * has the parameters that were used. If the request left one to its default, the sized body as sent follows the version.
 */
public final class OutcomeRecord {
    private static final int VERSION = 2;
    private static final int VERSION_WITH_SENT_BODY = 3;

    /** The {@link Tombstone} of the primary key follows, and after release 0.4.0 the {@code text} idempotency key. Versions 4 to 6 are those of {@link FeedRecord}. */
    private static final int ERASED_VERSION = 7;

    private OutcomeRecord() {}

    /** Returns what remains of an outcome record after the erasure of its primary key. */
    public static byte[] encodeErasedValue(byte[] value) {
        DecisionBody body = getSentBody(value);
        ByteWriter erased = Tombstone.create(body.streamId(), body.array(), body.keyOffset(), body.keyLength())
                .write(new ByteWriter().writeByte(ERASED_VERSION));
        PackedText.write(erased, body.readIdempotencyKey());
        return erased.toByteArray();
    }

    /** Returns whether the value is one of {@link #encodeErasedValue}, which has only a stream, a tombstone and the idempotency key. */
    public static boolean isErased(byte[] value) {
        return value.length > 0 && value[0] == ERASED_VERSION;
    }

    public static Tombstone getTombstone(byte[] erasedValue) {
        return Tombstone.read(new ByteReader(erasedValue, 1, erasedValue.length - 1));
    }

    static DecisionBody getSentBody(byte[] value) {
        return DecisionBody.decode(readSentBody(value));
    }

    /** Returns the value for the decision of {@code body}, which was made at a position and a log time. */
    public static byte[] encodeValue(
            long epoch, long offset, long logTime, DecisionBody body, byte[] decisionId, CompactOutcome outcome) {
        ByteWriter value = new ByteWriter(192);
        if (outcome.usesDefaultParameters()) {
            value.writeByte(VERSION_WITH_SENT_BODY).writeSizedBytes(body.array());
        } else {
            value.writeByte(VERSION);
        }
        outcome.writeOutcome(epoch, offset, logTime, body, decisionId, value);
        return value.toByteArray();
    }

    /** Returns whether the outcome was decided for the request {@code body}, with either spelling of its key. */
    public static boolean hasBody(byte[] value, DecisionBody body) {
        return !isErased(value) && body.hasSameRequest(DecisionBody.decode(readSentBody(value)));
    }

    /** Returns the reason of a decline, which is empty for an approval. */
    public static String getReason(byte[] value) {
        return decodeOutcome(value).reason();
    }

    /** The partition of its position is 0. */
    public static EncodedOutcome decodeOutcome(byte[] value) {
        return EncodedOutcome.read(openValue(value), 0);
    }

    public static long getOffset(byte[] value) {
        return Position.read(openValue(value), 0).offset();
    }

    public static long getTime(byte[] value) {
        ByteReader reader = openValue(value);
        Position.read(reader, 0);
        return reader.readVarLong();
    }

    /**
     * Returns an upper bound of the event's time if {@code feedValue} is the outcome of a guarded append without its
     * event, as release 0.1.0 stored it. Returns {@link Long#MAX_VALUE} for any other feed record.
     */
    public static long computeMaxEventTime(byte[] feedValue) {
        boolean isGuardedAppend = feedValue.length > 0
                && feedValue[0] == VERSION
                && DecisionBody.decode(readSentBody(feedValue))
                        .readIdempotencyKey()
                        .isEmpty();
        return isGuardedAppend ? getTime(feedValue) + Limits.MAX_FUTURE_MILLIS : Long.MAX_VALUE;
    }

    public static int getStreamId(byte[] value) {
        return isErased(value) ? getTombstone(value).streamId() : new ByteReader(readSentBody(value)).readVarInt();
    }

    public static void writeOutcome(byte[] value, ByteWriter answer) {
        ByteReader reader = openValue(value);
        answer.writeBytes(value, reader.getOffset(), reader.getRemaining());
    }

    private static byte[] readSentBody(byte[] value) {
        if (value[0] == VERSION_WITH_SENT_BODY) {
            return new ByteReader(value, 1, value.length - 1).readSizedBytes();
        }
        ByteReader reader = openValue(value);
        Position.read(reader, 0);
        reader.readVarLong();
        return reader.readBytes(reader.readInt());
    }

    private static ByteReader openValue(byte[] value) {
        ByteReader reader = new ByteReader(value);
        if (value[0] != VERSION_WITH_SENT_BODY) {
            return FormatVersions.readVersion(reader, VERSION, "outcome record");
        }
        reader.readByte();
        reader.skipBytes(reader.readVarInt());
        return reader;
    }
}
