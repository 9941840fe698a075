package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.checkpoint.LogExporter;
import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.context.TrackedStorage;
import com.nivaro.velocity.engine.delta.CommandLog;
import com.nivaro.velocity.engine.delta.ReplicaDeltas;
import com.nivaro.velocity.engine.delta.ShardDeltas;
import com.nivaro.velocity.engine.delta.SuspectDeltaReceiver;
import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.read.PrimaryFreshness;
import com.nivaro.velocity.engine.read.ReadQueue;
import com.nivaro.velocity.engine.read.SecondaryFreshness;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.packing.EntryUnpacker;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One partition on one node: joins its replication, state, writes, reads and deltas, and polls them in order. */
final class Replica extends ShardRaftHost implements ReplicaState.Listener, AutoCloseable {
    private static final long SERVING_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Near the memory budget, the records of the windows are compacted this often. */
    private static final long COMPACTION_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final ShardDeltas shardDeltas;
    private final TrackedStorage storage;
    private final RaftReplica raft;
    private final ReplicaState replicaState;
    private final ReplicaDeltas deltas;
    private final SuspectDeltaReceiver suspectDeltaReceiver;
    private final RecordLossReporter recordLossReporter;
    private final ReplicaWrites writes;
    private final LogExporter logExporter;
    private final ObjLongConsumer<CommandLog> digestListener;

    private ReadQueue reads;
    private long nextCompactionNanos = Long.MIN_VALUE;
    private long proposalDeadlineNanos;
    private long appliedBytes;

    Replica(ShardContext context, ShardDeltas shardDeltas, RecoveredPartition recovered, long nowNanos) {
        super(context, recovered.partition());
        this.shardDeltas = shardDeltas;
        storage = new TrackedStorage(recovered.storage(), this::requestMaintenance);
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
        replicaState = new ReplicaState(context, partition, raft, storage, recovered.checkpoint(), this, nowNanos);
        writes = new ReplicaWrites(context, partition, raft, replicaState);
        logExporter = new LogExporter(context, raft, replicaState);
        deltas = new ReplicaDeltas(
                context, shardDeltas, partition, raft, replicaState, writes::isLogAvailable, nowNanos);
        digestListener = deltas::proposeReflectedOffsets;
        suspectDeltaReceiver = new SuspectDeltaReceiver(context, partition, raft);
        recordLossReporter = new RecordLossReporter(context, partition, raft, replicaState);
        reads = createReadQueue(nowNanos);
        String quarantineReason = replicaState.getQuarantineReason();
        if (quarantineReason != null) {
            reads.close(new VelocityException(ErrorCode.NO_QUORUM, quarantineReason));
        }
    }

    int getPartition() {
        return partition;
    }

    RaftReplica getRaft() {
        return raft;
    }

    ReplicaState getReplicaState() {
        return replicaState;
    }

    PartitionState getState() {
        return replicaState.getState();
    }

    ReplicaWrites getWrites() {
        return writes;
    }

    LogExporter getLogExporter() {
        return logExporter;
    }

    ReadQueue getReads() {
        return reads;
    }

    ReplicaDeltas getDeltas() {
        return deltas;
    }

    SuspectDeltaReceiver getSuspectDeltaReceiver() {
        return suspectDeltaReceiver;
    }

    RecordLossReporter getRecordLossReporter() {
        return recordLossReporter;
    }

    /** Turns input into log writes and messages, which the host can then send while {@link #finishPoll} applies entries. */
    void beginPoll(long nowNanos) {
        if (writes.isProposalDue(nowNanos)) {
            deltas.proposeCommands(writes.findCommandLog(), nowNanos);
            suspectDeltaReceiver.poll(writes.findCommandLog(), nowNanos);
            recordLossReporter.poll(writes.findCommandLog(), nowNanos);
        }
        proposalDeadlineNanos = writes.proposeCommands(digestListener, nowNanos);
        writes.getForwarder().sendBatch();
        raft.sendEarly(nowNanos);
    }

    /** Does all other work that is due, and returns the next deadline. */
    long finishPoll(long nowNanos) {
        long deadline = Math.min(proposalDeadlineNanos, raft.poll(nowNanos));
        deadline = Math.min(deadline, writes.poll(nowNanos));
        deadline = Math.min(deadline, reads.poll(nowNanos));
        deadline = Math.min(deadline, logExporter.poll(nowNanos));
        if (context.pollSchedule().tryStartMaintenance(partition, nowNanos)) {
            replicaState.poll(nowNanos);
            // Until cluster time is known, a restored state keeps the read time for which it was prepared.
            if (context.clock().isKnown()) {
                getState().setReadTime(context.clock().getTimeMillis());
            }
            maintainWindows(nowNanos);
            if (getState().sweep()) {
                requestMaintenance();
                return nowNanos;
            }
        }
        return deadline;
    }

    private void maintainWindows(long nowNanos) {
        if (context.host().getFeatureGate().isActive(Feature.STORED_TIME_SAMPLES)) {
            getState().enableStoredTimeSamples();
        }
        if (nowNanos >= nextCompactionNanos && context.host().isNearMemoryBudget()) {
            nextCompactionNanos = nowNanos + COMPACTION_INTERVAL_NANOS;
            getState().requestWindowCompaction();
        }
    }

    /** Returns whether a request may be waiting for something that changes without input to this replica. */
    boolean waitsForShard() {
        return reads.waitsForShard()
                || !context.clock().isKnown()
                || context.writeBudget().isExhausted();
    }

    void requestMaintenance() {
        context.pollSchedule().requestMaintenance(partition);
    }

    /** Answers every waiting request with a retryable error. The replica gets no more input and is not polled again. */
    void beginRemoval() {
        VelocityException reason = new VelocityException(
                ErrorCode.WRONG_SHARD, "partition=%s has moved to another node".formatted(partition));
        writes.beginRemoval();
        deltas.beginRemoval();
        reads.close(reason);
        logExporter.refusePending("the replica has moved to another node");
        replicaState.beginRemoval(reason);
    }

    boolean isStorageIdle() {
        return storage.isIdle();
    }

    ReplicaReport getReport() {
        return new ReplicaReport(
                partition,
                raft.getCompletedTargetVersion(),
                appliedBytes,
                getState().getSchemaReadiness(),
                raft.canPropose() ? raft.getEpoch() : 0);
    }

    boolean isServing(long nowNanos) {
        return raft.getOwnerNodeId() != NodeAddress.NO_NODE
                && context.clock().isKnown()
                && reads.isCurrent(SERVING_STALENESS_NANOS, nowNanos);
    }

    /** A replica that knows no owner or waits for a repair is not current either, but has nothing to copy or apply. */
    boolean isCatchingUp(long nowNanos) {
        return raft.getOwnerNodeId() != NodeAddress.NO_NODE
                && !isProvenCurrent(nowNanos)
                && !replicaState.isWaitingForRepair()
                && !raft.needsUnloadableCheckpoint();
    }

    boolean isProvenCurrent(long nowNanos) {
        return raft.getFreshInstantNanos() > nowNanos - SERVING_STALENESS_NANOS;
    }

    @Override
    public void applyEntry(long index, long epoch, byte[] payload, int offset) {
        if (EntryUnpacker.isPacked(payload, offset)) {
            EntryUnpacker unpacker = context.unpacker();
            int unpackedOffset = unpacker.unpackEntry(payload, offset);
            applyUnpackedEntry(index, epoch, unpacker.getArray(), unpackedOffset);
        } else {
            applyUnpackedEntry(index, epoch, payload, offset);
        }
    }

    private void applyUnpackedEntry(long index, long epoch, byte[] payload, int offset) {
        appliedBytes += RaftReplica.PAYLOAD_HEADER_BYTES + payload.length - offset;
        replicaState.recordEntry(index, epoch, payload, offset);
        writes.applyEntry(index, epoch, payload, offset);
        context.schemas().adoptApplied(getState().getSchema());
        if (replicaState.getDigestComparison().hasNewSample()) {
            requestMaintenance();
        }
    }

    @Override
    public byte @Nullable [] createStepDownEntry() {
        return writes.createStepDownEntry();
    }

    @Override
    public void onOwnerChanged(int ownerNodeId, long epoch) {
        if (ownerNodeId != NodeAddress.NO_NODE) {
            context.host().onOwnerChanged(new PartitionOwner(partition, ownerNodeId, epoch));
        }
        context.pollSchedule().recordOwnerChange(context.host().getMonotonicNanos());
        writes.onOwnerChanged(ownerNodeId, epoch);
        deltas.onOwnerChanged();
    }

    @Override
    public void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback) {
        storage.saveReplica(firstIndex, end, callback);
    }

    @Override
    public void fetchCheckpoint(int sourceNodeId) {
        replicaState.requestFetch(sourceNodeId);
        requestMaintenance();
    }

    @Override
    public boolean hasDamagedCheckpoint() {
        return storage.hasDamage()
                || isStateMissing()
                || replicaState.getDigestComparison().isOutvoted();
    }

    @Override
    public boolean isStateMissing() {
        return replicaState.isStateMissing();
    }

    @Override
    public boolean isShortOfResources() {
        return super.isShortOfResources()
                || replicaState.getCheckpointer().hasFailed()
                || replicaState.getCheckpointer().isBehind();
    }

    @Override
    public long getLookupWaitNanos(long nowNanos) {
        return writes.getLookupWaitNanos(nowNanos);
    }

    /** An owner refuses writes instead, once it has applied the entries of earlier epochs. */
    @Override
    public boolean isApplyBlocked() {
        return writes.findCommandLog() == null && replicaState.getCheckpointer().blocksApply();
    }

    @Override
    public int getUnreachableSourceCount() {
        return shardDeltas.getUnreachableSourceCount(raft.isOwner());
    }

    @Override
    public void onCheckpointNeeded() {
        replicaState.getCheckpointer().requestCheckpoint();
        requestMaintenance();
    }

    @Override
    public void onStateUnusable(VelocityException reason) {
        reads.close(reason);
    }

    @Override
    public void onStateUsable(long nowNanos) {
        deltas.adoptState();
        reads = createReadQueue(nowNanos);
    }

    @Override
    public void close() {
        replicaState.close();
    }

    private ReadQueue createReadQueue(long nowNanos) {
        PrimaryFreshness freshness = new PrimaryFreshness(partition, raft, getState());
        SecondaryFreshness secondary =
                new SecondaryFreshness(partition, getState(), shardDeltas.getProofs(), deltas.getNotices());
        return new ReadQueue(context, freshness, secondary, storage, replicaState.getCheckpointer(), nowNanos);
    }
}
