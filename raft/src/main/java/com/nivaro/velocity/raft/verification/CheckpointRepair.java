package com.nivaro.velocity.raft.verification;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.message.Message.RepairGrant;
import com.nivaro.velocity.raft.message.Message.RepairRequest;

/**
 * Replaces a damaged checkpoint by the owner's. The replica keeps its log and its vote throughout, and its files until
 * the copy is verified. The owner grants one repair at a time, and a damaged owner hands over first.
 */
public final class CheckpointRepair {
    /** In election timeouts. Each attempt holds up apply, so one that fails is not repeated at once. */
    private static final int RETRY_TIMEOUT_COUNT = 25;

    private final ReplicaContext context;
    private final long grantNanos;
    private long nextRequestNanos;

    /** Until then this replica holds a grant, and applies nothing, so that the owner's checkpoint can reach it. */
    private long ownGrantEndNanos;

    private int granteeId = NO_NODE;
    private long granteeEndNanos;

    public CheckpointRepair(ReplicaContext context) {
        this.context = context;
        grantNanos = context.options.electionTimeoutNanos();
    }

    public boolean holdsGrant() {
        return context.activeNanos < ownGrantEndNanos;
    }

    /** Called on a follower. */
    public void poll() {
        if (context.activeNanos >= nextRequestNanos && needsRepair()) {
            nextRequestNanos = context.activeNanos + context.options.heartbeatNanos();
            context.send(
                    context.getOwnerNodeId(), new RepairRequest(context.getEpoch(), context.log.getAppliedIndex()));
        }
    }

    /** Called on the owner, if every other follower could take over. */
    public void grantRepair(int peerId, RepairRequest request) {
        if (context.host.hasDamagedCheckpoint() || (peerId != granteeId && context.activeNanos < granteeEndNanos)) {
            return;
        }
        granteeId = peerId;
        // Longer than the grantee holds it, so that the grantee reports its fetch before another is considered.
        granteeEndNanos = context.activeNanos + 2 * grantNanos;
        if (context.checkpoints.getCheckpointIndex() < request.appliedIndex()) {
            context.host.onCheckpointNeeded();
        }
        context.send(peerId, new RepairGrant(context.getEpoch(), context.checkpoints.getCheckpointIndex()));
    }

    public void receiveGrant(int ownerNodeId, RepairGrant grant) {
        if (!needsRepair() || !context.checkpoints.canStartFetch(context.activeNanos)) {
            return;
        }
        ownGrantEndNanos = context.activeNanos + grantNanos;
        if (grant.checkpointIndex() >= context.log.getAppliedIndex() && context.discardGuard.tryAllowDiscard()) {
            ownGrantEndNanos = context.activeNanos;
            nextRequestNanos = context.activeNanos + RETRY_TIMEOUT_COUNT * grantNanos;
            context.checkpoints.startFetch(ownerNodeId, context.log.getAppliedIndex());
        }
    }

    private boolean needsRepair() {
        return context.host.hasDamagedCheckpoint() && !context.checkpoints.isFetching();
    }
}
