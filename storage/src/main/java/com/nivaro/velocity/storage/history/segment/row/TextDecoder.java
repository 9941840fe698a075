package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.column.ColumnReader;
import com.nivaro.velocity.storage.history.segment.column.RowGroup;
import com.nivaro.velocity.storage.history.segment.dictionary.TextHeader;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import java.io.IOException;

/** Reads one text of the rows of a group. */
final class TextDecoder {
    final ColumnReader ordinals;

    private final ColumnReader uuidHighs;
    private final ColumnReader uuidMiddles;
    private final ColumnReader uuidLows;
    private final ColumnReader numbers;
    private final ColumnReader minDigits;
    private final ColumnReader prefixes;
    private final ColumnReader utf8;
    private final ColumnReader packed;

    TextDecoder(RowGroup group, int id) {
        ordinals = group.getColumn(id + TextPart.ORDINAL);
        uuidHighs = group.getColumn(id + TextPart.UUID_HIGH);
        uuidMiddles = group.getColumn(id + TextPart.UUID_MIDDLE);
        uuidLows = group.getColumn(id + TextPart.UUID_LOW);
        numbers = group.getColumn(id + TextPart.NUMBER);
        minDigits = group.getColumn(id + TextPart.MIN_DIGITS);
        prefixes = group.getColumn(id + TextPart.PREFIX);
        utf8 = group.getColumn(id + TextPart.UTF8);
        packed = group.getColumn(id + TextPart.PACKED);
    }

    boolean hasText(int row) {
        return ordinals.hasValue(row)
                || uuidLows.hasValue(row)
                || numbers.hasValue(row)
                || utf8.hasValue(row)
                || packed.hasValue(row);
    }

    /** Returns false if {@code row} certainly lacks the text of {@code probe}. It reads at most a few bytes of the row. */
    boolean mayMatch(int row, KeyProbe probe) {
        if (uuidLows.hasValue(row)) {
            return uuidLows.getNumber(row) == probe.uuidLow;
        }
        if (numbers.hasValue(row)) {
            return numbers.getNumber(row) == probe.number;
        }
        return ordinals.hasValue(row)
                || utf8.matchesBytes(row, probe.key, probe.contentOffset, probe.textEnd - probe.contentOffset)
                || packed.matchesBytes(row, probe.key, probe.textOffset, probe.textEnd - probe.textOffset);
    }

    void copyText(int row, TextSource dictionary, ByteWriter output) throws IOException {
        if (ordinals.hasValue(row)) {
            dictionary.copyText(ordinals.getNumber(row), output);
        } else if (uuidLows.hasValue(row)) {
            output.writeByte(TextHeader.UUID_HEADER)
                    .writeLong(Long.reverseBytes(uuidHighs.getNumber(row) << Short.SIZE | uuidMiddles.getNumber(row)))
                    .writeLong(Long.reverseBytes(uuidLows.getNumber(row)));
        } else if (numbers.hasValue(row)) {
            writeNumber(row, output);
        } else if (utf8.hasValue(row)) {
            utf8.copyBytes(row, output.writeVarLong((long) utf8.getLength(row) << TextHeader.KIND_BITS));
        } else {
            packed.copyBytes(row, output);
        }
    }

    private void writeNumber(int row, ByteWriter output) {
        long number = numbers.getNumber(row);
        int digitCount = 0;
        for (long rest = number; rest != 0; rest = Long.divideUnsigned(rest, 10)) {
            digitCount++;
        }
        digitCount = Math.max(digitCount, Math.clamp(minDigits.getNumber(row), 1, TextPart.MAX_DIGIT_COUNT));
        boolean isUtf8 = prefixes.hasValue(row);
        if (isUtf8) {
            prefixes.copyBytes(
                    row, output.writeVarLong((long) (prefixes.getLength(row) + digitCount) << TextHeader.KIND_BITS));
        } else {
            output.writeByte(digitCount << TextHeader.KIND_BITS | TextHeader.KIND_DIGITS);
        }
        int start = output.reserveBytes(isUtf8 ? digitCount : (digitCount + 1) / 2);
        byte[] array = output.getArray();
        int lowNibble = 0;
        for (int position = digitCount - 1; position >= 0; position--) {
            long quotient = Long.divideUnsigned(number, 10);
            int digit = (int) (number - 10 * quotient);
            number = quotient;
            if (isUtf8) {
                array[start + position] = (byte) ('0' + digit);
            } else if (position % 2 == 0) {
                array[start + position / 2] = (byte) (digit << 4 | lowNibble);
            } else {
                lowNibble = digit;
            }
        }
    }
}
