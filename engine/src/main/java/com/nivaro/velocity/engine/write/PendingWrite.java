package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.request.PreparedWrite;
import org.jspecify.annotations.Nullable;

/** A write from its arrival at the owner until its command is proposed. */
public final class PendingWrite {
    static final String TIMED_OUT = "the request timed out before it was logged";

    private static final int BYTES_PER_WEIGHT = 1024;

    public final Request request;
    final PreparedWrite prepared;
    final byte[][] keys;

    /** By key; see {@link RecordLatches}. */
    final long[] latches;

    /** See {@link PreparedWrite#getSnapshotCount}. */
    final int snapshotCount;

    /** What it counts against {@code EngineOptions#maxPendingRequests}. */
    final int weight;

    /** The current value of each of {@link #keys}, complete once the lookup has finished. */
    final byte[] @Nullable [] stored;

    /** Whether a stored record is expected, as for a decision on an old event, so that its lookup reads the disk. */
    final boolean expectsRecord;

    /** What it counts against the {@code RecordBudget}, from its lookup until its command is applied. */
    long budgetBytes;

    /** The index of its command within the log entry. */
    int commandIndex;

    /** The number of completed checkpoints when its lookup began. */
    long checkpointCount;

    /** When it began to wait for the storage. */
    long lookupStartNanos;

    /** Why {@link #stored} is incomplete, or null. */
    @Nullable
    String lookupFailure;

    /** Whether it has just left a queue in which other writes still wait. */
    boolean delaysOthers;

    PendingWrite(Request request, PreparedWrite prepared, int bodyBytes, boolean expectsRecord) {
        weight = computeWeight(bodyBytes);
        this.expectsRecord = expectsRecord;
        this.request = request;
        this.prepared = prepared;
        keys = prepared.getRecordKeys();
        latches = new long[keys.length];
        snapshotCount = prepared.getSnapshotCount();
        stored = new byte[keys.length][];
    }

    /** Continues the request of {@code predecessor}; see {@link PreparedWrite#findSuccessor}. */
    PendingWrite(PendingWrite predecessor, PreparedWrite successor) {
        this(predecessor.request, successor, (predecessor.weight - 1) * BYTES_PER_WEIGHT, predecessor.expectsRecord);
    }

    /**
     * Returns false if it is too late for its next step. In a queue that is longer than the timeout, each
     * write reaches the head just before its deadline and none is answered in time, so one that {@link #delaysOthers}
     * needs a quarter of its timeout left. It may then use that time.
     */
    boolean tryStartWork(long nowNanos) {
        long marginNanos = delaysOthers ? (request.deadlineNanos() - request.startNanos()) / 4 : 0;
        delaysOthers = false;
        return nowNanos <= request.deadlineNanos() - marginNanos;
    }

    static int computeWeight(int bodyBytes) {
        return 1 + bodyBytes / BYTES_PER_WEIGHT;
    }
}
