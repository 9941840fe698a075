package com.nivaro.velocity.processor.window.expiry;

/**
 * The format of a run: a block of 64-bit words in time order. A negative word is a marker with the time of the entries
 * that follow it. The first word is a marker, and the last is {@link #END_MARKER}.
 */
final class Run {
    static final int MAX_WORD_COUNT = 4096;
    static final long END_MARKER = -1;

    private Run() {}

    static boolean isMarker(long word) {
        return word < 0;
    }

    /** {@code time} is within 2^61 of 0. */
    static long encodeMarker(long time) {
        return time + Long.MIN_VALUE / 2;
    }

    static long decodeTime(long marker) {
        return marker == END_MARKER ? TimeHeap.NEVER : marker - Long.MIN_VALUE / 2;
    }
}
