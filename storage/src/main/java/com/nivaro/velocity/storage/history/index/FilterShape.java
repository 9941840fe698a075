package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * The dimensions of a homogeneous ribbon filter. A key selects 64 consecutive slots of one shard, and is absent if the
 * parity of its coefficients' slots is odd in any bit plane. Each plane thus halves the false positives by itself.
 * On disk the filter is a sequence of words: by shard, then by plane.
 */
record FilterShape(int planeCount, int shardCount, int shardWordCount) {
    /** Planes are solved, and interleaved in memory, in groups of this size. */
    static final int GROUP_PLANE_COUNT = 4;

    static final int MAX_PLANE_COUNT = 16;
    static final int MAX_SHARD_WORD_COUNT = 2048;
    static final int PAGE_WORD_COUNT = PageFile.CONTENT_BYTES / Long.BYTES;

    FilterShape {
        if (planeCount < 1
                || planeCount > MAX_PLANE_COUNT
                || shardCount < 1
                || shardWordCount < 2
                || shardWordCount > MAX_SHARD_WORD_COUNT) {
            throw new MalformedDataException("invalid filter with planeCount=%s, shardCount=%s and shardWordCount=%s"
                    .formatted(planeCount, shardCount, shardWordCount));
        }
    }

    /** The spare slots are those that Dillinger and Walzer give for a homogeneous ribbon of width 64. */
    static FilterShape forKeys(long keyCount, int planeCount) {
        double slotsPerKey = 1 + (4 + planeCount / 4.0) / Long.SIZE;
        long startWordCount = (long) Math.ceil(keyCount * slotsPerKey / Long.SIZE);
        int shardCount = Math.toIntExact(Math.ceilDiv(startWordCount, MAX_SHARD_WORD_COUNT - 1));
        return new FilterShape(planeCount, shardCount, (int) Math.ceilDiv(startWordCount, shardCount) + 1);
    }

    /** The finalizer of SplitMix64, with the first coefficient set. */
    static long computeCoefficients(long fingerprint) {
        long mixed = (fingerprint ^ (fingerprint >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return (mixed ^ (mixed >>> 31)) | 1;
    }

    /** Monotonic in {@code fraction} (see {@link Slice#computeScale}), so a merge builds one shard at a time. */
    long computeStartSlot(long fraction) {
        long shardSlotCount = (long) shardWordCount * Long.SIZE;
        return Math.unsignedMultiplyHigh(fraction, shardCount) * shardSlotCount
                + Math.unsignedMultiplyHigh(fraction * shardCount, shardSlotCount - Long.SIZE);
    }

    long getPlaneBytes() {
        return (long) shardCount * shardWordCount * Long.BYTES;
    }

    long countPages() {
        return Math.ceilDiv((long) shardCount * shardWordCount * planeCount, PAGE_WORD_COUNT);
    }
}
