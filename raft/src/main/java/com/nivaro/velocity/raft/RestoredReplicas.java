package com.nivaro.velocity.raft;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.raft.log.HardState;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveryPoint;

/** Prepares the log of a replica whose checkpoint was restored from a backup. */
public final class RestoredReplicas {
    private RestoredReplicas() {}

    /** Makes an empty {@code log} continue {@code point}, so that the replica does not count as a lost disk. */
    public static void initializeLog(LogStorage log, RecoveryPoint point) {
        log.resetLog(point.index(), point.epoch());
        log.saveHardState(new HardState(point.epoch(), NodeAddress.NO_NODE, false).encode());
        log.setVerified(true);
    }
}
