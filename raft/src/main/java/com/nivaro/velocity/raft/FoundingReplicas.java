package com.nivaro.velocity.raft;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.raft.log.HardState;

/** Distinguishes the replicas of a new cluster from lost ones. A replica without a hard state always counts as lost. */
public final class FoundingReplicas {
    private FoundingReplicas() {}

    /** Returns the hard state to store for a replica that has never voted or acknowledged an entry. */
    public static byte[] encodeHardState() {
        return new HardState(0, NodeAddress.NO_NODE, false).encode();
    }
}
