package com.nivaro.velocity.storage.history.index;

/**
 * The share of a node's queries that id ranges do not answer, and the number of planes that this makes unnecessary. It is
 * common to all partitions, so a follower has the planes that it would need as the owner.
 */
final class ProbeShare {
    /** The number of pairs of a key and a run in one sample. */
    static final int SAMPLE_SIZE = 1 << 18;

    /** Leaves at least 4 planes, which serve until the others are loaded again. */
    static final int MAX_OMITTED_PLANE_COUNT = 8;

    /** The peak halves in 140 samples, so planes are not reloaded for every burst. */
    private static final double PEAK_DECAY = 0.995;

    private static final double HYSTERESIS_FACTOR = 1.25;

    /** Negative until the first sample. */
    private volatile double peakShare = -1;

    /** Any thread may call it, without a lock or an allocation. One of two concurrent samples may be lost. */
    void addSample(double share) {
        peakShare = Math.max(share, peakShare * PEAK_DECAY);
    }

    /** Returns the count that follows {@code previousCount}. Half the probes need one plane less for as many reads. */
    int computeOmittedPlaneCount(int previousCount) {
        double share = peakShare;
        return share < 0
                ? 0
                : Math.clamp(previousCount, countHalvings(share * HYSTERESIS_FACTOR), countHalvings(share));
    }

    private static int countHalvings(double share) {
        return Math.clamp(-1L - Math.getExponent(share), 0, MAX_OMITTED_PLANE_COUNT);
    }
}
