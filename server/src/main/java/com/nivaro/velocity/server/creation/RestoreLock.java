package com.nivaro.velocity.server.creation;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.storage.wal.MarkerFile;
import org.jspecify.annotations.Nullable;

/**
 * A waiting node's consent that one restored node chooses the cluster's id. That node needs the locks of a majority, so no
 * two choose. See {@code journal/restore-with-two-zones.md}. Not thread-safe.
 */
final class RestoreLock {
    private final @Nullable MarkerFile marker;
    private int holderId = NO_NODE;
    private long attemptId;

    /** Creates a lock that ends with the process. */
    RestoreLock() {
        marker = null;
    }

    /** Continues the lock that an earlier process has stored in {@code marker}. */
    RestoreLock(MarkerFile marker) {
        this.marker = marker;
        holderId = marker.getLockHolderId();
        attemptId = marker.getLockAttemptId();
    }

    int getHolderId() {
        return holderId;
    }

    /** Returns the last attempt that acquired the lock, also after its release. */
    long getAttemptId() {
        return attemptId;
    }

    boolean excludesNode(int nodeId) {
        return holderId != NO_NODE && holderId != nodeId;
    }

    /** Returns false if another node holds the lock. A later attempt of the holder replaces its earlier one. */
    boolean tryAcquire(int nodeId, long newAttemptId) {
        if (excludesNode(nodeId)) {
            return false;
        }
        holderId = nodeId;
        attemptId = newAttemptId;
        storeLock();
        return true;
    }

    void release(int nodeId, long releasedAttemptId) {
        if (holderId == nodeId && attemptId == releasedAttemptId) {
            holderId = NO_NODE;
            storeLock();
        }
    }

    /** Returns whether the id of {@code state} was drawn while this node waited, so that it has never served under it. */
    boolean isOriginOf(MetadataState state) {
        return holderId != NO_NODE && state.layout().getClusterId().getMostSignificantBits() == attemptId;
    }

    private void storeLock() {
        if (marker != null) {
            marker.storeLock(holderId, attemptId);
        }
    }
}
