package com.nivaro.velocity.raft.role;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.message.Message.Append;

/** The current role of a replica, and its changes between follower, candidate and owner. */
public final class Roles {
    public final Election election;

    private final ReplicaContext context;
    private final Handover handover;
    private Role role;

    public Roles(ReplicaContext context) {
        this.context = context;
        election = new Election(context);
        handover = new Handover(context);
        role = new FollowerRole(context);
    }

    public Role getCurrent() {
        return role;
    }

    public boolean isOwner() {
        return role instanceof OwnerRole;
    }

    public boolean hasDiverged() {
        return role instanceof FollowerRole follower && follower.hasDiverged();
    }

    /** Follows a peer or a checkpoint into a later {@code epoch}. */
    public void adoptEpoch(long epoch) {
        context.saveHardState(context.getHardState().withEpoch(epoch));
        becomeFollower();
    }

    public void becomeFollower() {
        role = new FollowerRole(context);
        election.stopCampaign();
        context.setOwner(NO_NODE);
    }

    /** See {@link FollowerRole#forgetMatch}. */
    public void forgetMatch() {
        if (role instanceof FollowerRole follower) {
            follower.forgetMatch();
        }
    }

    /** Appends an entry of this owner, and overwrites the first byte of {@code payload}. */
    public void appendCommands(byte[] payload) {
        payload[0] = EntryType.COMMANDS;
        context.log.append(new LogEntry(context.log.getLastIndex() + 1, context.getEpoch(), payload));
    }

    public void appendStepDownEntry() {
        byte[] payload = isOwner() ? context.host.createStepDownEntry() : null;
        if (payload != null) {
            appendCommands(payload);
        }
    }

    /** {@code append} is of the current epoch. */
    public void receiveAppend(int ownerNodeId, Append append) {
        if (!(role instanceof FollowerRole follower)) {
            throw new IllegalStateException(
                    "nodes %s and %s both own epoch=%s".formatted(context.nodeId, ownerNodeId, context.getEpoch()));
        }
        if (election.freezesLog()) {
            return;
        }
        election.onOwnerContact();
        context.setOwner(ownerNodeId);
        follower.receiveAppend(ownerNodeId, append);
        if (append.hasFlag(Append.CAMPAIGN) && context.canCampaign()) {
            election.startCampaign();
            role = new FollowerRole(context);
        }
    }

    /** Ends an ownership without a quorum, and runs the election. Returns the next deadline. */
    public long poll() {
        if (role instanceof OwnerRole owner && !owner.hasQuorum()) {
            appendStepDownEntry();
            becomeFollower();
            election.expireTimeout();
        }
        if (isOwner()) {
            return Long.MAX_VALUE;
        }
        if (!election.hasWon()) {
            long epochBefore = context.getEpoch();
            long deadlineNanos = context.nowNanos + election.poll();
            if (context.getEpoch() != epochBefore) {
                role = new FollowerRole(context);
            }
            return deadlineNanos;
        }
        election.commitSharedEntries();
        OwnerRole owner = new OwnerRole(context, handover);
        election.shareVoterPosition(owner);
        election.stopCampaign();
        role = owner;
        context.setOwner(context.nodeId);
        return Long.MAX_VALUE;
    }
}
