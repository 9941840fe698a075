package com.nivaro.velocity.processor.expression;

/** Packs the start and the length of a string or collection in its arena into a {@code long}. 0 is an empty range. */
final class Ranges {
    private Ranges() {}

    static long createRange(int start, int length) {
        return (long) start << Integer.SIZE | length;
    }

    static int getStart(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    static int getLength(long range) {
        return (int) range;
    }

    static int getEnd(long range) {
        return getStart(range) + getLength(range);
    }
}
