package com.nivaro.velocity.processor.window;

/**
 * Encodes the contribution of an event to a record as 64-bit entries.
 *
 * <pre>
 * | 0: 1 | record id: 30 | unit: 2 | column: 1 to 6 | digit: 29 to 25 |
 * </pre>
 *
 * An entry adds the digit to its column and the unit to column {@code column ^ 1}; both are signed. A count and an amount
 * therefore share one entry.
 */
final class EntryCodec {
    private static final int UNIT_BITS = 2;
    static final int ID_SHIFT = Long.SIZE - 1 - RecordPool.ID_BITS;
    private static final int UNIT_SHIFT = ID_SHIFT - UNIT_BITS;

    /** Keeps the sum of the 2^34 entries that a record can have within 64 bits. */
    private static final int MAX_DIGIT_BITS = 29;

    private final int columnCount;
    private final int digitBits;
    private final long[] entries;
    private final long[] remainders;
    private int entryCount;

    EntryCodec(int columnCount) {
        this.columnCount = columnCount;
        int columnBits = Integer.SIZE - Integer.numberOfLeadingZeros(columnCount - 1);
        digitBits = Math.min(MAX_DIGIT_BITS, UNIT_SHIFT - columnBits);
        entries = new long[columnCount + 1];
        remainders = new long[columnCount + 1];
    }

    static int getId(long entry) {
        return (int) (entry >>> ID_SHIFT);
    }

    static long getUnit(long entry) {
        return entry << (Long.SIZE - ID_SHIFT) >> (Long.SIZE - UNIT_BITS);
    }

    int getColumnCount() {
        return columnCount;
    }

    int getDigitBits() {
        return digitBits;
    }

    /** Returns the low bits of an entry or a value as a signed number. */
    long getDigit(long word) {
        return word << (Long.SIZE - digitBits) >> (Long.SIZE - digitBits);
    }

    int getDigitColumn(long entry) {
        return ((int) entry & Integer.MAX_VALUE) >>> digitBits;
    }

    /** The unit of a column that has no pair is 0. */
    int getUnitColumn(long entry) {
        return Math.min(getDigitColumn(entry) ^ 1, columnCount - 1);
    }

    /**
     * Encodes the lowest digit of a value per column, for {@link #getEntry}. Returns whether any value has further digits,
     * which are then in {@link #getRemainders}.
     */
    boolean encodeEvent(long[] values, int firstIndex) {
        int count = 0;
        long remainderBits = 0;
        int column = 0;
        do {
            long evenValue = values[firstIndex + column];
            long oddValue = column + 1 < columnCount ? values[firstIndex + column + 1] : 0;
            long even = getDigit(evenValue);
            long odd = getDigit(oddValue);
            remainders[column] = (evenValue >> digitBits) - (even >> 63);
            remainders[column + 1] = (oddValue >> digitBits) - (odd >> 63);
            remainderBits |= remainders[column] | remainders[column + 1];
            if (isUnit(odd)) {
                entries[count] = encodeEntry(column, even, odd);
                count += (even | odd) == 0 ? 0 : 1;
            } else if (isUnit(even)) {
                entries[count++] = encodeEntry(column + 1, odd, even);
            } else {
                entries[count++] = encodeEntry(column, even, 0);
                entries[count++] = encodeEntry(column + 1, odd, 0);
            }
            column += 2;
        } while (column < columnCount);
        entryCount = count;
        return remainderBits != 0;
    }

    long[] getRemainders() {
        return remainders;
    }

    /** Returns the number of entries of the encoded event, which is 0 if all its digits are. */
    int getEntryCount() {
        return entryCount;
    }

    long getEntry(int index, long id) {
        return id << ID_SHIFT | entries[index];
    }

    private long encodeEntry(long column, long digit, long unit) {
        return (unit & ((1 << UNIT_BITS) - 1)) << UNIT_SHIFT | column << digitBits | (digit & ((1L << digitBits) - 1));
    }

    private static boolean isUnit(long value) {
        return value >> (UNIT_BITS - 1) == value >> 63;
    }
}
