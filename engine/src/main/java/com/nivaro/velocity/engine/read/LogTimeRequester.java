package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.concurrent.TimeUnit;

/** Asks the owner for an entry, so that a read on an idle partition does not wait for the next digest command. */
final class LogTimeRequester {
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private long nextRequestNanos;

    LogTimeRequester(ShardContext context, int partition, RaftReplica raft, long nowNanos) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        nextRequestNanos = nowNanos;
    }

    /** The request can be lost or left out, so the caller repeats it while it waits. */
    void requestLogTime(long nowNanos) {
        int ownerNodeId = raft.getOwnerNodeId();
        if (nowNanos >= nextRequestNanos
                && ownerNodeId != NodeAddress.NO_NODE
                && context.messenger().isWritable(ownerNodeId)) {
            nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
            context.messenger().beginMessage(PeerMessageType.LOG_TIME_REQUEST, ownerNodeId, partition);
            context.messenger().endMessage();
        }
    }
}
