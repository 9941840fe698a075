package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.VarWords;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The value of an event's record: {@code u8} flags, {@code var} time, the {@code position} of its append, the {@code
 * signed} difference from the time to the log time of the append, the {@code var} conflict time, the mutable {@code fields} that a decision has set, the outcome of the decision that guarded
 * its append (a {@link CompactOutcome}, or an {@link OutcomeRecord} from 0.1.0), and last the {@code fields} as sent. The log time, the conflict time, the mutable fields and the outcome are present if
 * flagged; the last two each have a {@code var} length.
 *
 * <p>A <em>marker</em> holds the identity of an event that a decision with {@code if_missing: reject_event} did not find. It is a
 * rejected event without an outcome, whose only field is the number of that decision.
 *
 * @param logTime {@link #NO_LOG_TIME} for an event that release 0.1.0 stored
 * @param conflictTime the highest time of this event and of the requests that were refused as conflicts with it. The
 *     record is kept until that time has expired, so such a request can never take effect.
 */
public record EventRecord(
        byte[] array,
        int flags,
        long time,
        long epoch,
        long offset,
        long logTime,
        long conflictTime,
        int mutableFieldsOffset,
        int mutableFieldsLength,
        int outcomeOffset,
        int fieldsOffset) {
    public static final long NO_LOG_TIME = -1;

    private static final int FLAG_EXPLICIT_TIME = 1;
    private static final int FLAG_MUTABLE_FIELDS = 2;
    private static final int FLAG_OUTCOME = 4;
    static final int FLAG_REJECTED = 8;
    private static final int FLAG_CONFLICT_TIME = 16;
    private static final int FLAG_LOG_TIME = 32;
    private static final int KNOWN_FLAGS = FLAG_EXPLICIT_TIME
            | FLAG_MUTABLE_FIELDS
            | FLAG_OUTCOME
            | FLAG_REJECTED
            | FLAG_CONFLICT_TIME
            | FLAG_LOG_TIME;

    public static EventRecord decode(byte[] value) {
        ByteReader reader = new ByteReader(value);
        int flags = reader.readByte();
        if ((flags & ~KNOWN_FLAGS) != 0) {
            throw new IllegalStateException("event record has flags=%s from a newer version".formatted(flags));
        }
        long time = reader.readVarLong();
        long epoch = reader.readVarLong();
        long offset = reader.readVarLong();
        long logTime = (flags & FLAG_LOG_TIME) != 0 ? time + reader.readSignedVarLong() : NO_LOG_TIME;
        long conflictTime = (flags & FLAG_CONFLICT_TIME) != 0 ? reader.readVarLong() : time;
        int mutableFieldsLength = (flags & FLAG_MUTABLE_FIELDS) != 0 ? reader.readVarInt() : 0;
        int mutableFieldsOffset = reader.skipBytes(mutableFieldsLength);
        int outcomeOffset = reader.skipBytes((flags & FLAG_OUTCOME) != 0 ? reader.readVarInt() : 0);
        return new EventRecord(
                value,
                flags,
                time,
                epoch,
                offset,
                logTime,
                conflictTime,
                mutableFieldsOffset,
                mutableFieldsLength,
                outcomeOffset,
                reader.getOffset());
    }

    /** Returns the log offset in the value that starts at {@code valueOffset}. It allocates nothing. */
    public static long readOffset(byte[] array, int valueOffset, ByteReader reader) {
        reader.wrap(array, valueOffset + 1, array.length - valueOffset - 1).readVarLong();
        reader.readVarLong();
        return reader.readVarLong();
    }

    /** Decodes a stored value. An expired record is absent, whether or not this replica has deleted it yet. */
    public static @Nullable EventRecord findRetained(byte @Nullable [] value, long expiredTime) {
        EventRecord event = value == null ? null : decode(value);
        return event == null || (event.isMarker() ? event.conflictTime : event.time) <= expiredTime ? null : event;
    }

    /** Writes the part of the record of a plain append that precedes its fields. */
    public static void writeHeader(AppendCommand append, long epoch, long offset, long logTime, ByteWriter value) {
        writeHeader(getNewFlags(append), append.getTime(), epoch, offset, logTime, value);
    }

    /** Like {@link #writeHeader}, for a guarded append. {@code mutableFields} is null if the decision has set none. */
    public static void writeGuardedHeader(
            AppendCommand append,
            long epoch,
            long offset,
            long logTime,
            byte @Nullable [] mutableFields,
            ByteWriter outcome,
            boolean isRejected,
            ByteWriter value) {
        int flags = getNewFlags(append)
                | FLAG_OUTCOME
                | (mutableFields == null ? 0 : FLAG_MUTABLE_FIELDS)
                | (isRejected ? FLAG_REJECTED : 0);
        writeHeader(flags, append.getTime(), epoch, offset, logTime, value);
        if (mutableFields != null) {
            value.writeSizedBytes(mutableFields);
        }
        value.writeVarLong(outcome.getSize()).writeBytes(outcome.getArray(), 0, outcome.getSize());
    }

    /** Returns a marker that expires like an event of {@code time}. */
    public static byte[] encodeMarker(long time, long epoch, long offset, long logTime, int decisionIndex) {
        ByteWriter value = new ByteWriter();
        writeHeader(FLAG_LOG_TIME | FLAG_REJECTED, time, epoch, offset, logTime, value);
        return value.writeVarLong(0).writeSignedVarLong(decisionIndex).toByteArray();
    }

    public boolean isMarker() {
        return (flags & (FLAG_REJECTED | FLAG_OUTCOME)) == FLAG_REJECTED;
    }

    /** Returns the message with which this marker refuses an append to {@code stream}. */
    public String describeRejection(StreamDefinition stream) {
        int decisionIndex =
                (int) new ByteReader(array, fieldsOffset + 1, array.length - fieldsOffset - 1).readSignedVarLong();
        return "decision %s arrived before this event and has rejected it; do not send it again, also not with a new id"
                .formatted(stream.decisions().get(decisionIndex).name());
    }

    public boolean hasExplicitTime() {
        return (flags & FLAG_EXPLICIT_TIME) != 0;
    }

    /** Returns whether it is a marker or only deduplicates its declined append, and so counts in no aggregate. */
    public boolean isRejected() {
        return (flags & FLAG_REJECTED) != 0;
    }

    /** Returns the outcome of the decision that guarded the append, or true if there was none. */
    public boolean isApproved() {
        if ((flags & FLAG_OUTCOME) == 0) {
            return true;
        }
        return CompactOutcome.isCompact(array, outcomeOffset)
                ? CompactOutcome.decode(array, outcomeOffset).isApproved()
                : OutcomeRecord.getReason(Arrays.copyOfRange(array, outcomeOffset, fieldsOffset))
                        .isEmpty();
    }

    public boolean hasFields(byte[] fields) {
        return Arrays.equals(array, fieldsOffset, array.length, fields, 0, fields.length);
    }

    /** Returns the time of the request, or {@link AppendCommand#NO_TIME}. */
    public long getSentTime() {
        return hasExplicitTime() ? time : AppendCommand.NO_TIME;
    }

    /** Returns the {@link OutcomeRecord} of the decision that guarded the append, or null if there was none. */
    public byte @Nullable [] findOutcome(String streamName, byte[] recordKey) {
        if ((flags & FLAG_OUTCOME) == 0) {
            return null;
        }
        if (!CompactOutcome.isCompact(array, outcomeOffset)) {
            return Arrays.copyOfRange(array, outcomeOffset, fieldsOffset);
        }
        CompactOutcome outcome = CompactOutcome.decode(array, outcomeOffset);
        byte[] decisionId = outcome.computeAppendDecisionId(streamName, recordKey, 0, recordKey.length, getSentTime());
        return OutcomeRecord.encodeValue(epoch, offset, logTime, outcome.createBody(recordKey), decisionId, outcome);
    }

    /** Loads the defaults, the fields as sent and the mutable values into {@code values}, and returns it. */
    public FieldValues loadFields(FieldValues values) {
        values.loadFields(array, fieldsOffset, array.length - fieldsOffset);
        values.overlayFields(array, mutableFieldsOffset, mutableFieldsLength);
        return values;
    }

    public EventRecord withMutableFields(byte[] mutableFields) {
        return decode(encodeValue(flags | FLAG_MUTABLE_FIELDS, conflictTime, mutableFields));
    }

    public byte[] encodeWithConflictTime(long newConflictTime) {
        return encodeValue(flags | FLAG_CONFLICT_TIME, newConflictTime, copyMutableFields());
    }

    private byte[] copyMutableFields() {
        return Arrays.copyOfRange(array, mutableFieldsOffset, mutableFieldsOffset + mutableFieldsLength);
    }

    private byte[] encodeValue(int newFlags, long newConflictTime, byte[] mutableFields) {
        ByteWriter value = new ByteWriter(array.length + mutableFields.length + 2 * Long.BYTES);
        writeHeader(newFlags, time, epoch, offset, logTime, value);
        if ((newFlags & FLAG_CONFLICT_TIME) != 0) {
            value.writeVarLong(newConflictTime);
        }
        if ((newFlags & FLAG_MUTABLE_FIELDS) != 0) {
            value.writeSizedBytes(mutableFields);
        }
        if ((newFlags & FLAG_OUTCOME) != 0) {
            value.writeVarLong(fieldsOffset - outcomeOffset)
                    .writeBytes(array, outcomeOffset, fieldsOffset - outcomeOffset);
        }
        return value.writeBytes(array, fieldsOffset, array.length - fieldsOffset)
                .toByteArray();
    }

    private static void writeHeader(int flags, long time, long epoch, long offset, long logTime, ByteWriter value) {
        int start = value.reserveBytes(1 + 4 * VarWords.MAX_BYTES);
        byte[] array = value.getArray();
        array[start] = (byte) flags;
        int end = VarWords.putVarLong(array, start + 1, time);
        end = VarWords.putVarLong(array, end, epoch);
        end = VarWords.putVarLong(array, end, offset);
        value.truncate((flags & FLAG_LOG_TIME) == 0 ? end : VarWords.putSignedVarLong(array, end, logTime - time));
    }

    private static int getNewFlags(AppendCommand append) {
        return FLAG_LOG_TIME | (append.hasExplicitTime() ? FLAG_EXPLICIT_TIME : 0);
    }
}
