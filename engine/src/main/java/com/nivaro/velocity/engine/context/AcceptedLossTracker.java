package com.nivaro.velocity.engine.context;

import java.util.concurrent.TimeUnit;

/**
 * When a shard has learned from the metadata of accepted data loss, which can take the binding of a running decision.
 * See {@code journal/bugs/idempotency/decisions-across-a-data-loss.md}.
 */
public final class AcceptedLossTracker {
    /** The time in which the other nodes get the same metadata, and commit the decisions that they had logged. */
    private static final long PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long reachedEpoch;
    private long recordedNanos = Instants.NEVER;

    public void recordReachedEpoch(long epoch, long nowNanos) {
        if (epoch > reachedEpoch) {
            recordedNanos = nowNanos;
        }
        reachedEpoch = epoch;
    }

    public long getReachedEpoch() {
        return reachedEpoch;
    }

    public boolean hasRecordedLossSince(long nanos) {
        return nanos <= recordedNanos;
    }

    /** Returns whether a loss is known, or may have happened while a request or the shard waited for {@code delayNanos}. */
    public boolean mayHaveLostBindings(long delayNanos) {
        return reachedEpoch > 0 || delayNanos >= PROPAGATION_NANOS / 2;
    }
}
