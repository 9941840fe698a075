package com.nivaro.velocity.engine.context;

import java.util.concurrent.TimeUnit;

/**
 * Limits the backfills of all partitions that one shard owns to 100 batches, and so 25,600 events, per second. A batch
 * passes through the same queues as clients' writes, so its duration measures their load, and a slow one delays the next.
 */
public final class BackfillPacer {
    public static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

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
        long pauseNanos = Math.min(MAX_PAUSE_NANOS, PAUSE_PER_BATCH_DURATION * (nowNanos - startNanos));
        nextBatchNanos = Math.max(nextBatchNanos, nowNanos + pauseNanos);
    }
}
