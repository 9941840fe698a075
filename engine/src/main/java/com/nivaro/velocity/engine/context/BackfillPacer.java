package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.engine.host.BackgroundWork;
import com.nivaro.velocity.engine.host.ShardHost;
import java.util.concurrent.TimeUnit;

/** Limits the backfills of all partitions that one shard owns to the rate of {@link BackgroundWork#BACKFILL}. */
public final class BackfillPacer {
    /** A shard that polls this much later than a step was due loses no rate. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ShardHost host;
    private long nextStepNanos;
    private boolean hasRefused;

    public BackfillPacer(ShardHost host, long nowNanos) {
        this.host = host;
        nextStepNanos = nowNanos;
    }

    public long getNextStepNanos() {
        return nextStepNanos;
    }

    /** Returns whether a step may start now. It must then be {@linkplain #chargeEvents charged}. */
    public boolean isStepDue(long nowNanos) {
        hasRefused |= nowNanos < nextStepNanos;
        return nowNanos >= nextStepNanos;
    }

    public void chargeEvents(long eventCount, long nowNanos) {
        double eventsPerSecond = host.acquireRate(BackgroundWork.BACKFILL, hasRefused);
        hasRefused = false;
        nextStepNanos =
                Math.max(nextStepNanos, nowNanos - MAX_CREDIT_NANOS) + (long) (eventCount * 1e9 / eventsPerSecond);
    }
}
