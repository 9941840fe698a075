package com.nivaro.velocity.server.creation;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.MetadataState;

/**
 * A waiting node's consent that one restored node chooses the cluster's id. That node needs the locks of a majority, so no
 * two choose. See {@code journal/restore-with-two-zones.md}. Not thread-safe.
 */
final class RestoreLock {
    private int holderId = NO_NODE;
    private long attemptId;

    /** Returns false if another node holds the lock. A later attempt of the holder replaces its earlier one. */
    boolean tryAcquire(int nodeId, long newAttemptId) {
        if (holderId != NO_NODE && holderId != nodeId) {
            return false;
        }
        holderId = nodeId;
        attemptId = newAttemptId;
        return true;
    }

    void release(int nodeId, long releasedAttemptId) {
        if (holderId == nodeId && attemptId == releasedAttemptId) {
            holderId = NO_NODE;
        }
    }

    /** Returns whether the id of {@code state} was drawn while this process waited, so that it has never served under it. */
    boolean isOriginOf(MetadataState state) {
        return holderId != NO_NODE && state.layout().getClusterId().getMostSignificantBits() == attemptId;
    }
}
