package com.nivaro.velocity.processor.window.expiry;

import java.util.Arrays;

/** A Bloom filter, with one bit for each, of the prefixes of a queue's entries through some time. */
final class DueFilter {
    private static final int BIT_COUNT_BITS = 15;

    private final int shift;
    private long[] words = {};
    private long endTime = Edge.NO_TIME;

    /** An entry's prefix is its bits from {@code shift} on. */
    DueFilter(int shift) {
        this.shift = shift;
    }

    long getEndTime() {
        return endTime;
    }

    /** Starts again, for the entries through {@code time}. */
    void reset(long time) {
        if (words.length == 0) {
            words = new long[(1 << BIT_COUNT_BITS) / Long.SIZE];
        }
        Arrays.fill(words, 0);
        endTime = time;
    }

    void addEntry(long entry) {
        int bit = getBit(entry >>> shift);
        words[bit >>> 6] |= 1L << bit;
    }

    void addAllPrefixes() {
        Arrays.fill(words, -1);
    }

    boolean mayContain(long prefix) {
        int bit = getBit(prefix);
        return ((words[bit >>> 6] >>> bit) & 1) != 0;
    }

    private static int getBit(long prefix) {
        return ((int) prefix * 0x9E3779B9) >>> (Integer.SIZE - BIT_COUNT_BITS);
    }
}
