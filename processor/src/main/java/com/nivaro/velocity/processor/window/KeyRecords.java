package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.Prefetcher;

/** The records that hold the entries of a {@link WindowStore}'s aggregate tables while those of a key are few. */
public interface KeyRecords extends AutoCloseable {
    /** Loads the state of these keys into the cache, including their entries in the tables. */
    void prefetchKeys(int[] hashes, int hashCount, Prefetcher prefetcher);

    /** Frees a bounded part of what has expired, and returns whether more is due. */
    boolean sweepSlice(long logTime);

    long getKeyCount();

    /** Returns the fraction of the addressable memory that is in use. */
    double getFillRatio();

    long getAllocatedBytes();

    @Override
    void close();
}
