package com.nivaro.velocity.processor.window.tree;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.protocol.Limits;

/**
 * Encodes an event as 64-bit entries, and sums entries.
 *
 * <pre>
 * | time modulo the span | column: 1 to 6 | scale: 2 | digit: 17 or more | unit: 2 | unused: 0 or 8 | merged units: 8 |
 * </pre>
 *
 * An entry adds {@code digit << scale * (digitBits - 1)} to its column and both kinds of units to column {@code column ^
 * 1}; all are signed. A count and an amount therefore share one entry. A value that exceeds a digit takes several
 * entries of equal time, so there is no separate wide format and no sum of entries has to fit in one. Only {@link
 * #mergeEntries} sets bits below the unit, so the other entries can be packed into their 6 or 7 high bytes.
 *
 * <p>The entries of a block are less than {@link #getSpanMillis} apart, so its newest time determines their times.
 */
public final class EntryCodec {
    private static final int UNIT_BITS = 2;
    private static final int SCALE_BITS = 2;
    private static final int SCALE_COUNT = 1 << SCALE_BITS;

    /** Four digits of this size cover 64 bits. */
    private static final int MIN_DIGIT_BITS = 17;

    /** Entries take a seventh byte unless an amount of 524,287 fits in six. */
    private static final int PREFERRED_DIGIT_BITS = 20;

    private final int packedBytes;
    private final int unitShift;
    private final int columnCount;
    private final int columnMask;
    private final int digitBits;
    private final int scaleShift;
    private final int columnShift;
    private final int timeShift;

    public EntryCodec(WindowSpec window) {
        columnCount = window.columnCount();
        int columnBits = countBits(Math.max(1, columnCount - 1));
        // Half of the span covers all live times of a key; see EntryRings.
        int timeBits = countBits(window.windowMillis() + Limits.MAX_FUTURE_MILLIS) + 1;
        int otherBits = timeBits + columnBits + SCALE_BITS + UNIT_BITS;
        packedBytes = otherBits + PREFERRED_DIGIT_BITS <= 6 * Byte.SIZE ? 6 : 7;
        unitShift = Long.SIZE - packedBytes * Byte.SIZE;
        digitBits = Math.max(packedBytes * Byte.SIZE - otherBits, MIN_DIGIT_BITS);
        scaleShift = unitShift + UNIT_BITS + digitBits;
        columnShift = scaleShift + SCALE_BITS;
        timeShift = columnShift + columnBits;
        columnMask = (1 << columnBits) - 1;
    }

    /** Returns the bits of a word that belong to the entry in its high {@code entryBytes}. */
    static long getEntryMask(int entryBytes) {
        return -1L << (Long.SIZE - entryBytes * Byte.SIZE);
    }

    int getPackedBytes() {
        return packedBytes;
    }

    int getColumnCount() {
        return columnCount;
    }

    int getMaxEntriesPerEvent() {
        return columnCount * SCALE_COUNT;
    }

    /** Returns a power of two. */
    long getSpanMillis() {
        return 1L << (Long.SIZE - timeShift);
    }

    long decodeTime(long entry, long newestTime) {
        return newestTime - ((newestTime - (entry >>> timeShift)) & (-1L >>> timeShift));
    }

    /** Writes the entries of an event to {@code entries} and returns their count, which is 0 if all values are 0. */
    int encodeEvent(long time, long[] values, int firstColumn, long[] entries) {
        int entryCount = 0;
        for (int column = 0; column < columnCount; column += 2) {
            long even = values[firstColumn + column];
            long odd = column + 1 < columnCount ? values[firstColumn + column + 1] : 0;
            if (isUnit(even)) {
                entryCount = encodeValue(time, column + 1, odd, even, entries, entryCount);
            } else if (isUnit(odd)) {
                entryCount = encodeValue(time, column, even, odd, entries, entryCount);
            } else {
                entryCount = encodeValue(time, column, even, 0, entries, entryCount);
                entryCount = encodeValue(time, column + 1, odd, 0, entries, entryCount);
            }
        }
        return entryCount;
    }

    /** Returns whether {@link #mergeEntries} can represent the sum of two entries of equal time. */
    boolean canMerge(long first, long second) {
        long units = getUnits(first) + getUnits(second);
        return (first ^ second) >>> scaleShift == 0
                && units == (byte) units
                && fitsDigit(getDigit(first) + getDigit(second));
    }

    long mergeEntries(long first, long second) {
        return (first & -1L << scaleShift)
                | encodePayload(getDigit(first) + getDigit(second), 0)
                | ((getUnits(first) + getUnits(second)) & 0xFF);
    }

    /**
     * Adds the entries of a block whose time exceeds {@code cutoff} to the 128-bit totals from {@code totalsIndex}. The
     * first entry is the high {@code entryBytes} of the word at {@code address}.
     */
    void sumEntries(
            long address,
            int entryCount,
            int entryBytes,
            long newestTime,
            long cutoff,
            long[] totals,
            int totalsIndex) {
        long entryMask = getEntryMask(entryBytes);
        // An entry is live if its distance below the newest time's greatest entry is less than 2 * liveRange.
        // Both sides are halved, because the unsigned range may be 2^64.
        long greatestEntry = newestTime << timeShift | ((1L << timeShift) - 1);
        long liveRange = Math.clamp(newestTime - cutoff, 0, getSpanMillis()) << (timeShift - 1);
        long scaleMask = (long) (SCALE_COUNT - 1) << scaleShift;
        long selectorMask = (long) (columnMask - 1) << columnShift | scaleMask;
        long allBits = 0;
        for (int column = 0; column < columnCount; column += 2) {
            long selector = (long) column << columnShift;
            long pairSum = 0;
            long oddSum = 0;
            // Branch-free and in registers. An entry that is expired, scaled or of another pair of columns becomes 0.
            for (int index = 0; index < entryCount; index++) {
                long entry = RawMemory.getLong(address + (long) index * entryBytes) & entryMask;
                allBits |= entry;
                entry &= ((((greatestEntry - entry) >>> 1) - liveRange) & (((entry & selectorMask) ^ selector) - 1))
                        >> 63;
                long digit = getDigit(entry);
                long units = getUnits(entry);
                long oddMask = entry << (63 - columnShift) >> 63;
                pairSum += digit + units;
                oddSum += units ^ ((digit ^ units) & oddMask);
            }
            Int128.addTo(totals, totalsIndex + 2 * column, pairSum - oddSum, (pairSum - oddSum) >> 63);
            if (column + 1 < columnCount) {
                Int128.addTo(totals, totalsIndex + 2 * column + 2, oddSum, oddSum >> 63);
            }
        }
        if ((allBits & scaleMask) != 0) {
            sumScaledEntries(address, entryCount, entryBytes, newestTime, cutoff, totals, totalsIndex);
        }
    }

    /** A scaled entry has no units. */
    private void sumScaledEntries(
            long address,
            int entryCount,
            int entryBytes,
            long newestTime,
            long cutoff,
            long[] totals,
            int totalsIndex) {
        for (int index = 0; index < entryCount; index++) {
            long entry = RawMemory.getLong(address + (long) index * entryBytes);
            int shift = ((int) (entry >>> scaleShift) & (SCALE_COUNT - 1)) * (digitBits - 1);
            if (shift != 0 && decodeTime(entry, newestTime) > cutoff) {
                int column = (int) (entry >>> columnShift) & columnMask;
                long digit = getDigit(entry);
                Int128.addTo(totals, totalsIndex + 2 * column, digit << shift, digit >> (Long.SIZE - shift));
            }
        }
    }

    private int encodeValue(long time, int column, long value, long unit, long[] entries, int entryCount) {
        long header = time << timeShift | (long) column << columnShift;
        for (; !fitsDigit(value); value >>= digitBits - 1) {
            entries[entryCount++] = header | encodePayload(value & ((1L << (digitBits - 1)) - 1), unit);
            header += 1L << scaleShift;
            unit = 0;
        }
        if ((value | unit) != 0) {
            entries[entryCount++] = header | encodePayload(value, unit);
        }
        return entryCount;
    }

    private long encodePayload(long digit, long unit) {
        return ((digit & ((1L << digitBits) - 1)) << UNIT_BITS | (unit & ((1 << UNIT_BITS) - 1))) << unitShift;
    }

    private static boolean isUnit(long value) {
        return value >> (UNIT_BITS - 1) == value >> 63;
    }

    private long getUnits(long entry) {
        return (entry << (Long.SIZE - UNIT_BITS - unitShift) >> (Long.SIZE - UNIT_BITS)) + (byte) entry;
    }

    private long getDigit(long entry) {
        return entry << (Long.SIZE - scaleShift) >> (Long.SIZE - digitBits);
    }

    private boolean fitsDigit(long value) {
        return value >> (digitBits - 1) == value >> 63;
    }

    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
