package com.nivaro.velocity.processor.window;

/**
 * For each column, the sum of value × hash of the time over a set of {@linkplain EntryCodec entries}. It is linear in the
 * values, so an event and its correction have the checksum of the corrected event.
 */
final class TimeChecksums {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final EntryCodec codec;
    private final long[] checksumByColumn;

    TimeChecksums(EntryCodec codec) {
        this.codec = codec;
        checksumByColumn = new long[codec.getColumnCount()];
    }

    /** Adds an entry if {@code sign} is 1, and removes it if {@code sign} is -1. */
    void addEntry(long time, long entry, long sign) {
        long product = time * MULTIPLIER;
        long weight = sign * ((product ^ product >>> Integer.SIZE) | 1);
        checksumByColumn[codec.getDigitColumn(entry)] += weight * codec.getDigit(entry);
        checksumByColumn[codec.getUnitColumn(entry)] += weight * EntryCodec.getUnit(entry);
    }

    long getChecksum(int column) {
        return checksumByColumn[column];
    }
}
