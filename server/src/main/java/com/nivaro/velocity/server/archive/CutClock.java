package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.storage.archive.ArchiveCut;
import java.util.concurrent.TimeUnit;

/**
 * Dates the cuts of a follower. Disputed cluster time is only a lower bound, and can be hours back. A cut with that time would
 * be restored in place of an earlier one, and would let the pruning delete the retained cuts before it.
 */
final class CutClock {
    private long lastMillis;
    private long lastNanos;
    private boolean hasNanos;

    /** {@code latestCutMillis} is the time of the archive's latest cut, or 0. */
    CutClock(long latestCutMillis) {
        lastMillis = latestCutMillis;
    }

    /**
     * Returns {@code clusterMillis}, unless both the local wall clock and the time that has elapsed since the last cut
     * contradict it. No elapsed time is known for the first cut, where a time before the archive's latest cut does that.
     */
    long computeCutMillis(long clusterMillis, long wallMillis, long nowNanos) {
        long continuedMillis = hasNanos
                ? lastMillis + TimeUnit.NANOSECONDS.toMillis(nowNanos - lastNanos)
                : clusterMillis < lastMillis ? Math.max(wallMillis, lastMillis) : clusterMillis;
        long localMillis = Math.min(wallMillis, continuedMillis);
        lastMillis = ArchiveCut.selectLaterTime(clusterMillis, localMillis);
        lastNanos = nowNanos;
        hasNanos = true;
        return lastMillis;
    }
}
