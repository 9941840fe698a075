package com.nivaro.velocity.protocol;

/**
 * Keeps the metadata's numbers rising when the metadata group loses entries. The count of such losses is the upper half
 * of the metadata's version, the map's version, the schema's revision and the schema's version on the wire. See {@code
 * journal/design/metadata-loss.md}.
 */
public final class LossCounts {
    private LossCounts() {}

    /** Returns a number above every one that was used before loss number {@code lossCount}. */
    public static long getFirstNumber(long lossCount) {
        return lossCount << Integer.SIZE;
    }

    public static long getLossCount(long number) {
        return number >>> Integer.SIZE;
    }
}
