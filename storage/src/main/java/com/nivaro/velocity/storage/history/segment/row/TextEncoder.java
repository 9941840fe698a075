package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.history.segment.column.ColumnType;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.column.ValueList;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.dictionary.TextHeader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects one text of each row, and then stores each in the shortest {@link TextPart form}. */
final class TextEncoder {
    /** Which texts may become ordinals. */
    enum Usage {
        /** None, so that a key is found without the dictionary. */
        ID,
        /** All that fit, because their entries start the lists of their events. */
        PRIMARY_KEY,
        /** Those that repeat and are longer than an ordinal. */
        VALUE
    }

    private static final int NO_HEADER = -1;
    private static final int MAX_SHORT_TEXT_BYTES = 3;
    private static final int MAX_SHORT_DIGIT_COUNT = 8;

    private final RowBuffer buffer;
    private final int id;
    private final Usage usage;
    private final ValueList texts;
    private final @Nullable ValueList[] parts = new ValueList[TextPart.COUNT];
    private long[] references = {};
    private int[] handles = {};
    private int[] ordinals = {};

    /** The number of digits with which each UTF-8 text ends, or 0 unless the rest of it equals that of a neighbor. */
    private byte[] digitCounts = {};

    private int minDigits;

    TextEncoder(RowBuffer buffer, int id, Usage usage) {
        this.buffer = buffer;
        this.id = id;
        this.usage = usage;
        texts = buffer.addList();
    }

    void addText(int offset, int length) {
        texts.addValue(buffer.getRowCount(), RowBuffer.toReference(offset, length));
    }

    ValueList getTexts() {
        return texts;
    }

    /** Returns the entry of the primary key with {@code index}, after {@link #encodeTexts}. */
    int getHandle(int index) {
        return handles[index];
    }

    void encodeTexts(byte[] data, @Nullable Dictionary dictionary) {
        int count = texts.getCount();
        if (count == 0) {
            return;
        }
        if (references.length < count) {
            int capacity = Math.min(RowBuffer.MAX_ROW_COUNT, 2 * count);
            references = new long[capacity];
            handles = new int[capacity];
            ordinals = new int[capacity];
            digitCounts = new byte[capacity];
        }
        int commonHeader = findCommonHeader(data);
        if (commonHeader == NO_HEADER || (commonHeader & TextHeader.KIND_MASK) == TextHeader.KIND_UTF8) {
            findNumberSuffixes(data);
        }
        if (dictionary != null && usage == Usage.PRIMARY_KEY) {
            dictionary.addKeys(data, texts.getValues(), count, handles, ordinals);
            encodeOrdinals(data);
            return;
        }
        if (dictionary != null && usage == Usage.VALUE) {
            if (commonHeader != NO_HEADER
                    && (commonHeader & TextHeader.KIND_MASK) != TextHeader.KIND_UTF8
                    && isCandidate(data, 0)) {
                dictionary.addValues(id, data, texts.getValues(), count, handles, ordinals);
                encodeOrdinals(data);
            } else {
                encodeValues(data, dictionary);
            }
            return;
        }
        if (commonHeader == TextHeader.UUID_HEADER && texts.isDense()) {
            encodeUuids(data);
            return;
        }
        for (int index = 0; index < count; index++) {
            encodeInline(data, index);
        }
    }

    /** Returns the header of all texts if they have the same one of one byte, which lets a loop skip its choices. */
    private int findCommonHeader(byte[] data) {
        long[] values = texts.getValues();
        int header = data[RowBuffer.getOffset(values[0])];
        int differences = 0;
        for (int index = texts.getCount() - 1; index > 0; index--) {
            differences |= header ^ data[RowBuffer.getOffset(values[index])];
        }
        return differences == 0 && header >= 0 ? header : NO_HEADER;
    }

    /** Stores each text as its element of {@link #ordinals}, if it has one. */
    private void encodeOrdinals(byte[] data) {
        int count = texts.getCount();
        int signBits = 0;
        for (int index = 0; index < count; index++) {
            signBits |= ordinals[index];
        }
        if (signBits < 0 || !texts.isDense()) {
            for (int index = 0; index < count; index++) {
                encodeText(data, index, ordinals[index]);
            }
            return;
        }
        long[] values = reservePart(TextPart.ORDINAL);
        for (int index = 0; index < count; index++) {
            values[index] = ordinals[index];
        }
    }

    private void encodeUuids(byte[] data) {
        long[] values = texts.getValues();
        long[] highs = reservePart(TextPart.UUID_HIGH);
        long[] middles = reservePart(TextPart.UUID_MIDDLE);
        long[] lows = reservePart(TextPart.UUID_LOW);
        for (int index = 0, count = texts.getCount(); index < count; index++) {
            int offset = RowBuffer.getOffset(values[index]);
            long high = Long.reverseBytes(LittleEndian.getLong(data, offset + 1));
            highs[index] = high >>> Short.SIZE;
            middles[index] = high & 0xFFFF;
            lows[index] = Long.reverseBytes(LittleEndian.getLong(data, offset + 1 + Long.BYTES));
        }
    }

    /** Returns the values of an empty column, which gets one for each of the dense texts. */
    private long[] reservePart(int part) {
        ValueList column = getPart(part);
        column.reserveValues(0, texts.getCount());
        return column.getValues();
    }

    private void encodeValues(byte[] data, Dictionary dictionary) {
        int candidateCount = 0;
        for (int index = 0; index < texts.getCount(); index++) {
            if (isCandidate(data, index)) {
                references[candidateCount++] = texts.getValue(index);
            }
        }
        if (candidateCount > 0) {
            dictionary.addValues(id, data, references, candidateCount, handles, ordinals);
        }
        int candidate = 0;
        for (int index = 0; index < texts.getCount(); index++) {
            int ordinal = candidate < candidateCount && references[candidate] == texts.getValue(index)
                    ? ordinals[candidate++]
                    : Dictionary.NO_ORDINAL;
            encodeText(data, index, ordinal);
        }
    }

    private void encodeText(byte[] data, int index, int ordinal) {
        if (ordinal == Dictionary.NO_ORDINAL) {
            encodeInline(data, index);
        } else {
            getPart(TextPart.ORDINAL).addValue(texts.getRow(index), ordinal);
        }
    }

    private boolean isCandidate(byte[] data, int index) {
        int length = RowBuffer.getLength(texts.getValue(index));
        int header = data[RowBuffer.getOffset(texts.getValue(index))] & 0xFF;
        int digitCount = switch (header & TextHeader.KIND_MASK) {
            case TextHeader.KIND_DIGITS -> header >>> TextHeader.KIND_BITS;
            case TextHeader.KIND_UTF8 -> digitCounts[index];
            default -> 0;
        };
        return length > MAX_SHORT_TEXT_BYTES
                && length <= Dictionary.MAX_TEXT_BYTES
                && (digitCount == 0 || digitCount > MAX_SHORT_DIGIT_COUNT);
    }

    private void findNumberSuffixes(byte[] data) {
        int previousStart = 0;
        int previousEnd = 0;
        int previousCount = 0;
        for (int index = 0; index < texts.getCount(); index++) {
            int offset = RowBuffer.getOffset(texts.getValue(index));
            digitCounts[index] = 0;
            if ((data[offset] & TextHeader.KIND_MASK) != TextHeader.KIND_UTF8) {
                previousCount = 0;
                continue;
            }
            int start = skipHeader(data, offset);
            int textEnd = offset + RowBuffer.getLength(texts.getValue(index));
            int end = textEnd;
            while (end > start
                    && textEnd - end < TextPart.MAX_DIGIT_COUNT
                    && data[end - 1] >= '0'
                    && data[end - 1] <= '9') {
                end--;
            }
            if (end < textEnd
                    && previousCount > 0
                    && Arrays.equals(data, start, end, data, previousStart, previousEnd)) {
                digitCounts[index - 1] = (byte) previousCount;
                digitCounts[index] = (byte) (textEnd - end);
            }
            previousStart = start;
            previousEnd = end;
            previousCount = textEnd - end;
        }
    }

    private void encodeInline(byte[] data, int index) {
        int row = texts.getRow(index);
        int offset = RowBuffer.getOffset(texts.getValue(index));
        if (data[offset] == TextHeader.UUID_HEADER) {
            long high = Long.reverseBytes(LittleEndian.getLong(data, offset + 1));
            getPart(TextPart.UUID_HIGH).addValue(row, high >>> Short.SIZE);
            getPart(TextPart.UUID_MIDDLE).addValue(row, high & 0xFFFF);
            getPart(TextPart.UUID_LOW)
                    .addValue(row, Long.reverseBytes(LittleEndian.getLong(data, offset + 1 + Long.BYTES)));
        } else if ((data[offset] & TextHeader.KIND_MASK) == TextHeader.KIND_UTF8) {
            encodeUtf8(
                    data,
                    row,
                    skipHeader(data, offset),
                    offset + RowBuffer.getLength(texts.getValue(index)),
                    digitCounts[index]);
        } else if (!tryEncodeDigits(data, row, offset)) {
            getPart(TextPart.PACKED).addValue(row, texts.getValue(index));
        }
    }

    private void encodeUtf8(byte[] data, int row, int start, int end, int digitCount) {
        getPart(digitCount == 0 ? TextPart.UTF8 : TextPart.PREFIX)
                .addValue(row, RowBuffer.toReference(start, end - digitCount - start));
        if (digitCount > 0) {
            long number = 0;
            for (int position = end - digitCount; position < end; position++) {
                number = 10 * number + (data[position] - '0');
            }
            addNumber(row, number, digitCount, data[end - digitCount] == '0');
        }
    }

    private boolean tryEncodeDigits(byte[] data, int row, int offset) {
        int digitCount = data[offset] >> TextHeader.KIND_BITS;
        if (digitCount <= 0 || digitCount > TextPart.MAX_DIGIT_COUNT) {
            return false;
        }
        long number = 0;
        int signBits = digitCount % 2 == 0 ? 0 : -(data[offset + 1 + digitCount / 2] & 0xF);
        for (int position = 0; position < digitCount; position++) {
            int digit = data[offset + 1 + (position >>> 1)] >> ((~position & 1) << 2) & 0xF;
            signBits |= 9 - digit;
            number = 10 * number + digit;
        }
        if (signBits >= 0) {
            addNumber(row, number, digitCount, (data[offset + 1] & 0xF0) == 0);
        }
        return signBits >= 0;
    }

    /** Keeps the previous padding whenever it gives the same digits, so that its column is constant. */
    private void addNumber(int row, long number, int digitCount, boolean startsWithZero) {
        if (startsWithZero) {
            minDigits = digitCount;
        } else if (digitCount < minDigits || minDigits == 0) {
            minDigits = 1;
        }
        getPart(TextPart.NUMBER).addValue(row, number);
        getPart(TextPart.MIN_DIGITS).addValue(row, minDigits);
    }

    private ValueList getPart(int part) {
        ValueList column = parts[part];
        return column == null ? addPart(part) : column;
    }

    private ValueList addPart(int part) {
        ColumnType numberType = usage == Usage.ID && part == TextPart.NUMBER ? ColumnType.COUNTER : ColumnType.NUMBER;
        ValueList column = buffer.addColumn(id + part, part >= TextPart.PREFIX ? ColumnType.BYTES : numberType);
        parts[part] = column;
        return column;
    }

    static int skipHeader(byte[] data, int offset) {
        int position = offset;
        while (data[position] < 0) {
            position++;
        }
        return position + 1;
    }
}
