package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.checkpoint.BackupRecorder;
import com.nivaro.velocity.engine.checkpoint.Checkpointer;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.context.TrackedStorage;
import com.nivaro.velocity.engine.delta.DeltaSender;
import com.nivaro.velocity.engine.delta.OutboxAge;
import com.nivaro.velocity.engine.delta.OutboxTrimmer;
import com.nivaro.velocity.engine.delta.SourceProofResponder;
import com.nivaro.velocity.engine.forwarding.ForwardedWriteReceiver;
import com.nivaro.velocity.engine.forwarding.WriteForwarder;
import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.engine.read.Freshness;
import com.nivaro.velocity.engine.read.PrimaryFreshness;
import com.nivaro.velocity.engine.read.ReadQueue;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.write.DeltaReceiver;
import com.nivaro.velocity.engine.write.Owner;
import com.nivaro.velocity.engine.write.PendingWrite;
import com.nivaro.velocity.engine.write.WriteAdmission;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.context.RaftHost;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One partition on one node: joins its replication, state, checkpoints, reads and writes. */
public final class Replica implements RaftHost, AutoCloseable {
    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SERVING_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardContext context;
    private final int partition;
    private final TrackedStorage storage;
    private final RaftReplica raft;
    private final SourceProofResponder sourceProofResponder;
    private final DeltaSender deltaSender;
    private final OutboxTrimmer trimmer;
    private final WriteAdmission writeAdmission;
    private final WriteForwarder forwarder;
    private final ForwardedWriteReceiver forwardedWriteReceiver;
    private final OutboxAge outboxAge;

    private PartitionState state;
    private Checkpointer checkpointer;
    private ReadQueue reads;
    private BackupRecorder backupRecorder;
    private @Nullable Owner owner;
    private int fetchSourceNodeId = NodeAddress.NO_NODE;
    private boolean fetchRunning;
    private long nextSweepNanos;
    private long appliedBytes;

    Replica(ShardContext context, RecoveredPartition recovered, long nowNanos) {
        this.context = context;
        partition = recovered.partition();
        outboxAge = new OutboxAge(context.getLayout().getPartitionCount());
        storage = new TrackedStorage(recovered.storage());
        state = recovered.checkpoint().state();
        raft = new RaftReplica(
                context.config().nodeId(),
                Membership.fromLayout(context.getLayout(), partition),
                recovered.checkpoint().point(),
                recovered.log(),
                storage.getLog(),
                this,
                context.config().raftOptions(),
                context.random().nextLong(),
                nowNanos);
        writeAdmission = new WriteAdmission(context, this, raft);
        forwarder = new WriteForwarder(context, partition, raft);
        forwardedWriteReceiver =
                new ForwardedWriteReceiver(context.messenger(), partition, raft, writeAdmission::admitWrite);
        deltaSender = new DeltaSender(context.messenger(), context.getLayout().getPartitionCount(), nowNanos);
        trimmer = new OutboxTrimmer(context, partition, nowNanos);
        sourceProofResponder = new SourceProofResponder(context, partition, raft, deltaSender, trimmer);
        attachState(recovered.checkpoint().point().index(), nowNanos);
        nextSweepNanos = nowNanos;
    }

    public int getPartition() {
        return partition;
    }

    RaftReplica getRaft() {
        return raft;
    }

    public PartitionState getState() {
        return state;
    }

    public ReadQueue getReads() {
        return reads;
    }

    public Checkpointer getCheckpointer() {
        return checkpointer;
    }

    SourceProofResponder getSourceProofResponder() {
        return sourceProofResponder;
    }

    public @Nullable Owner getOwner() {
        return owner;
    }

    OutboxTrimmer getTrimmer() {
        return trimmer;
    }

    WriteForwarder getForwarder() {
        return forwarder;
    }

    ForwardedWriteReceiver getForwardedWriteReceiver() {
        return forwardedWriteReceiver;
    }

    void receiveWrite(FrameType type, Request request, ByteReader body, long nowNanos) {
        if (raft.isOwner() || !type.isForwardable() || !forwarder.tryForwardWrite(type, request, body, nowNanos)) {
            writeAdmission.admitWrite(type, request, body);
        }
    }

    /** Returns null unless this replica is the owner and can log deltas now. */
    public @Nullable DeltaReceiver findDeltaReceiver() {
        return owner != null && raft.canPropose() && writeAdmission.findLogOverload() == null
                ? owner.getDeltaReceiver()
                : null;
    }

    void receiveDeltaBatch(ByteReader batch, long nowNanos) {
        DeltaReceiver receiver = findDeltaReceiver();
        if (receiver != null) {
            receiver.receiveBatch(batch, nowNanos);
        }
    }

    public void skipLostDeltas(int source, long trimmedSequence, long nowNanos) {
        if (owner != null && raft.canPropose()) {
            owner.getDeltaReceiver().skipLostDeltas(source, trimmedSequence, nowNanos);
        }
    }

    /** Does all work that is due, and returns the next deadline. */
    long poll(long nowNanos) {
        long deadline = owner == null ? Shard.NO_DEADLINE : owner.proposeCommands(nowNanos);
        forwardedWriteReceiver.sendReplies();
        deadline = Math.min(deadline, raft.poll(nowNanos));
        deadline = Math.min(deadline, forwarder.poll(nowNanos));
        if (owner == null && raft.canPropose() && context.clock().isKnown()) {
            owner = new Owner(context, raft, state, storage, checkpointer, trimmer, nowNanos);
        }
        if (owner != null) {
            writeAdmission.resumeDeferredWrites(owner);
            forwardedWriteReceiver.sendReplies();
            deadline = Math.min(deadline, owner.poll(nowNanos));
        } else if (!raft.isOwner() && raft.getOwnerNodeId() != NodeAddress.NO_NODE) {
            trimmer.sendDeliveries(state, raft.getOwnerNodeId(), nowNanos);
        }
        // A replica that has missed an accepted data loss holds deltas of events that no longer exist.
        if (isProvenCurrent(nowNanos)) {
            deadline = Math.min(deadline, deltaSender.poll(state, nowNanos));
        }
        sourceProofResponder.sendProofs(state);
        deadline = Math.min(deadline, reads.poll(nowNanos));
        if (fetchSourceNodeId != NodeAddress.NO_NODE && checkpointer.isIdle()) {
            startFetch();
        }
        if (!fetchRunning) {
            checkpointer.poll(nowNanos);
            backupRecorder.poll(nowNanos);
        }
        if (nowNanos >= nextSweepNanos) {
            if (state.sweep()) {
                return nowNanos;
            }
            nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
        }
        return deadline;
    }

    void requestCheckpoint(Request request) {
        requireNoFetch();
        checkpointer.requestCheckpoint(request);
    }

    void receiveBackupStep(Request request, ByteReader body, long nowNanos) {
        requireNoFetch();
        backupRecorder.receiveStep(request, body, nowNanos);
    }

    /** Answers every waiting request with a retryable error. The replica gets no more input and is not polled again. */
    void beginRemoval() {
        VelocityException reason = new VelocityException(
                ErrorCode.WRONG_SHARD, "partition=%d has moved to another node".formatted(partition));
        onOwnerChanged(NodeAddress.NO_NODE, raft.getEpoch());
        forwardedWriteReceiver.sendReplies();
        forwarder.abandonWrites();
        reads.close(reason);
        checkpointer.refuseWaiters(reason);
        backupRecorder.abortRecording("it has moved to another node");
    }

    boolean isStorageIdle() {
        return storage.isIdle();
    }

    ReplicaReport getReport() {
        return new ReplicaReport(partition, raft.getCompletedTargetVersion(), appliedBytes, state.getSchemaReadiness());
    }

    boolean isServing(long nowNanos) {
        return raft.getOwnerNodeId() != NodeAddress.NO_NODE
                && context.clock().isKnown()
                && reads.isCurrent(SERVING_STALENESS_NANOS, nowNanos);
    }

    /** A replica that knows no owner is not current either, but has nothing to copy or apply. */
    boolean isCatchingUp(long nowNanos) {
        return raft.getOwnerNodeId() != NodeAddress.NO_NODE && !isProvenCurrent(nowNanos);
    }

    ShardStatus.Replica getStatus(long nowNanos) {
        String overload = raft.isOwner() ? writeAdmission.findWriteOverload() : null;
        String problem = raft.isOwner() && raft.getProblem().isEmpty() ? state.findRestoreProblem() : null;
        if (problem == null && raft.getProblem().isEmpty()) {
            problem = context.clockSampler().findProblem(state, nowNanos);
        }
        return new ShardStatus.Replica(
                partition,
                raft.getRoleName(),
                raft.getEpoch(),
                raft.getOwnerNodeId(),
                state.getOffset(),
                computeStalenessMillis(raft.getFreshInstantNanos(), nowNanos),
                overload == null
                        ? Objects.requireNonNullElseGet(problem, raft::getProblem)
                        : "refuses writes: " + overload);
    }

    void updateOutboxAge(long nowNanos) {
        outboxAge.updateMark(state, nowNanos);
    }

    ShardGauges.Replica getGauges(long nowNanos) {
        return new ShardGauges.Replica(
                getStatus(nowNanos),
                computeStalenessMillis(reads.getSecondaryFreshInstantNanos(), nowNanos),
                state.getKeyCount(),
                state.getOutboxBytes(),
                outboxAge.getAgeNanos(nowNanos),
                state.getUncheckpointedBytes());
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
    public boolean isWritable(int nodeId) {
        return context.messenger().isWritable(nodeId);
    }

    @Override
    public boolean isReachable(int nodeId) {
        return context.host().isReachable(nodeId);
    }

    @Override
    public boolean hasUnreachableSource() {
        return context.sourceProofRounds().hasUnreachableSource();
    }

    @Override
    public boolean isShortOfResources() {
        return context.host().getResourceShortage() != null;
    }

    @Override
    public boolean isNodeCatchingUp() {
        return context.host().isNodeCatchingUp();
    }

    @Override
    public long getReturnOffsetNanos() {
        return FailbackSchedule.computeOffsetNanos(context.getLayout(), partition);
    }

    @Override
    public void applyEntry(long index, long epoch, byte[] payload, int offset) {
        appliedBytes += payload.length;
        backupRecorder.recordEntry(index, epoch, payload, offset);
        if (owner == null) {
            state.applyEntry(epoch, payload, offset, forwarder.takeAnswers(index, epoch));
        } else {
            owner.applyEntry(index, epoch, payload, offset);
        }
        context.schemas().adoptApplied(state.getSchema());
    }

    @Override
    public void onOwnerChanged(int ownerNodeId, long epoch) {
        if (ownerNodeId != NodeAddress.NO_NODE) {
            context.host().onOwnerChanged(new PartitionOwner(partition, ownerNodeId, epoch));
        }
        Consumer<PendingWrite> redirection = write -> write.request.redirect(ownerNodeId, epoch);
        if (owner != null) {
            owner.abortWrites(redirection);
            owner = null;
        }
        writeAdmission.redirectDeferredWrites(ownerNodeId, epoch);
        forwarder.onOwnerChanged(context.host().getMonotonicNanos());
    }

    @Override
    public void fetchCheckpoint(int sourceNodeId) {
        fetchSourceNodeId = sourceNodeId;
    }

    @Override
    public boolean hasDamagedCheckpoint() {
        return storage.hasDamage();
    }

    @Override
    public void onCheckpointNeeded() {
        checkpointer.requestCheckpoint();
    }

    @Override
    public void close() {
        state.close();
    }

    private void attachState(long checkpointIndex, long nowNanos) {
        context.schemas().adoptApplied(state.getSchema());
        checkpointer = new Checkpointer(context, raft, state, storage, checkpointIndex, nowNanos);
        backupRecorder = new BackupRecorder(
                raft, storage, checkpointer, context.getLayout().getPartitionCount());
        reads = new ReadQueue(context, new PrimaryFreshness(partition, raft, state), storage, checkpointer, nowNanos);
    }

    boolean isProvenCurrent(long nowNanos) {
        return raft.getFreshInstantNanos() > nowNanos - SERVING_STALENESS_NANOS;
    }

    private void requireNoFetch() {
        if (fetchRunning) {
            throw new VelocityException(
                    ErrorCode.POSITION_NOT_REACHED, "the replica is copying a checkpoint from a peer");
        }
    }

    private void startFetch() {
        backupRecorder.abortRecording("it fell behind and copies a checkpoint from a peer");
        int sourceNodeId = fetchSourceNodeId;
        fetchSourceNodeId = NodeAddress.NO_NODE;
        fetchRunning = true;
        reads.close(new VelocityException(
                ErrorCode.POSITION_NOT_REACHED, "the replica is copying a checkpoint from a peer"));
        storage.fetchCheckpoint(sourceNodeId, raft.getMinimumFetchIndex(), this::completeFetch);
    }

    private void completeFetch(@Nullable RestoredCheckpoint checkpoint) {
        long nowNanos = context.host().getMonotonicNanos();
        fetchRunning = false;
        if (checkpoint == null) {
            attachState(checkpointer.getCheckpointIndex(), nowNanos);
            raft.onCheckpointFetchFailed(nowNanos);
        } else {
            state.close();
            state = checkpoint.state();
            attachState(checkpoint.point().index(), nowNanos);
            raft.installCheckpoint(checkpoint.point(), nowNanos);
            context.host().getObserver().addFetchedCheckpoint();
        }
    }

    private static long computeStalenessMillis(long freshNanos, long nowNanos) {
        return freshNanos == Freshness.NEVER ? -1 : TimeUnit.NANOSECONDS.toMillis(nowNanos - freshNanos);
    }
}
