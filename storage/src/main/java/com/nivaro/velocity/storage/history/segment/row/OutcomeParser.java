package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.dictionary.TextHeader;
import java.util.Arrays;

/**
 * Splits an outcome into columns, and leaves out what repeats its record or can be computed. Throws {@link
 * MalformedDataException} for an outcome that {@link OutcomeDecoder} would not reproduce. Not thread-safe.
 */
final class OutcomeParser {
    private final ByteReader part = new ByteReader();
    private final ByteReader sentBody = new ByteReader();
    private final DecisionIds decisionIds = new DecisionIds();

    /** Advances {@code reader} past bytes with a {@code var} length, and returns {@code part} wrapped around them. */
    static ByteReader readSizedPart(ByteReader reader, ByteReader part) {
        int length = reader.readVarInt();
        return part.wrap(reader.getArray(), reader.skipBytes(length), length);
    }

    /** Consumes {@code reader}, which has the value of {@code record} or, if {@code isInEvent}, a part of it. */
    void parseOutcome(RowBatch batch, ParsedRecord record, ByteReader reader, boolean isInEvent) {
        record.outcomeOffset = reader.getOffset();
        record.outcomeEnd = reader.getOffset() + reader.getRemaining();
        int version = reader.readByte();
        batch.addScalar(ColumnIds.OUTCOME_VERSION, version);
        if (version == RecordLayout.OUTCOME_COMPACT && isInEvent) {
            parseCompactOutcome(batch, reader);
            record.feedStreamId = record.streamId;
        } else {
            requireForm(version == RecordLayout.OUTCOME_FULL || version == RecordLayout.OUTCOME_WITH_SENT_BODY);
            parseFullOutcome(batch, record, reader, version == RecordLayout.OUTCOME_WITH_SENT_BODY, isInEvent);
        }
        reader.requireEnd();
    }

    private void parseCompactOutcome(RowBatch batch, ByteReader reader) {
        batch.addScalar(ColumnIds.DECISION, reader.readVarLong());
        batch.addScalar(ColumnIds.OUTCOME_FLAGS, reader.readByte());
        addReason(batch, readSizedPart(reader, part));
        batch.addFields(ColumnIds.SENT_PARAMETERS, readSizedPart(reader, part));
        batch.addFields(ColumnIds.USED_PARAMETERS, readSizedPart(reader, part));
        batch.addFields(ColumnIds.MUTABLE_VALUES, readSizedPart(reader, part));
        batch.addFields(ColumnIds.STATE_VALUES, readSizedPart(reader, part));
    }

    private void parseFullOutcome(
            RowBatch batch, ParsedRecord record, ByteReader reader, boolean hasSentBody, boolean isInEvent) {
        if (hasSentBody) {
            readSizedPart(reader, sentBody);
        }
        long epoch = reader.readVarLong();
        long offset = reader.readVarLong();
        if (isInEvent) {
            requireForm(epoch == record.epoch && offset == record.offset);
        } else {
            batch.addScalar(ColumnIds.EPOCH, epoch);
            batch.addScalar(ColumnIds.OFFSET, offset);
        }
        batch.addScalar(ColumnIds.OUTCOME_TIME, reader.readVarLong());
        int bodyOffset = reader.readFrame(part).getOffset();
        if (isInEvent) {
            parseAppendTarget(batch, record, part);
        } else {
            parseTarget(batch, record, part);
        }
        if (hasSentBody) {
            requireBytes(sentBody, bodyOffset, part.getOffset());
            batch.addFields(ColumnIds.SENT_PARAMETERS, sentBody);
        }
        batch.addFields(ColumnIds.USED_PARAMETERS, part);
        int isApproved = reader.readByte();
        requireForm(isApproved == (readSizedPart(reader, part).hasRemaining() ? 0 : 1));
        addReason(batch, part);
        addDecisionId(batch, record, reader, isInEvent);
        batch.addFields(ColumnIds.MUTABLE_VALUES, reader.readFrame(part));
        batch.addFields(ColumnIds.STATE_VALUES, reader.readFrame(part));
    }

    /** Consumes a body up to its parameters. It has no idempotency key, and names the event of {@code record}. */
    private static void parseAppendTarget(RowBatch batch, ParsedRecord record, ByteReader body) {
        requireForm(body.readVarInt() == record.streamId);
        record.feedStreamId = record.streamId;
        batch.addScalar(ColumnIds.DECISION, body.readVarLong());
        requireForm(body.readByte() == 0);
        requireBytes(body, record.idEnd, record.valueOffset);
        requireForm(body.readByte() == 1);
        requireBytes(body, record.idOffset, record.idEnd);
    }

    /** Consumes a body up to its parameters. Its idempotency key is in the key of {@code record}. */
    private static void parseTarget(RowBatch batch, ParsedRecord record, ByteReader body) {
        record.feedStreamId = body.readVarInt();
        batch.addScalar(ColumnIds.STREAM, record.feedStreamId);
        batch.addScalar(ColumnIds.DECISION, body.readVarLong());
        requireBytes(body, record.idOffset, record.idEnd);
        RowBatch.addText(batch.primaryKeys, body);
        int hasEvent = body.readByte();
        requireForm(hasEvent <= 1);
        if (hasEvent == 1) {
            RowBatch.addText(batch.decidedEventIds, body);
        }
    }

    private void addDecisionId(RowBatch batch, ParsedRecord record, ByteReader reader, boolean isInEvent) {
        byte[] array = reader.getArray();
        byte[] computed = isInEvent
                ? decisionIds.computeForAppend(
                        array, record.keyOffset, record.valueOffset - record.keyOffset, record.flags, record.time)
                : decisionIds.computeForIdempotencyKey(array, record.idOffset, record.idEnd - record.idOffset);
        int offset = reader.skipBytes(DecisionIds.BYTES);
        if (!Arrays.equals(array, offset, offset + DecisionIds.BYTES, computed, 0, DecisionIds.BYTES)) {
            batch.addScalar(ColumnIds.DECISION_ID, RowBuffer.toReference(offset, DecisionIds.BYTES));
        }
    }

    /** Copies the reason as a UTF-8 {@code text}, which can become an ordinal. */
    private static void addReason(RowBatch batch, ByteReader reason) {
        if (reason.hasRemaining()) {
            ByteWriter data = batch.buffer.getData();
            int offset = data.getSize();
            data.writeVarLong((long) reason.getRemaining() << TextHeader.KIND_BITS)
                    .writeBytes(reason.getArray(), reason.getOffset(), reason.getRemaining());
            batch.reasons.addText(offset, data.getSize() - offset);
        }
    }

    /** Consumes a repetition of the bytes from {@code start} to {@code end}. */
    private static void requireBytes(ByteReader reader, int start, int end) {
        int offset = reader.skipBytes(end - start);
        requireForm(Arrays.equals(reader.getArray(), offset, offset + end - start, reader.getArray(), start, end));
    }

    private static void requireForm(boolean condition) {
        if (!condition) {
            throw new MalformedDataException("the outcome has an unknown form");
        }
    }
}
