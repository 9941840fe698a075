package com.nivaro.velocity.storage.history.segment.dictionary;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;

/** Tells whether the values of a field repeat often enough for dictionary entries to save space. */
final class RepetitionEstimator {
    private static final double MIN_REPEATED_SHARE = 0.25;

    /** A sketch of 1 KiB, with a standard error of 2.4%. */
    private static final int PRECISION = 10;

    /** The estimate starts again after this many values, so it follows a field whose values change. */
    private static final int MAX_VALUE_COUNT = 1 << 24;

    private final UltraLogLog distinctValues = UltraLogLog.create(PRECISION);
    private long valueCount;

    /** Values that were found in the dictionary, which has older ones than the sketch. */
    private long foundCount;

    /** Adds the hashes of values, and returns whether the field repeats. */
    boolean addValues(long[] hashes, int count) {
        if (valueCount >= MAX_VALUE_COUNT) {
            distinctValues.reset();
            valueCount = 0;
            foundCount = 0;
        }
        for (int index = 0; index < count; index++) {
            distinctValues.add(hashes[index]);
        }
        valueCount += count;
        return Math.max((double) foundCount, (double) valueCount - distinctValues.getDistinctCountEstimate())
                >= MIN_REPEATED_SHARE * (double) valueCount;
    }

    void addFoundCount(int count) {
        foundCount += count;
    }
}
