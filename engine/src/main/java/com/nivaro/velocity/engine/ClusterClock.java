package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ClusterLayout;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Estimates cluster time: the second-highest of the three zones' wall clocks, so that one wrong clock changes nothing.
 * Samples are extrapolated on the monotonic clock, so a zone that goes silent keeps its estimate.
 */
final class ClusterClock {
    /** A sample that is further behind the estimate than this was delayed, unless later samples agree with it. */
    private static final long DELAY_TOLERANCE_MILLIS = 50;

    private static final long STEP_CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Two clocks that disagree cannot tell which is wrong, so the third is awaited for this long after start. */
    private static final long THIRD_ZONE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long AGREEMENT_MILLIS = 1_000;
    private static final long UNKNOWN = Long.MIN_VALUE;

    private final long startNanos;

    /** By zone: its wall clock minus this node's time since start. */
    private final long[] offsetMillis = new long[ClusterLayout.ZONE_COUNT];

    private final long[] behindSinceNanos = new long[ClusterLayout.ZONE_COUNT];
    private long clusterOffsetMillis = UNKNOWN;

    ClusterClock(long nowNanos) {
        startNanos = nowNanos;
        Arrays.fill(offsetMillis, UNKNOWN);
        Arrays.fill(behindSinceNanos, UNKNOWN);
    }

    void addSample(int zoneIndex, long wallMillis, long nowNanos) {
        long offset = wallMillis - getElapsedMillis(nowNanos);
        boolean behind = offset + DELAY_TOLERANCE_MILLIS < offsetMillis[zoneIndex];
        if (behind && behindSinceNanos[zoneIndex] == UNKNOWN) {
            behindSinceNanos[zoneIndex] = nowNanos;
        } else if (!behind || nowNanos - behindSinceNanos[zoneIndex] >= STEP_CONFIRMATION_NANOS) {
            offsetMillis[zoneIndex] = offset;
            behindSinceNanos[zoneIndex] = UNKNOWN;
        }
        long[] sorted = offsetMillis.clone();
        Arrays.sort(sorted);
        if (sorted[0] != UNKNOWN
                || sorted[2] - AGREEMENT_MILLIS <= sorted[1]
                || nowNanos - startNanos >= THIRD_ZONE_TIMEOUT_NANOS) {
            clusterOffsetMillis = sorted[1];
        }
    }

    /** Returns whether enough zones have been heard for {@link #getTimeMillis}. */
    boolean isKnown() {
        return clusterOffsetMillis != UNKNOWN;
    }

    long getTimeMillis(long nowNanos) {
        return clusterOffsetMillis + getElapsedMillis(nowNanos);
    }

    private long getElapsedMillis(long nowNanos) {
        return (nowNanos - startNanos) / 1_000_000;
    }
}
