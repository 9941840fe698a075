package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.util.Arrays;

/**
 * The Elias-Fano code of a page of entries, and one decoded page. A page has a header, each entry's low fingerprint bits
 * and ordinal, and each entry's high fingerprint bits in unary. Fingerprints are relative to the page's first.
 */
final class EntryPage {
    static final int MAX_ENTRY_COUNT = 2048;

    private static final int NEXT_FINGERPRINT_OFFSET = 8;
    private static final int COUNT_OFFSET = 16;
    private static final int HEADER_BITS = 20 * Byte.SIZE;
    private static final int CONTENT_BITS = PageFile.CONTENT_BYTES * Byte.SIZE;
    /** The widest field that one 8-byte access covers at any bit offset. */
    private static final int MAX_FIELD_BITS = 56;

    final long[] fingerprints = new long[MAX_ENTRY_COUNT];
    final long[] ordinals = new long[MAX_ENTRY_COUNT];
    int entryCount;
    long firstFingerprint;
    /** The first fingerprint after this page, or {@link Fingerprinter#END}. */
    long nextFingerprint;

    /** Returns the mean number of entries that fill a page, if fingerprints are {@code meanGap} apart. */
    static double estimateCapacity(long meanGap, int ordinalBits) {
        int lowBits = chooseLowBits(meanGap, 1);
        double entryBits = lowBits + ordinalBits + 1 + (double) meanGap / (1L << lowBits);
        return Math.min(MAX_ENTRY_COUNT, (CONTENT_BITS - HEADER_BITS) / entryBits);
    }

    /** Returns how many of the entries from {@code start} up to {@code end} fit in a page. */
    static int countFittingEntries(long[] fingerprints, int start, int end, int ordinalBits) {
        int fittingCount = 0;
        int excessiveCount = Math.min(end - start, MAX_ENTRY_COUNT) + 1;
        for (int count = excessiveCount - 1; count > fittingCount; count = (fittingCount + excessiveCount) >>> 1) {
            long span = fingerprints[start + count - 1] - fingerprints[start];
            int lowBits = chooseLowBits(span, count);
            if (HEADER_BITS + (long) count * (lowBits + ordinalBits + 1) + (span >>> lowBits) <= CONTENT_BITS) {
                fittingCount = count;
            } else {
                excessiveCount = count;
            }
        }
        return fittingCount;
    }

    /** Encodes {@code count} entries from {@code start}, which must fit. */
    static void encodePage(
            byte[] page, long[] fingerprints, long[] ordinals, int start, int count, int ordinalBits, long next) {
        long first = count == 0 ? next : fingerprints[start];
        int lowBits = count == 0 ? 0 : chooseLowBits(fingerprints[start + count - 1] - first, count);
        Arrays.fill(page, (byte) 0);
        LittleEndian.putLong(page, 0, first);
        LittleEndian.putLong(page, NEXT_FINGERPRINT_OFFSET, next);
        LittleEndian.putInt(page, COUNT_OFFSET, lowBits << Short.SIZE | count);
        int bitOffset = packFields(page, HEADER_BITS, fingerprints, start, count, first, lowBits);
        int unaryOffset = packFields(page, bitOffset, ordinals, start, count, 0, ordinalBits);
        for (int i = 0; i < count; i++) {
            int bitIndex = unaryOffset + i + (int) ((fingerprints[start + i] - first) >>> lowBits);
            page[bitIndex >>> 3] |= (byte) (1 << (bitIndex & 7));
        }
    }

    /**
     * Decodes the entries from {@code minFingerprint} up to {@code endFingerprint}. Returns false if {@code page} is no valid page of a run with these {@code addresses}.
     */
    boolean tryDecode(byte[] page, AddressTable addresses, long minFingerprint, long endFingerprint) {
        long first = LittleEndian.getLong(page, 0);
        firstFingerprint = first;
        int count = LittleEndian.getInt(page, COUNT_OFFSET) & 0xFFFF;
        int lowBits = LittleEndian.getInt(page, COUNT_OFFSET) >>> Short.SIZE;
        int ordinalBits = addresses.getOrdinalBits();
        int ordinalOffset = HEADER_BITS + count * lowBits;
        int unaryOffset = ordinalOffset + count * ordinalBits;
        nextFingerprint = LittleEndian.getLong(page, NEXT_FINGERPRINT_OFFSET);
        entryCount = 0;
        if (count > MAX_ENTRY_COUNT
                || lowBits > Fingerprinter.BITS
                || ordinalBits > MAX_FIELD_BITS
                || unaryOffset > CONTENT_BITS
                || first < 0
                || first > nextFingerprint
                || nextFingerprint > Fingerprinter.END
                || !tryDecodeHighBits(page, unaryOffset, count)
                || (count > 0 && fingerprints[count - 1] > Fingerprinter.END >>> lowBits)) {
            return false;
        }
        long maxOrdinal = addresses.getBlockCount() - 1;
        long previous = first;
        long signBits = 0;
        int index = 0;
        long minHighBits = (minFingerprint - first) >> lowBits;
        while (index < count && fingerprints[index] < minHighBits) {
            index++;
        }
        int decodedCount = 0;
        for (; index < count && previous < endFingerprint; index++) {
            long fingerprint =
                    first + (fingerprints[index] << lowBits) + getBits(page, HEADER_BITS + index * lowBits, lowBits);
            long ordinal = getBits(page, ordinalOffset + index * ordinalBits, ordinalBits);
            if (fingerprint >= minFingerprint && fingerprint < endFingerprint) {
                fingerprints[decodedCount] = fingerprint;
                ordinals[decodedCount++] = ordinal;
            }
            signBits |= (fingerprint - previous) | (maxOrdinal - ordinal);
            previous = fingerprint;
        }
        entryCount = decodedCount;
        return signBits >= 0 && previous <= nextFingerprint;
    }

    void decodePage(
            byte[] page,
            AddressTable addresses,
            long minFingerprint,
            long endFingerprint,
            PageFile file,
            long pageIndex)
            throws DamagedStoreException {
        boolean isLast = pageIndex == file.pageCount() - 1;
        if (!tryDecode(page, addresses, minFingerprint, endFingerprint)
                || isLast != (nextFingerprint == Fingerprinter.END)) {
            throw file.reportDamage(pageIndex, "is malformed");
        }
    }

    private boolean tryDecodeHighBits(byte[] page, int unaryOffset, int count) {
        int index = 0;
        for (int offset = 0; index < count; offset += MAX_FIELD_BITS) {
            int width = Math.min(MAX_FIELD_BITS, CONTENT_BITS - unaryOffset - offset);
            if (width <= 0) {
                return false;
            }
            for (long bits = getBits(page, unaryOffset + offset, width); bits != 0 && index < count; bits &= bits - 1) {
                fingerprints[index] = (long) offset + Long.numberOfTrailingZeros(bits) - index;
                index++;
            }
        }
        return true;
    }

    private static int chooseLowBits(long span, int count) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(span / count | 1);
    }

    /** Stores the low {@code width} bits of each value less {@code base}, and returns the bit offset after them. */
    private static int packFields(
            byte[] page, int startBit, long[] values, int start, int count, long base, int width) {
        long mask = (1L << width) - 1;
        long pendingBits = page[startBit >>> 3] & 0xFF;
        int bitOffset = startBit;
        for (int i = start; i < start + count; i++) {
            long word = pendingBits | ((values[i] - base) & mask) << (bitOffset & 7);
            LittleEndian.putLong(page, bitOffset >>> 3, word);
            pendingBits = word >>> (((bitOffset & 7) + width) & ~7);
            bitOffset += width;
        }
        return bitOffset;
    }

    private static long getBits(byte[] page, int bitOffset, int width) {
        return (LittleEndian.getLong(page, bitOffset >>> 3) >>> (bitOffset & 7)) & ((1L << width) - 1);
    }
}
