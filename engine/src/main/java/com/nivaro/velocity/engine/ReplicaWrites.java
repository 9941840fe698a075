package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.EntryPacer;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.CommandLog;
import com.nivaro.velocity.engine.forwarding.ForwardedWriteReceiver;
import com.nivaro.velocity.engine.forwarding.WriteForwarder;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.write.HorizonLag;
import com.nivaro.velocity.engine.write.Owner;
import com.nivaro.velocity.engine.write.WriteAdmission;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes a replica's writes by its role. A follower forwards them to the owner; the owner admits them and logs them
 * through the {@link Owner} of its epoch. In both roles, they are answered when their entry is applied here.
 */
final class ReplicaWrites {
    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final ReplicaState replicaState;
    private final WriteAdmission admission;
    private final WriteForwarder forwarder;
    private final ForwardedWriteReceiver forwardedWriteReceiver;
    private final HorizonLag horizonLag;
    private final RestartTracker restartTracker;
    private @Nullable Owner owner;

    /** The last epoch in which this replica has asked for a confirmation of the schema. */
    private long confirmationEpoch;

    private long confirmedEpoch;
    private long nextProposalNanos = Instants.NEVER;

    ReplicaWrites(ShardContext context, int partition, RaftReplica raft, ReplicaState replicaState) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        this.replicaState = replicaState;
        restartTracker = new RestartTracker(raft);
        horizonLag = new HorizonLag(context.clock());
        admission = new WriteAdmission(context, raft, replicaState, () -> owner);
        forwarder = new WriteForwarder(context, partition, raft, admission::admitWrite);
        forwardedWriteReceiver =
                new ForwardedWriteReceiver(context.messenger(), partition, raft, admission::admitWrite);
    }

    WriteAdmission getAdmission() {
        return admission;
    }

    RestartTracker getRestartTracker() {
        return restartTracker;
    }

    WriteForwarder getForwarder() {
        return forwarder;
    }

    ForwardedWriteReceiver getForwardedWriteReceiver() {
        return forwardedWriteReceiver;
    }

    /** Returns the log of this replica's epoch as the owner, or null. */
    @Nullable
    CommandLog findCommandLog() {
        return owner == null ? null : owner.getCommandLog();
    }

    long getLookupWaitNanos(long nowNanos) {
        return owner == null ? 0 : owner.getLookupWaitNanos(nowNanos);
    }

    /** Returns whether the owner's log can take deltas now. */
    boolean isLogAvailable() {
        return raft.canPropose() && admission.findLogOverload() == null;
    }

    void receiveWrite(FrameType type, Request request, ByteReader body, long nowNanos) {
        if (raft.isOwner()
                || replicaState.getQuarantineReason() != null
                || !type.isForwardable()
                || !forwarder.tryForwardWrite(type, request, body, nowNanos)) {
            admission.admitWrite(type, request, body);
        }
    }

    void receiveLogTimeRequest() {
        if (owner != null) {
            owner.requestLogTime();
        }
    }

    /** Returns false while the {@link EntryPacer} holds the owner's next entry back. */
    boolean isProposalDue(long nowNanos) {
        return nowNanos >= nextProposalNanos;
    }

    /** Turns input into log entries, before replication is polled. Returns the next deadline. */
    long proposeCommands(ObjLongConsumer<CommandLog> digestListener, long nowNanos) {
        long deadline = Instants.NO_DEADLINE;
        if (!isProposalDue(nowNanos)) {
            deadline = nextProposalNanos;
        } else if (owner != null) {
            long lastIndex = raft.getLastIndex();
            deadline = owner.proposeCommands(digestListener, nowNanos);
            if (raft.getLastIndex() > lastIndex) {
                nextProposalNanos = context.entryPacer().recordEntry(nowNanos);
            }
        }
        forwardedWriteReceiver.sendReplies();
        return deadline;
    }

    /** Acts on the role and the applied entries, after replication is polled. Returns the next deadline. */
    long poll(long nowNanos) {
        long deadline = forwarder.poll(nowNanos);
        horizonLag.update(
                replicaState.getState().getTimeSteps(), replicaState.getState().getLogTime());
        if (owner == null && raft.canPropose() && context.clock().isKnown() && tryConfirmSchema()) {
            owner = new Owner(
                    context,
                    partition,
                    raft,
                    replicaState.getState(),
                    replicaState.getStorage(),
                    replicaState.getCheckpointer(),
                    horizonLag,
                    restartTracker.hasRestartedSince(replicaState.getState().getEpoch()),
                    nowNanos);
            // The new owner may have commands of its own.
            deadline = nowNanos;
        }
        if (owner != null) {
            admission.resumeDeferredWrites(owner, nowNanos);
            forwardedWriteReceiver.sendReplies();
            deadline = Math.min(deadline, Math.max(owner.poll(nowNanos), nextProposalNanos));
        }
        return deadline;
    }

    /** A new timeline can start from a replaced schema version, and only the metadata group can rule that out. */
    private boolean tryConfirmSchema() {
        long epoch = raft.getEpoch();
        if (confirmationEpoch != epoch
                && Timelines.getOffsetGap(replicaState.getState().getEpoch(), epoch) > 0) {
            confirmationEpoch = epoch;
            context.host().confirmSchema(() -> {
                confirmedEpoch = epoch;
                context.pollSchedule().requestPoll(partition);
            });
        }
        return !isWaitingForSchema();
    }

    boolean isWaitingForSchema() {
        return confirmationEpoch == raft.getEpoch() && confirmedEpoch < confirmationEpoch;
    }

    /** Applies a committed entry, and answers the writes in it that this replica has received. */
    void applyEntry(long index, long epoch, byte[] payload, int offset) {
        if (owner == null) {
            replicaState.getState().applyEntry(epoch, payload, offset, forwarder.takeAnswers(index, epoch));
        } else {
            owner.applyEntry(index, epoch, payload, offset);
        }
    }

    byte @Nullable [] createStepDownEntry() {
        return owner == null ? null : owner.createStepDownEntry();
    }

    void onOwnerChanged(int ownerNodeId, long epoch) {
        restartTracker.onOwnerChanged(ownerNodeId, epoch);
        if (owner != null) {
            owner.abortWrites(write -> write.request.redirect(ownerNodeId, epoch));
            owner = null;
        }
        admission.redirectDeferredWrites(ownerNodeId, epoch);
        forwarder.onOwnerChanged(context.host().getMonotonicNanos());
    }

    /** Answers every waiting write with a retryable error. */
    void beginRemoval() {
        onOwnerChanged(NodeAddress.NO_NODE, raft.getEpoch());
        forwardedWriteReceiver.sendReplies();
        forwarder.abandonWrites();
    }
}
