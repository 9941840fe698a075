package com.nivaro.velocity.testkit.workload;

/**
 * Ranks from 0 whose probability is proportional to {@code (rank + 1) ^ -exponent}. It inverts the integral of that
 * curve, so it needs no table; at exponent 0.7 the first rank is 6% too likely and the others are within 1.5%.
 */
public final class ZipfDistribution {
    /** The integral has another form at exponent 1; a nearby exponent is indistinguishable. */
    private static final double MIN_POWER = 1e-6;

    private final int rankCount;
    private final double inversePower;
    private final double lowerBound;
    private final double range;

    public ZipfDistribution(int rankCount, double exponent) {
        double power = Math.abs(1 - exponent) < MIN_POWER ? MIN_POWER : 1 - exponent;
        this.rankCount = rankCount;
        inversePower = 1 / power;
        lowerBound = Math.pow(0.5, power);
        range = Math.pow(rankCount + 0.5, power) - lowerBound;
    }

    /** Returns the rank at {@code quantile}, which is from 0 to 1. */
    public int findRank(double quantile) {
        return Math.min(rankCount - 1, (int) (Math.pow(lowerBound + quantile * range, inversePower) - 0.5));
    }
}
