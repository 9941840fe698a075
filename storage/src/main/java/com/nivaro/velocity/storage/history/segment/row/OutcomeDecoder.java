package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.column.ColumnReader;
import com.nivaro.velocity.storage.history.segment.column.RowGroup;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link OutcomeParser}, for the rows of one group. Not thread-safe. */
final class OutcomeDecoder {
    private final RowGroup group;
    private final TextSource dictionary;
    private final TextDecoder ids;
    private final TextDecoder primaryKeys;
    private final TextDecoder decidedEventIds;
    private final TextDecoder reasons;
    private final FieldsDecoder sentParameters;
    private final FieldsDecoder usedParameters;
    private final FieldsDecoder mutableValues;
    private final FieldsDecoder stateValues;
    private final ByteWriter scratch = new ByteWriter();
    private final ByteReader reader = new ByteReader();
    private @Nullable DecisionIds decisionIds;

    OutcomeDecoder(RowGroup group, TextSource dictionary) {
        this.group = group;
        this.dictionary = dictionary;
        ids = new TextDecoder(group, ColumnIds.ID);
        primaryKeys = new TextDecoder(group, ColumnIds.PRIMARY_KEY);
        decidedEventIds = new TextDecoder(group, ColumnIds.DECIDED_EVENT_ID);
        reasons = new TextDecoder(group, ColumnIds.REASON);
        sentParameters = new FieldsDecoder(group, ColumnIds.SENT_PARAMETERS);
        usedParameters = new FieldsDecoder(group, ColumnIds.USED_PARAMETERS);
        mutableValues = new FieldsDecoder(group, ColumnIds.MUTABLE_VALUES);
        stateValues = new FieldsDecoder(group, ColumnIds.STATE_VALUES);
    }

    /** {@code eventTime} is ignored unless {@code isInEvent}. */
    void writeOutcome(int row, boolean isInEvent, long eventTime, ByteWriter output) throws IOException {
        int version = (int) getNumber(ColumnIds.OUTCOME_VERSION, row);
        output.writeByte(version);
        if (version == RecordLayout.OUTCOME_COMPACT) {
            writeCompactOutcome(row, output);
            return;
        }
        if (version == RecordLayout.OUTCOME_WITH_SENT_BODY) {
            int prefixOffset = SizePrefix.beginContent(output);
            writeBody(row, isInEvent, sentParameters, output);
            SizePrefix.endContent(output, prefixOffset);
        }
        output.writeVarLong(getNumber(ColumnIds.EPOCH, row)).writeVarLong(getNumber(ColumnIds.OFFSET, row));
        int prefixOffset =
                output.writeVarLong(getNumber(ColumnIds.OUTCOME_TIME, row)).beginLengthPrefix();
        writeBody(row, isInEvent, usedParameters, output);
        output.endLengthPrefix(prefixOffset);
        writeReason(row, output.writeBoolean(!reasons.hasText(row)));
        ColumnReader storedIds = group.getColumn(ColumnIds.DECISION_ID);
        if (storedIds.hasValue(row)) {
            storedIds.copyBytes(row, output);
        } else {
            output.writeBytes(computeDecisionId(row, isInEvent, eventTime), 0, DecisionIds.BYTES);
        }
        mutableValues.writeFramedFields(row, dictionary, output);
        stateValues.writeFramedFields(row, dictionary, output);
    }

    private void writeCompactOutcome(int row, ByteWriter output) throws IOException {
        output.writeVarLong(getNumber(ColumnIds.DECISION, row))
                .writeByte((int) getNumber(ColumnIds.OUTCOME_FLAGS, row));
        writeReason(row, output);
        sentParameters.writeSizedFields(row, dictionary, output);
        usedParameters.writeSizedFields(row, dictionary, output);
        mutableValues.writeSizedFields(row, dictionary, output);
        stateValues.writeSizedFields(row, dictionary, output);
    }

    private void writeBody(int row, boolean isInEvent, FieldsDecoder parameters, ByteWriter output) throws IOException {
        output.writeVarLong(
                isInEvent
                        ? getNumber(ColumnIds.KEY_HEADER, row) >>> RecordLayout.KIND_BITS
                        : getNumber(ColumnIds.STREAM, row));
        output.writeVarLong(getNumber(ColumnIds.DECISION, row));
        if (isInEvent) {
            output.writeByte(0);
        } else {
            ids.copyText(row, dictionary, output);
        }
        primaryKeys.copyText(row, dictionary, output);
        TextDecoder eventIds = isInEvent ? ids : decidedEventIds;
        output.writeBoolean(eventIds.hasText(row));
        if (eventIds.hasText(row)) {
            eventIds.copyText(row, dictionary, output);
        }
        parameters.writeFields(row, dictionary, output);
    }

    private void writeReason(int row, ByteWriter output) throws IOException {
        if (!reasons.hasText(row)) {
            output.writeVarLong(0);
            return;
        }
        scratch.clear();
        reasons.copyText(row, dictionary, scratch);
        reader.wrap(scratch.getArray(), 0, scratch.getSize()).readVarInt();
        output.writeVarLong(reader.getRemaining())
                .writeBytes(scratch.getArray(), reader.getOffset(), reader.getRemaining());
    }

    private byte[] computeDecisionId(int row, boolean isInEvent, long eventTime) throws IOException {
        if (decisionIds == null) {
            decisionIds = new DecisionIds();
        }
        scratch.clear();
        if (!isInEvent) {
            ids.copyText(row, dictionary, scratch);
            return decisionIds.computeForIdempotencyKey(scratch.getArray(), 0, scratch.getSize());
        }
        ids.copyText(row, dictionary, scratch.writeVarLong(getNumber(ColumnIds.KEY_HEADER, row)));
        primaryKeys.copyText(row, dictionary, scratch);
        return decisionIds.computeForAppend(
                scratch.getArray(), 0, scratch.getSize(), (int) getNumber(ColumnIds.FLAGS, row), eventTime);
    }

    private long getNumber(int id, int row) {
        return group.getColumn(id).getNumber(row);
    }
}
