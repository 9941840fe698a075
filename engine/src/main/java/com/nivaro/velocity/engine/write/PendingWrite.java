package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.request.PreparedWrite;
import org.jspecify.annotations.Nullable;

/** A write from its arrival at the owner until its command is proposed. */
public final class PendingWrite {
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

    /** When its read from storage began. */
    long lookupStartNanos;

    /** Whether the storage has failed to read a record, so that {@link #stored} is incomplete. */
    boolean hasFailedLookup;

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

    static int computeWeight(int bodyBytes) {
        return 1 + bodyBytes / BYTES_PER_WEIGHT;
    }
}
