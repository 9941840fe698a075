package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import java.util.Arrays;

/**
 * Splits records into the columns of a {@link RowBatch}. It accepts only bytes that {@link GroupDecoder} reproduces, and
 * describes the last record that it has added. Not thread-safe.
 */
public final class RecordParser {
    public static final long NO_OFFSET = -1;

    private static final int NO_STREAM = -1;

    private final ByteReader reader = new ByteReader();
    private final ByteReader part = new ByteReader();
    private final OutcomeParser outcomes = new OutcomeParser();
    private final ParsedRecord record = new ParsedRecord();
    private long expiryTime;

    /** Starts an event or an answer, before {@link #tryAddRow}. Returns the log offset, or {@link #NO_OFFSET}. */
    public long readHeader(byte[] value, int valueOffset, int valueLength) {
        record.headerLength = 0;
        try {
            record.flags = reader.wrap(value, valueOffset, valueLength).readByte();
            record.time = reader.readVarLong();
            record.epoch = reader.readVarLong();
            record.offset = reader.readCounter();
            record.headerLength = reader.getOffset() - valueOffset;
            return record.offset;
        } catch (MalformedDataException _) {
            return NO_OFFSET;
        }
    }

    /** Adds a row with columns, or returns false if the record has an unknown form. */
    public boolean tryAddRow(
            RowBatch batch, byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        copyRecord(batch, key, keyOffset, keyLength, value, valueOffset, valueLength);
        boolean isAdded = tryParseRecord(batch, true) || tryParseRecord(batch, false);
        if (isAdded) {
            batch.buffer.completeRow();
        } else {
            batch.buffer.getData().truncate(record.keyOffset);
        }
        return isAdded;
    }

    /** Adds a row with the whole key and value. */
    public void addRawRow(
            RowBatch batch, byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        copyRecord(batch, key, keyOffset, keyLength, value, valueOffset, valueLength);
        record.feedStreamId = NO_STREAM;
        expiryTime = Long.MAX_VALUE;
        batch.addScalar(ColumnIds.RAW_KEY, RowBuffer.toReference(record.keyOffset, keyLength));
        batch.addScalar(ColumnIds.RAW_VALUE, RowBuffer.toReference(record.valueOffset, valueLength));
        batch.buffer.completeRow();
    }

    /** Returns the event or conflict time of the last record. It is the highest time if that record has an unknown form. */
    public long getExpiryTime() {
        return expiryTime;
    }

    /** Adds a feed record to the last row, which is in {@code batch}, if the row determines its value. */
    public boolean tryAddFeedRecord(
            RowBatch batch, byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        try {
            if (reader.wrap(key, keyOffset, keyLength).readVarInt() >>> RecordLayout.KIND_BITS != record.feedStreamId) {
                return false;
            }
            long index = Long.reverseBytes(reader.readLong());
            reader.requireEnd();
            byte[] data = batch.buffer.getData().getArray();
            boolean isOutcome = Arrays.equals(
                    value, valueOffset, valueOffset + valueLength, data, record.outcomeOffset, record.outcomeEnd);
            if (index < 0 || !(isOutcome || isEventCopy(reader.wrap(value, valueOffset, valueLength), data))) {
                return false;
            }
            int row = batch.buffer.getRowCount() - 1;
            batch.getScalar(ColumnIds.FEED_INDEX).addValue(row, index);
            batch.getScalar(ColumnIds.FEED_FORM)
                    .addValue(row, isOutcome ? RecordLayout.FEED_OUTCOME : RecordLayout.FEED_EVENT);
            record.feedStreamId = NO_STREAM;
            return true;
        } catch (MalformedDataException _) {
            return false;
        }
    }

    /** Returns whether the value is {@link RecordLayout#FEED_EVENT} and the last record, whose value follows its key. */
    private boolean isEventCopy(ByteReader value, byte[] data) {
        return value.readByte() == RecordLayout.FEED_EVENT
                && value.readVarInt() == record.valueOffset - record.keyOffset
                && Arrays.equals(
                        value.getArray(),
                        value.getOffset(),
                        value.getOffset() + value.getRemaining(),
                        data,
                        record.keyOffset,
                        record.valueEnd);
    }

    private void copyRecord(
            RowBatch batch, byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        ByteWriter data = batch.buffer.getData();
        record.keyOffset = data.getSize();
        record.valueOffset = record.keyOffset + keyLength;
        record.valueEnd = record.valueOffset + valueLength;
        data.writeBytes(key, keyOffset, keyLength).writeBytes(value, valueOffset, valueLength);
    }

    /** Unless {@code isComplete}, the value has columns only for its header. */
    private boolean tryParseRecord(RowBatch batch, boolean isComplete) {
        record.feedStreamId = NO_STREAM;
        expiryTime = 0;
        try {
            int kind = parseKey(batch);
            reader.wrap(reader.getArray(), record.valueOffset, record.valueEnd - record.valueOffset);
            if (kind == RecordLayout.KIND_EVENT) {
                parseEventHeader(batch);
            } else if (kind == RecordLayout.KIND_ANSWER) {
                parseAnswerHeader(batch);
            }
            if (isComplete && kind == RecordLayout.KIND_EVENT) {
                parseEventContent(batch);
            } else if (isComplete && kind == RecordLayout.KIND_OUTCOME) {
                outcomes.parseOutcome(batch, record, reader, false);
            } else if (isComplete && kind == RecordLayout.KIND_STATE) {
                batch.addScalar(ColumnIds.FLAGS, reader.readByte());
                batch.addFields(ColumnIds.FIELDS, reader);
            } else {
                batch.addScalar(ColumnIds.REMAINDER, RowBuffer.toReference(reader.getOffset(), reader.getRemaining()));
            }
            return true;
        } catch (MalformedDataException _) {
            batch.buffer.discardRow();
            return false;
        }
    }

    private int parseKey(RowBatch batch) {
        reader.wrap(batch.buffer.getData().getArray(), record.keyOffset, record.valueOffset - record.keyOffset);
        int header = reader.readVarInt();
        int kind = header & RecordLayout.KIND_MASK;
        if (kind == RecordLayout.KIND_FEED || kind > RecordLayout.KIND_ANSWER) {
            throw new MalformedDataException("a record of this kind has no columns");
        }
        batch.addScalar(ColumnIds.KEY_HEADER, header);
        record.streamId = header >>> RecordLayout.KIND_BITS;
        record.idOffset = reader.getOffset();
        RowBatch.addText(batch.ids, reader);
        record.idEnd = reader.getOffset();
        if (kind == RecordLayout.KIND_EVENT || kind == RecordLayout.KIND_ANSWER) {
            if (reader.getRemaining() > Dictionary.MAX_TEXT_BYTES) {
                throw new MalformedDataException("a primary key has length=" + reader.getRemaining());
            }
            RowBatch.addText(batch.primaryKeys, reader);
        }
        reader.requireEnd();
        return kind;
    }

    private void parseEventHeader(RowBatch batch) {
        parseCommonHeader(batch);
        if ((record.flags & RecordLayout.FLAG_LOG_TIME) != 0) {
            long lag = reader.readSignedVarLong();
            batch.addScalar(ColumnIds.LOG_TIME, record.time + lag);
            batch.addScalar(ColumnIds.TIME_LAG, lag);
        } else {
            batch.addScalar(ColumnIds.TIME, record.time);
        }
        if ((record.flags & RecordLayout.FLAG_CONFLICT_TIME) != 0) {
            long conflictTime = reader.readVarLong();
            batch.addScalar(ColumnIds.CONFLICT_DELAY, conflictTime - record.time);
            expiryTime = Math.max(expiryTime, conflictTime);
        }
    }

    private void parseAnswerHeader(RowBatch batch) {
        parseCommonHeader(batch);
        long asOf = reader.readVarLong();
        batch.addScalar(ColumnIds.LOG_TIME, asOf);
        batch.addScalar(ColumnIds.TIME_LAG, asOf - record.time);
    }

    private void parseCommonHeader(RowBatch batch) {
        if (record.headerLength == 0) {
            throw new MalformedDataException("the value has no valid header");
        }
        reader.skipBytes(record.headerLength);
        expiryTime = record.time;
        batch.addScalar(ColumnIds.FLAGS, record.flags);
        batch.addScalar(ColumnIds.EPOCH, record.epoch);
        batch.addScalar(ColumnIds.OFFSET, record.offset);
    }

    private void parseEventContent(RowBatch batch) {
        if ((record.flags & RecordLayout.FLAG_MUTABLE_FIELDS) != 0) {
            batch.addFields(ColumnIds.MUTABLE_FIELDS, OutcomeParser.readSizedPart(reader, part));
        }
        if ((record.flags & RecordLayout.FLAG_OUTCOME) != 0) {
            outcomes.parseOutcome(batch, record, OutcomeParser.readSizedPart(reader, part), true);
        }
        batch.addFields(ColumnIds.FIELDS, reader);
    }
}
