package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.VarWords;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.column.ValueList;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.dictionary.TextHeader;

/**
 * Adds the first versions of plain appends to a {@link RowBatch}, with the same result as {@link RecordParser}. Consecutive
 * events with the same fields are parsed into one table, and then copied a column at a time, which takes about half the
 * time ({@code journal/design/segment-encoding.md}). Not thread-safe.
 */
public final class PlainEventRows {
    // The cells of a row. Those of the fields follow.
    private static final int KEY_HEADER = 0;
    private static final int ID = 1;
    private static final int PRIMARY_KEY = 2;
    private static final int FLAGS = 3;
    private static final int EPOCH = 4;
    private static final int OFFSET = 5;
    private static final int LOG_TIME = 6;
    private static final int TIME_LAG = 7;
    private static final int FINGERPRINT = 8;
    private static final int FIRST_FIELD = 9;

    private static final int CELL_COUNT = 2048;
    private static final int UUID_TEXT_BYTES = 17;

    /** A higher one takes two bytes. */
    private static final int MAX_FIELD_HEADER = 0x7F;

    private static final int MAX_ROW_CELL_COUNT = FIRST_FIELD + MAX_FIELD_HEADER + 1;

    /** Beyond every array, so that each later step of the parser fails too. */
    private static final int INVALID = Integer.MAX_VALUE / 2;

    private final RowBatch batch;
    private final RowBuffer buffer;
    private final ValueList fingerprints;
    private final long[] cells = new long[CELL_COUNT];

    /** The sets of the headers of the table's fields, from 0 and from 64. */
    private long lowHeaders;

    private long highHeaders;
    private int rowCount;
    private int usedCellCount;
    private long lastOffset;
    private long lastTime;

    /** {@code fingerprints} gets one value for each row. */
    public PlainEventRows(RowBatch batch, ValueList fingerprints) {
        this.batch = batch;
        this.fingerprints = fingerprints;
        buffer = batch.getBuffer();
    }

    public long getLastOffset() {
        return lastOffset;
    }

    public long getLastTime() {
        return lastTime;
    }

    /**
     * Adds the event whose value follows its key from {@code offset}, unless it has another form or a log offset below
     * {@code minOffset}. The batch's columns lack it until {@link #flushRows}.
     */
    public boolean tryAddRow(
            long fingerprint, byte[] array, int offset, int keyLength, int valueLength, long minOffset) {
        if (usedCellCount > CELL_COUNT - MAX_ROW_CELL_COUNT) {
            flushRows();
        }
        ByteWriter data = buffer.getData();
        int start = data.reserveBytes(keyLength + valueLength + Long.BYTES);
        byte[] bytes = data.getArray();
        System.arraycopy(array, offset, bytes, start, keyLength + valueLength);
        int end = start + keyLength + valueLength;
        cells[usedCellCount + FINGERPRINT] = fingerprint;
        boolean isAdded = tryParseKey(bytes, start, start + keyLength)
                && tryParseFields(bytes, parseHeader(bytes, start + keyLength, end, minOffset), end);
        data.truncate(isAdded ? end : start);
        return isAdded;
    }

    /** Completes the columns of the rows that have been added. */
    public void flushRows() {
        if (rowCount == 0) {
            return;
        }
        copyColumn(KEY_HEADER, batch.getScalar(ColumnIds.KEY_HEADER));
        copyColumn(ID, batch.ids.getTexts());
        copyColumn(PRIMARY_KEY, batch.primaryKeys.getTexts());
        copyColumn(FLAGS, batch.getScalar(ColumnIds.FLAGS));
        copyColumn(EPOCH, batch.getScalar(ColumnIds.EPOCH));
        copyColumn(OFFSET, batch.getScalar(ColumnIds.OFFSET));
        copyColumn(LOG_TIME, batch.getScalar(ColumnIds.LOG_TIME));
        copyColumn(TIME_LAG, batch.getScalar(ColumnIds.TIME_LAG));
        copyColumn(FINGERPRINT, fingerprints);
        // A link is computed when its block is known.
        batch.getScalar(ColumnIds.LINK).reserveValues(buffer.getRowCount() - rowCount, rowCount);
        int cell = FIRST_FIELD;
        for (long headers = lowHeaders; headers != 0; headers &= headers - 1) {
            copyColumn(cell++, batch.getEventField(Long.numberOfTrailingZeros(headers)));
        }
        for (long headers = highHeaders; headers != 0; headers &= headers - 1) {
            copyColumn(cell++, batch.getEventField(Long.SIZE + Long.numberOfTrailingZeros(headers)));
        }
        rowCount = 0;
        usedCellCount = 0;
    }

    private void copyColumn(int cell, ValueList column) {
        int target = column.reserveValues(buffer.getRowCount() - rowCount, rowCount);
        long[] values = column.getValues();
        int stride = usedCellCount / rowCount;
        for (int row = 0; row < rowCount; row++) {
            values[target + row] = cells[row * stride + cell];
        }
    }

    private boolean tryParseKey(byte[] bytes, int start, int end) {
        int idStart = parseSmallNumber(bytes, start, end, usedCellCount + KEY_HEADER);
        int keyStart = parseText(bytes, idStart, end, usedCellCount + ID);
        return parseText(bytes, keyStart, end, usedCellCount + PRIMARY_KEY) == end
                && end - keyStart <= Dictionary.MAX_TEXT_BYTES;
    }

    /** Returns the start of the fields, or {@link #INVALID}. */
    private int parseHeader(byte[] bytes, int start, int end, long minOffset) {
        int row = usedCellCount;
        if ((bytes[start] & ~RecordLayout.FLAG_EXPLICIT_TIME) != RecordLayout.FLAG_LOG_TIME) {
            return INVALID;
        }
        cells[row + FLAGS] = bytes[start];
        int position = parseNumber(bytes, start + 1, end, row + LOG_TIME);
        position = parseSmallNumber(bytes, position, end, row + EPOCH);
        position = parseNumber(bytes, position, end, row + OFFSET);
        position = parseNumber(bytes, position, end, row + TIME_LAG);
        cells[row + TIME_LAG] = decodeZigzag(cells[row + TIME_LAG]);
        cells[row + LOG_TIME] += cells[row + TIME_LAG];
        return cells[row + OFFSET] < minOffset ? INVALID : position;
    }

    /** Completes the row if the fields are valid. */
    private boolean tryParseFields(byte[] bytes, int start, int end) {
        int cell = usedCellCount + FIRST_FIELD;
        long low = 0;
        long high = 0;
        int position = start;
        for (int previousHeader = -1; position < end; cell++) {
            int header = bytes[position];
            if (header <= previousHeader) {
                return false;
            }
            previousHeader = header;
            if (header < Long.SIZE) {
                low |= 1L << header;
            } else {
                high |= 1L << header;
            }
            if ((header & 1) == 0) {
                position = parseNumber(bytes, position + 1, end, cell);
                cells[cell] = decodeZigzag(cells[cell]);
            } else {
                position = parseText(bytes, position + 1, end, cell);
            }
        }
        if (position == end) {
            completeRow(cell - usedCellCount, low, high);
        }
        return position == end;
    }

    private void completeRow(int cellCount, long low, long high) {
        int row = usedCellCount;
        lastOffset = cells[row + OFFSET];
        lastTime = cells[row + LOG_TIME] - cells[row + TIME_LAG];
        if (low != lowHeaders || high != highHeaders) {
            flushRows();
            System.arraycopy(cells, row, cells, 0, cellCount);
            lowHeaders = low;
            highHeaders = high;
        }
        usedCellCount += cellCount;
        rowCount++;
        buffer.completeRow();
    }

    /** Stores the reference to a {@code text}, and returns its end. That exceeds {@code end} if the text is invalid. */
    private int parseText(byte[] bytes, int start, int end, int cell) {
        if (start < end && bytes[start] == TextHeader.UUID_HEADER) {
            cells[cell] = RowBuffer.toReference(start, UUID_TEXT_BYTES);
            return start + UUID_TEXT_BYTES;
        }
        int contentStart = parseSmallNumber(bytes, start, end, cell);
        long header = cells[cell];
        long kind = header & TextHeader.KIND_MASK;
        long length = header >>> TextHeader.KIND_BITS;
        if (kind == TextHeader.KIND_DIGITS) {
            length = (length + 1) >>> 1;
        } else if (kind != TextHeader.KIND_UTF8) {
            return INVALID;
        }
        int textEnd = (int) Math.min(INVALID, contentStart + length);
        cells[cell] = RowBuffer.toReference(start, textEnd - start);
        return textEnd;
    }

    /** Like {@link #parseNumber}. Its branch is predictable, so the next value need not wait for this one's length. */
    private int parseSmallNumber(byte[] bytes, int start, int end, int cell) {
        if (start < end && bytes[start] >= 0) {
            cells[cell] = bytes[start];
            return start + 1;
        }
        return parseNumber(bytes, start, end, cell);
    }

    /** Stores a {@code var} of up to 8 bytes in its shortest form, and returns its end. That exceeds {@code end} if there is none. */
    private int parseNumber(byte[] bytes, int start, int end, int cell) {
        if (start >= end) {
            return INVALID;
        }
        long word = LittleEndian.getLong(bytes, start);
        long endBits = ~word & VarWords.CONTINUATION_BITS;
        int lastBit = Long.numberOfTrailingZeros(endBits);
        long content = word & (endBits ^ (endBits - 1));
        // The last byte is 0 only in the number 0.
        if (endBits == 0 || (content | 1) >>> (lastBit - 7) == 0) {
            return INVALID;
        }
        cells[cell] = VarWords.joinGroups(content);
        return start + (lastBit >>> 3) + 1;
    }

    private static long decodeZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }
}
