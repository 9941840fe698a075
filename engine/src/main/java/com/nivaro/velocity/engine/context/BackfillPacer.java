package com.nivaro.velocity.engine.context;

import java.util.concurrent.TimeUnit;

/**
 * Limits the backfills of all partitions that one shard owns to 100 batches, and so 25,600 events, per second. A batch
 * passes through the same queues as clients' writes, so its excess duration measures their load, and delays the next.
 */
public final class BackfillPacer {
    public static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A scan, a lookup, an fsync and a round trip between zones can take this long without any queue. */
    private static final long NORMAL_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int PAUSE_PER_BATCH_DURATION = 2;
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long nextBatchNanos;

    public BackfillPacer(long nowNanos) {
        nextBatchNanos = nowNanos;
    }

    public long getNextBatchNanos() {
        return nextBatchNanos;
    }

    public void recordStart(long nowNanos) {
        nextBatchNanos = nowNanos + INTERVAL_NANOS;
    }

    public void recordCompletion(long startNanos, long nowNanos) {
        long excessNanos = nowNanos - startNanos - NORMAL_BATCH_NANOS;
        long pauseNanos = Math.clamp(PAUSE_PER_BATCH_DURATION * excessNanos, 0, MAX_PAUSE_NANOS);
        nextBatchNanos = Math.max(nextBatchNanos, nowNanos + pauseNanos);
    }
}
