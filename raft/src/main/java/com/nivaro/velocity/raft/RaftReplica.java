package com.nivaro.velocity.raft;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.context.AppliedEntries;
import com.nivaro.velocity.raft.context.FreshnessRounds;
import com.nivaro.velocity.raft.context.RaftHost;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.context.UnappliedEntries;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.message.Message.CertificateResponse;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Membership;
import com.nivaro.velocity.raft.role.FollowerRole;
import com.nivaro.velocity.raft.role.OwnerRole;
import com.nivaro.velocity.raft.role.Roles;
import com.nivaro.velocity.raft.verification.CheckpointRepair;
import com.nivaro.velocity.raft.verification.Suspension;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a partition's Raft group. The leader is called the owner, and the term the epoch.
 *
 * <p>It is confined to one thread. The caller passes input in, then calls {@link #poll}, also after a {@link
 * LogStorage} callback; effects go to {@link RaftHost} and {@link LogStorage}.
 */
public final class RaftReplica {
    /** The bytes at the start of each payload that belong to this module. */
    public static final int PAYLOAD_HEADER_BYTES = UnappliedEntries.PAYLOAD_HEADER_BYTES;

    /** The value of {@link #getFreshInstantNanos} before any round is confirmed. */
    public static final long NEVER = FreshnessRounds.NEVER;

    private final ReplicaContext context;
    private final RaftLog log;
    private final Roles roles;
    private final ReplicaVerifier verifier;
    private final CheckpointRepair repair;
    private final MessageDispatcher dispatcher;
    private final ReplicaDescriptions descriptions;
    private final UnappliedEntries unappliedEntries;
    private final AppliedEntries appliedEntries;
    private @Nullable Suspension suspension;
    private long deadlineNanos;

    /** Creates a replica whose state is at {@code checkpoint}. Each start needs a new {@code randomSeed}. */
    public RaftReplica(
            int nodeId,
            Membership membership,
            RecoveryPoint checkpoint,
            RecoveredLog recoveredLog,
            LogStorage storage,
            RaftHost host,
            RaftOptions options,
            long randomSeed,
            long nowNanos) {
        context = new ReplicaContext(
                nodeId, membership, checkpoint, recoveredLog, storage, host, options, randomSeed, nowNanos);
        log = context.log;
        roles = new Roles(context);
        verifier = new ReplicaVerifier(context, roles);
        repair = new CheckpointRepair(context);
        dispatcher = new MessageDispatcher(context, roles, verifier, repair);
        descriptions = new ReplicaDescriptions(context, roles, verifier.verification);
        unappliedEntries = new UnappliedEntries(context);
        appliedEntries = new AppliedEntries(context);
    }

    /** Handles a peer's message. A {@link MalformedDataException} leaves the replica unchanged. */
    public void receiveMessage(int fromNodeId, ByteReader body, long nowNanos) {
        if (fromNodeId == context.nodeId || fromNodeId == NO_NODE) {
            throw new MalformedDataException("fromNodeId=%s is not a peer of this replica".formatted(fromNodeId));
        }
        Message message = Message.read(body);
        beginInput(nowNanos);
        if (suspension != null) {
            if (message instanceof CertificateResponse response) {
                suspension.receiveResponse(fromNodeId, response);
            }
            return;
        }
        dispatcher.receiveMessage(fromNodeId, message);
    }

    /** Reports that every {@link LogStorage} write up to {@code sequence} is durable. */
    public void onDurable(long sequence) {
        if (context.writes.onDurable(sequence)) {
            log.advanceDurableIndex();
            context.requestPoll();
        }
    }

    /** Reports a reset connection. If the peer is the owner, a PreVote starts without waiting for the timeout. */
    public void onPeerDisconnected(int nodeId, long nowNanos) {
        verifier.generations.forgetPeer(nodeId);
        if (nodeId == getOwnerNodeId() && !isOwner()) {
            beginInput(nowNanos);
            roles.election.expireTimeout();
        }
    }

    /** Sends the entries and acknowledgements of the next {@link #poll}, which must follow, ahead of its apply. */
    public void sendEarly(long nowNanos) {
        if ((!context.isPollRequested && nowNanos < deadlineNanos) || suspension != null || !context.isVerified) {
            return;
        }
        context.advanceTime(nowNanos);
        if (roles.getCurrent() instanceof OwnerRole owner) {
            owner.advanceCommitIndex();
            owner.sendAppends();
        } else if (roles.getCurrent() instanceof FollowerRole follower && getOwnerNodeId() != NO_NODE) {
            follower.sendAcknowledgement(getOwnerNodeId());
        }
    }

    /**
     * Reports that {@link RaftHost#isSuspected} has become true for the owner's node. The replica goes on following, and
     * runs a PreVote until that ends. The PreVote succeeds only if another voter suspects the owner too.
     */
    public void suspectOwner(long nowNanos) {
        if (getOwnerNodeId() != NO_NODE && !isOwner()) {
            beginInput(nowNanos);
            roles.election.suspectOwner();
        }
    }

    /** Runs timers, applies and sends. Returns the time of the next call, which is {@code nowNanos} if work remains. */
    public long poll(long nowNanos) {
        if (!context.isPollRequested && nowNanos < deadlineNanos) {
            return deadlineNanos;
        }
        context.isPollRequested = false;
        context.advanceTime(nowNanos);
        context.writes.updateStall(context.activeNanos);
        context.penalty.updateValues();
        deadlineNanos = nowNanos + context.options.heartbeatNanos();

        if (suspension != null) {
            suspension.poll();
            return deadlineNanos;
        }
        verifier.poll();
        lowerDeadline(roles.poll());
        roles.getCurrent().advanceCommitIndex();
        unappliedEntries.applyEntries(repair.holdsGrant());
        if (roles.getCurrent() instanceof OwnerRole owner) {
            lowerDeadline(owner.sendAppends());
        } else if (roles.getCurrent() instanceof FollowerRole follower && getOwnerNodeId() != NO_NODE) {
            follower.sendAcknowledgement(getOwnerNodeId());
            repair.poll();
        }
        if (getOwnerNodeId() != NO_NODE && !roles.hasDiverged()) {
            lowerDeadline(context.rounds.getDeadlineNanos());
        }
        context.rounds.confirmProofs(log.getAppliedIndex());
        context.sendDurableMessages();
        verifier.logCopy.answerRequests();
        context.checkpoints.releaseEntries();
        return context.isPollRequested ? nowNanos : Math.max(nowNanos, deadlineNanos);
    }

    /** Returns whether this replica is the owner, has applied every entry of earlier epochs, and is not handing over. */
    public boolean canPropose() {
        return roles.getCurrent() instanceof OwnerRole owner && owner.canPropose();
    }

    /**
     * Appends an entry, which is sent at the next poll, and returns its index. The replica takes over {@code payload}
     * and overwrites its first {@link #PAYLOAD_HEADER_BYTES}.
     */
    public long propose(byte[] payload) {
        if (!canPropose()) {
            throw new IllegalStateException(
                    "cannot propose as role=%s in epoch=%s".formatted(getRoleName(), getEpoch()));
        }
        roles.appendCommands(payload);
        context.requestPoll();
        return log.getLastIndex();
    }

    /** Returns the number of a freshness round that starts after this call. */
    public long requestFreshnessRound() {
        long round = context.rounds.requestRound();
        if (getOwnerNodeId() != NO_NODE) {
            lowerDeadline(context.rounds.getDeadlineNanos());
            context.host.requestPoll();
        }
        return round;
    }

    /** Returns the last round such that everything acknowledged before its start has been applied here. */
    public long getConfirmedRound() {
        return context.rounds.getConfirmedRound();
    }

    /** Returns the start of the confirmed round, or {@link #NEVER}. */
    public long getFreshInstantNanos() {
        return context.rounds.getFreshInstantNanos();
    }

    public boolean isOwner() {
        return roles.isOwner();
    }

    /** Returns whether this replica is a healthy voter that follows a known owner, while the voters are not changing. */
    public boolean isHealthyFollower() {
        return !isOwner()
                && getOwnerNodeId() != NO_NODE
                && context.canCampaign()
                && !context.getConfiguration().isJoint();
    }

    /** Returns whether this replica is a healthy follower that is in contact with its owner and keeps up with it. */
    public boolean isCurrentFollower(long nowNanos) {
        return roles.getCurrent() instanceof FollowerRole follower
                && isHealthyFollower()
                && follower.isQuorumWithOwner()
                && getFreshInstantNanos() > nowNanos - 2 * context.options.heartbeatNanos();
    }

    public int getOwnerNodeId() {
        return context.getOwnerNodeId();
    }

    /** Returns a number that distinguishes this start of the replica from every other. */
    public long getIncarnation() {
        return context.incarnation;
    }

    public long getEpoch() {
        return context.getEpoch();
    }

    /** Returns {@code owner}, {@code follower}, {@code candidate}, {@code learner} or {@code unverified}. */
    public String getRoleName() {
        return descriptions.getRoleName();
    }

    /** Returns what an operator should know or do, or an empty string. */
    public String getProblem() {
        return descriptions.getProblem(suspension != null);
    }

    /** Returns whether this replica can catch up only from a checkpoint that its owner could not load. */
    public boolean needsUnloadableCheckpoint() {
        return roles.getCurrent() instanceof FollowerRole follower && follower.needsUnloadableCheckpoint();
    }

    public long getAppliedIndex() {
        return log.getAppliedIndex();
    }

    public AppliedEntries getAppliedEntries() {
        return appliedEntries;
    }

    public long getDurableIndex() {
        return log.getDurableIndex();
    }

    public long getLastIndex() {
        return log.getLastIndex();
    }

    /** Returns the size of the entries after the applied index; 0 only if there are none. */
    public long getUnappliedBytes() {
        return log.getUnappliedBytes();
    }

    /** Returns the point for a checkpoint of everything applied so far. */
    public RecoveryPoint getAppliedPoint() {
        LogPosition position = log.getPosition(log.getAppliedIndex());
        return new RecoveryPoint(
                position.index(), position.epoch(), getAppliedConfiguration().encode());
    }

    /** Reports a durable local checkpoint, so that the entries up to {@code index} can be released. */
    public void onCheckpointDurable(long index) {
        context.checkpoints.onCheckpointDurable(index);
    }

    /** Returns the lowest index of a checkpoint from which the requested fetch can continue with the log. */
    public long getMinimumFetchIndex() {
        return context.checkpoints.getMinimumFetchIndex();
    }

    /** Completes {@link RaftHost#fetchCheckpoint}: the checkpoint is durable, and the state is now at {@code point}. */
    public void installCheckpoint(RecoveryPoint point, long nowNanos) {
        beginInput(nowNanos);
        context.checkpoints.finishFetch(context.activeNanos);
        if (point.epoch() > getEpoch()) {
            roles.adoptEpoch(point.epoch());
        }
        log.installCheckpoint(point);
        roles.forgetMatch();
        context.checkpoints.onCheckpointDurable(point.index());
    }

    public void onCheckpointFetchFailed(long nowNanos) {
        beginInput(nowNanos);
        context.checkpointSources.recordFailure();
        context.checkpoints.finishFetch(context.activeNanos);
    }

    /**
     * Sets what the cluster map says, which must be durable on this node. An older map is ignored. The owner then
     * replicates to the new learners and changes the voters by itself.
     */
    public void setMembership(Membership membership) {
        if (!membership.isOlderThan(context.getMembership())) {
            if (membership.targetVersion() > context.getMembership().targetVersion()) {
                context.host.onCheckpointNeeded();
            }
            context.setMembership(membership);
            if (roles.getCurrent() instanceof OwnerRole owner) {
                owner.updateFollowers();
            }
            context.requestPoll();
        }
    }

    /** Returns a {@link Membership#targetVersion} whose change is committed in full; the latest, except while joint. */
    public long getCompletedTargetVersion() {
        Configuration applied = getAppliedConfiguration();
        return Math.max(
                applied.isJoint() ? 0 : applied.getVersion(),
                context.getMembership().completedVersion());
    }

    /** Returns the voters of the applied configuration; of both halves if it is joint. */
    public List<Integer> getVoterIds() {
        return getAppliedConfiguration().getVoterIds();
    }

    /** Hands ownership over as soon as a follower can take it, and never campaigns again. */
    public void setShuttingDown() {
        context.isShuttingDown = true;
        context.requestPoll();
    }

    /**
     * The last step of a shutdown. If only one other voter is reachable, the replica ends all activity and obtains a
     * certificate, with which that voter alone verifies it after a reboot. Repeat the call until it returns true.
     */
    public boolean prepareReboot() {
        int peerId = Suspension.findPeer(context);
        if (peerId != NO_NODE) {
            roles.becomeFollower();
            suspension = new Suspension(context, peerId);
            context.requestPoll();
        }
        return suspension == null || suspension.isSettled();
    }

    /** On the owner, makes the later freshness rounds of all replicas cover every entry that it has proposed. */
    public void setReadBarrier() {
        if (roles.getCurrent() instanceof OwnerRole owner) {
            owner.setReadBarrier();
        }
    }

    /** Reports an epoch that the group once had. Accepted data loss skips it, even if no disk remembers it. */
    public void recordReachedEpoch(long epoch) {
        verifier.verification.recordReachedEpoch(epoch);
    }

    /** The operator's command: verification proceeds although disks are lost, and without {@code givenUpNodeIds}. */
    public void acceptDataLoss(Set<Integer> givenUpNodeIds) {
        verifier.verification.acceptDataLoss(givenUpNodeIds);
        context.requestPoll();
    }

    /** The operator's command: the disk of this start was not restored from a snapshot. */
    public void confirmDisk() {
        verifier.confirmation.confirmDisk();
        context.requestPoll();
    }

    private Configuration getAppliedConfiguration() {
        return log.configurations.getConfiguration(log.getAppliedIndex());
    }

    private void beginInput(long nowNanos) {
        context.advanceTime(nowNanos);
        context.requestPoll();
    }

    private void lowerDeadline(long candidateNanos) {
        deadlineNanos = Math.min(deadlineNanos, candidateNanos);
    }
}
