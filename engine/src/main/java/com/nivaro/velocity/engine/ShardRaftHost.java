package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.raft.context.RaftHost;

/** The part of {@link RaftHost} that needs no state of the replica: its messages, and the condition of its node. */
abstract class ShardRaftHost implements RaftHost {
    final ShardContext context;
    final int partition;

    ShardRaftHost(ShardContext context, int partition) {
        this.context = context;
        this.partition = partition;
    }

    @Override
    public ByteWriter beginMessage(int nodeId) {
        return context.messenger().beginMessage(PeerMessageType.REPLICATION, nodeId, partition);
    }

    @Override
    public void endMessage(int nodeId) {
        context.messenger().endMessage();
    }

    @Override
    public void requestPoll() {
        context.pollSchedule().requestPoll(partition);
    }

    @Override
    public boolean isWritable(int nodeId) {
        return context.messenger().isWritable(nodeId);
    }

    @Override
    public boolean hasRecentInput(int nodeId) {
        return context.host().hasRecentInput(nodeId);
    }

    @Override
    public boolean isReachable(int nodeId) {
        return context.host().isReachable(nodeId);
    }

    @Override
    public boolean isSuspected(int nodeId) {
        return context.messenger().isSuspected(nodeId);
    }

    @Override
    public boolean reversesSuccessors() {
        // Preferred owners repeat every three partitions, and the parity is independent of the shard's index.
        return Integer.bitCount(partition / ClusterLayout.ZONE_COUNT) % 2 == 1;
    }

    @Override
    public FeatureGate getFeatureGate() {
        return context.host().getFeatureGate();
    }

    @Override
    public boolean isShortOfResources() {
        return context.host().getResourceShortage() != null;
    }

    @Override
    public boolean isNodeCatchingUp() {
        return context.host().isNodeCatchingUp() || context.host().isSettling();
    }

    @Override
    public boolean tryBeginCatchUpStep(boolean isVoter) {
        return context.catchUpBudget()
                .tryBeginStep(partition, isVoter, context.host().getMonotonicNanos());
    }

    @Override
    public void endCatchUpStep() {
        context.catchUpBudget().endStep(context.host().getMonotonicNanos());
    }

    @Override
    public int getStallPercent() {
        return context.host().getStallPercent();
    }

    @Override
    public long getFailbackOffsetNanos() {
        return FailbackSchedule.computeOffsetNanos(context.getLayout(), partition);
    }
}
