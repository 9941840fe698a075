package com.nivaro.velocity.raft;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.role.OwnerRole;
import com.nivaro.velocity.raft.role.Roles;
import com.nivaro.velocity.raft.verification.Verification;

/** The texts in which the status describes a replica. */
record ReplicaDescriptions(ReplicaContext context, Roles roles, Verification verification) {
    String getRoleName() {
        if (context.getOwnMask() == 0) {
            return "learner";
        }
        if (!context.isVerified) {
            return "unverified";
        }
        if (roles.isOwner()) {
            return "owner";
        }
        return roles.election.isCampaigning() && context.getOwnerNodeId() == NO_NODE ? "candidate" : "follower";
    }

    String getProblem(boolean isSuspended) {
        if (roles.hasDiverged()) {
            return "this replica holds entries that were given up by `velocity node accept-data-loss`; "
                    + "stop the node, empty its data directory and start it again";
        }
        if (isSuspended) {
            return "the node is stopping";
        }
        if (context.discardGuard.isSaving()) {
            return "saving entries that `velocity node accept-data-loss` may have given up";
        }
        if (context.checkpoints.isFetching()) {
            return "copying a checkpoint from another replica";
        }
        if (!context.isVerified) {
            return verification.describeProblem();
        }
        if (context.writes.isStalled()) {
            return "a log write has waited more than %s ms for fsync"
                    .formatted(context.options.diskTimeoutNanos() / 1_000_000);
        }
        if (context.host.hasDamagedCheckpoint()) {
            return "the checkpoint is damaged; it is copied again once both other replicas are current and one is intact";
        }
        if (roles.getCurrent() instanceof OwnerRole owner) {
            return owner.describeMembershipChange();
        }
        return context.getOwnerNodeId() == NO_NODE ? "no owner: waiting for a majority of verified replicas" : "";
    }
}
