package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.DeltaReceiver;
import com.nivaro.velocity.engine.delta.OutboxTrimmer;
import com.nivaro.velocity.engine.delta.SourceProofRounds;
import com.nivaro.velocity.engine.forwarding.ForwardedWriteReceiver;
import com.nivaro.velocity.engine.forwarding.WriteForwarder;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.write.Owner;
import com.nivaro.velocity.engine.write.WriteAdmission;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.RaftReplica;
import org.jspecify.annotations.Nullable;

/**
 * Routes a replica's writes by its role. A follower forwards them to the owner; the owner admits them and logs them
 * through the {@link Owner} of its epoch. In both roles, they are answered when their entry is applied here.
 */
final class ReplicaWrites {
    private final ShardContext context;
    private final SourceProofRounds rounds;
    private final RaftReplica raft;
    private final ReplicaState replicaState;
    private final OutboxTrimmer trimmer;
    private final WriteAdmission admission;
    private final WriteForwarder forwarder;
    private final ForwardedWriteReceiver forwardedWriteReceiver;
    private @Nullable Owner owner;

    ReplicaWrites(
            ShardContext context,
            SourceProofRounds rounds,
            int partition,
            RaftReplica raft,
            ReplicaState replicaState,
            OutboxTrimmer trimmer) {
        this.context = context;
        this.rounds = rounds;
        this.raft = raft;
        this.replicaState = replicaState;
        this.trimmer = trimmer;
        admission = new WriteAdmission(context, raft, replicaState, () -> owner);
        forwarder = new WriteForwarder(context, partition, raft);
        forwardedWriteReceiver =
                new ForwardedWriteReceiver(context.messenger(), partition, raft, admission::admitWrite);
    }

    WriteAdmission getAdmission() {
        return admission;
    }

    WriteForwarder getForwarder() {
        return forwarder;
    }

    ForwardedWriteReceiver getForwardedWriteReceiver() {
        return forwardedWriteReceiver;
    }

    /** Returns null unless this replica is the owner and can propose entries. */
    @Nullable
    DeltaReceiver findDeltaReceiver() {
        return owner != null && raft.canPropose() ? owner.getDeltaReceiver() : null;
    }

    void receiveWrite(FrameType type, Request request, ByteReader body, long nowNanos) {
        if (raft.isOwner()
                || replicaState.getQuarantineReason() != null
                || !type.isForwardable()
                || !forwarder.tryForwardWrite(type, request, body, nowNanos)) {
            admission.admitWrite(type, request, body);
        }
    }

    /** Turns input into log entries, before replication is polled. Returns the next deadline. */
    long proposeCommands(long nowNanos) {
        long deadline = owner == null ? Instants.NO_DEADLINE : owner.proposeCommands(nowNanos);
        forwardedWriteReceiver.sendReplies();
        return deadline;
    }

    /** Acts on the role and the applied entries, after replication is polled. Returns the next deadline. */
    long poll(long nowNanos) {
        long deadline = forwarder.poll(nowNanos);
        if (owner == null && raft.canPropose() && context.clock().isKnown()) {
            owner = new Owner(
                    context,
                    rounds,
                    raft,
                    replicaState.getState(),
                    replicaState.getStorage(),
                    replicaState.getCheckpointer(),
                    trimmer,
                    nowNanos);
        }
        if (owner != null) {
            admission.resumeDeferredWrites(owner);
            forwardedWriteReceiver.sendReplies();
            deadline = Math.min(deadline, owner.poll(nowNanos));
        } else if (!raft.isOwner() && raft.getOwnerNodeId() != NodeAddress.NO_NODE) {
            trimmer.sendDeliveries(replicaState.getState(), raft.getOwnerNodeId(), nowNanos);
        }
        return deadline;
    }

    /** Applies a committed entry, and answers the writes in it that this replica has received. */
    void applyEntry(long index, long epoch, byte[] payload, int offset) {
        if (owner == null) {
            replicaState.getState().applyEntry(epoch, payload, offset, forwarder.takeAnswers(index, epoch));
        } else {
            owner.applyEntry(index, epoch, payload, offset);
        }
    }

    void onOwnerChanged(int ownerNodeId, long epoch) {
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
