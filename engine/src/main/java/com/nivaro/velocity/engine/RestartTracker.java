package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.raft.RaftReplica;

/**
 * Tells a new owner whether a majority of the replicas may have restarted since the last command. Their disks may then be
 * earlier snapshots, so that epochs and offsets are used again. A false alarm costs only offsets.
 */
final class RestartTracker {
    private final RaftReplica raft;

    /** Whether a majority may have restarted since this replica last learned of an owner. */
    private boolean isRestartPending;

    /** The epoch of the first owner after the last such restart, or 0. */
    private long firstEpoch;

    private int disconnectedNodeId = NodeAddress.NO_NODE;
    private long disconnectionNanos = RaftReplica.NEVER;

    RestartTracker(RaftReplica raft) {
        this.raft = raft;
        isRestartPending = raft.getEpoch() > 0;
    }

    /** Both peers can restart while this replica runs. It then loses both links, with no proof of an owner in between. */
    void onPeerDisconnected(int nodeId, long nowNanos) {
        if (raft.getEpoch() > 0 && raft.getVoterIds().contains(nodeId)) {
            isRestartPending |= nodeId != disconnectedNodeId && disconnectionNanos > raft.getFreshInstantNanos();
            disconnectedNodeId = nodeId;
            disconnectionNanos = nowNanos;
        }
    }

    void onOwnerChanged(int ownerNodeId, long epoch) {
        if (isRestartPending && ownerNodeId != NodeAddress.NO_NODE) {
            isRestartPending = false;
            firstEpoch = epoch;
        }
    }

    /** An earlier owner's command since the restart means that it has made the skip, or that it had not restarted. */
    boolean hasRestartedSince(long lastCommandEpoch) {
        return lastCommandEpoch < firstEpoch;
    }
}
