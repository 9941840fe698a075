package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.protocol.MonotonicClock;

/** Limits how long one connection's requests occupy their shard without a break. Confined to the connection's thread. */
final class TimeSlice {
    /** The clock is read once for this many frames. */
    private static final int FRAMES_PER_TIME_CHECK = 16;

    private int frameCount;
    private long startNanos;
    private boolean isExpired;

    /** Counts a frame of a slice that has not expired, and returns false if the slice expires before that frame. */
    boolean tryAddFrame() {
        if (++frameCount % FRAMES_PER_TIME_CHECK == 0) {
            long nowNanos = MonotonicClock.nanoTime();
            if (frameCount == FRAMES_PER_TIME_CHECK) {
                startNanos = nowNanos;
            } else {
                isExpired = nowNanos - startNanos > InputScheduler.TIME_SLICE_NANOS;
            }
        }
        return !isExpired;
    }

    /** Returns whether the connection must read nothing until {@link #renew}. */
    boolean isExpired() {
        return isExpired;
    }

    /** Ends a run of frames. An expired slice stays expired. */
    void endInput() {
        frameCount = 0;
    }

    void renew() {
        isExpired = false;
        frameCount = 0;
    }
}
