package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.protocol.NodeAddress;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one replica's copy with the source whose files it has begun, because another has other files. The more time the
 * copy has taken, the longer it waits for that source. One fetch at a time uses it.
 */
final class FetchProgress {
    /** An attempt that receives less may have received only a listing and a manifest. */
    static final long MIN_PROGRESS_BYTES = 8L << 20;

    /** Exceeds the time that a node needs to restart. */
    private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long MIN_URGENT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_WAIT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private int sourceNodeId = NodeAddress.NO_NODE;
    private boolean hasFailed;
    private long copyNanos;
    private long lastProgressNanos;

    /**
     * Returns the source of the next attempt. Waiting for as long as the copy has run costs at most twice the time that
     * the better choice would.
     *
     * @param isUrgent whether writes wait for the copy
     */
    int selectSource(int requestedNodeId, boolean isUrgent, long nowNanos) {
        long waitNanos = Math.clamp(copyNanos, isUrgent ? MIN_URGENT_WAIT_NANOS : MIN_WAIT_NANOS, MAX_WAIT_NANOS);
        return sourceNodeId != NodeAddress.NO_NODE && nowNanos - lastProgressNanos < waitNanos
                ? sourceNodeId
                : requestedNodeId;
    }

    void recordFailure(int nodeId, long receivedBytes, long startNanos, long endNanos) {
        if (receivedBytes >= MIN_PROGRESS_BYTES) {
            copyNanos = (nodeId == sourceNodeId ? copyNanos : 0) + endNanos - startNanos;
            sourceNodeId = nodeId;
            lastProgressNanos = endNanos;
        }
    }

    /** Returns whether an attempt has failed since the last complete copy. */
    boolean hasFailed() {
        return hasFailed;
    }

    void recordResult(boolean isReceived) {
        hasFailed = !isReceived;
        if (isReceived) {
            forgetSource();
        }
    }

    /** Call it when the source is damaged. */
    void forgetSource() {
        sourceNodeId = NodeAddress.NO_NODE;
    }
}
