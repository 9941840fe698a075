package com.nivaro.velocity.engine;

import java.util.concurrent.TimeUnit;

/** Limits the backfills of all partitions that one shard owns to 100 batches, and so 25,600 events, per second. */
final class BackfillPacer {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private long nextBatchNanos;

    BackfillPacer(long nowNanos) {
        nextBatchNanos = nowNanos;
    }

    long getNextBatchNanos() {
        return nextBatchNanos;
    }

    void recordBatch(long nowNanos) {
        nextBatchNanos = nowNanos + INTERVAL_NANOS;
    }
}
