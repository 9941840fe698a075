package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The part of {@link ShardDeltas} that belongs to one replica, which is both a source and a destination. */
public final class ReplicaDeltas {
    /** A backlog that is younger than this is no problem yet; a failover can cause one. */
    private static final long MIN_PROBLEM_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A backlog of this size gets a checkpoint whenever it has halved. */
    private static final long MIN_FREED_BYTES = 1 << 20;

    /** After this time without a proof, the offset of a source is logged at once. */
    private static final long SOURCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ShardContext context;
    private final ShardDeltas shard;
    private final RaftReplica raft;
    private final ReplicaState replicaState;
    private final BooleanSupplier isLogAvailable;
    private final DeltaSource source;
    private final BatchResponder responder;
    private final OutboxTrimmer trimmer;
    private final OutboxAge outboxAge;
    private final ChecksumComparison checksumComparison;
    private DeltaDestination destination;
    private long nextTrimNanos;

    /** The highest since this class last requested a checkpoint. */
    private long peakSpilledBytes;

    private boolean isRemoved;

    /** {@code isLogAvailable} tells whether the replica is an owner that can propose entries without overload. */
    public ReplicaDeltas(
            ShardContext context,
            ShardDeltas shard,
            int partition,
            RaftReplica raft,
            ReplicaState replicaState,
            BooleanSupplier isLogAvailable,
            long nowNanos) {
        this.context = context;
        this.shard = shard;
        this.raft = raft;
        this.replicaState = replicaState;
        this.isLogAvailable = isLogAvailable;
        source = new DeltaSource(context.messenger(), partition, raft, replicaState);
        responder = new BatchResponder(context, replicaState);
        trimmer = new OutboxTrimmer(context, partition, raft);
        outboxAge = new OutboxAge(context.getLayout().getPartitionCount());
        checksumComparison = new ChecksumComparison(context, partition, replicaState, shard.sourceNodes, nowNanos);
        nextTrimNanos = nowNanos;
        shard.publisher.addSource(source);
        destination = addDestination();
    }

    public PendingNotices getNotices() {
        return destination.notices;
    }

    public long getOutboxAgeNanos(long nowNanos) {
        return outboxAge.getAgeNanos(nowNanos);
    }

    /** Describes a lasting backlog of deltas on disk, or returns null. */
    public @Nullable String findBacklogProblem(long nowNanos) {
        Outbox outbox = replicaState.getState().getOutbox();
        return outbox.getSpilledBytes() == 0 || outboxAge.getAgeNanos(nowNanos) < MIN_PROBLEM_AGE_NANOS
                ? null
                : "%s MiB of secondary-key updates wait on disk for partitions %s, and free that space once those have applied them"
                        .formatted(Math.ceilDiv(outbox.getSpilledBytes(), 1 << 20), outbox.listSpilledDestinations());
    }

    /** Follows a replacement of the replica's state. */
    public void adoptState() {
        if (!isRemoved && !destination.state.equals(replicaState.getState())) {
            removeDestination();
            destination = addDestination();
        }
    }

    /** Ends the receiver of the previous owner. */
    public void onOwnerChanged() {
        if (destination.receiver != null) {
            destination.receiver.close();
            destination.receiver = null;
            shard.subscriber.requestRenewal();
        }
    }

    /** Adds the commands that are due to {@code log}, which is null unless the replica is a ready owner. */
    public void proposeCommands(@Nullable CommandLog log, long nowNanos) {
        if (log != null) {
            DeltaReceiver receiver = destination.receiver == null ? createReceiver(log) : destination.receiver;
            receiver.tryLogStagedRuns(nowNanos);
            checksumComparison.sendChecksums(nowNanos);
        }
        if (nowNanos >= nextTrimNanos) {
            maintainOutbox(log, nowNanos);
        }
    }

    /** Logs the offsets whose deltas are applied, so that a restarted replica accepts their tokens while a source is down. */
    public void proposeReflectedOffsets(CommandLog log, long nowNanos) {
        proposeReflectedOffsets(log, Long.MAX_VALUE, nowNanos);
    }

    private void proposeReflectedOffsets(CommandLog log, long maxProvenRound, long nowNanos) {
        if (isLogAvailable.getAsBoolean()) {
            Map<Integer, Long> offsets = destination.notices.listUnloggedOffsets(destination.partition, maxProvenRound);
            if (!offsets.isEmpty()) {
                log.addInternalCommand(
                        entry -> destination.state.getInbox().writeReflectedOffsetsCommand(offsets, entry), nowNanos);
            }
        }
    }

    public void receiveBatchRequest(int fromNodeId, ByteReader body, long nowNanos) {
        if (source.canSendDeltas(nowNanos)) {
            responder.receiveRequest(fromNodeId, body);
        }
    }

    public void receiveBatch(ByteReader body, long nowNanos) {
        if (destination.receiver != null) {
            destination.receiver.receiveBatch(body.readCounter(), body, nowNanos);
        }
    }

    public void receiveChecksum(int fromNodeId, ByteReader body, long nowNanos) {
        if (source.canSendDeltas(nowNanos)) {
            checksumComparison.receiveChecksum(fromNodeId, body);
        }
    }

    public void receiveDeliveries(ByteReader body) {
        trimmer.receiveDeliveries(body);
    }

    public void beginRemoval() {
        isRemoved = true;
        removeDestination();
        shard.publisher.removeSource(source);
        responder.close();
    }

    private DeltaDestination addDestination() {
        PartitionState state = replicaState.getState();
        state.getOutbox().setMemoryLimitBytes(context.config().options().outboxMemoryBytes());
        DeltaDestination added = new DeltaDestination(source.partition, state, shard.getProofs());
        shard.subscriber.addDestination(added);
        return added;
    }

    private void removeDestination() {
        onOwnerChanged();
        shard.subscriber.removeDestination(destination);
    }

    private DeltaReceiver createReceiver(CommandLog log) {
        int partitionCount = context.getLayout().getPartitionCount();
        DeltaReceiver receiver = new DeltaReceiver(
                source.partition, partitionCount, destination.state, log, isLogAvailable, shard.fetcher);
        destination.receiver = receiver;
        destination.notices.announceTo(receiver);
        shard.subscriber.requestRenewal();
        return receiver;
    }

    private void maintainOutbox(@Nullable CommandLog log, long nowNanos) {
        // The partitions take turns, so that their trims do not add up to one long step of a shard.
        long intervalNanos = DeltaIntervals.getTrimNanos(context.getLayout());
        long phaseNanos = intervalNanos * source.partition / context.getLayout().getPartitionCount();
        nextTrimNanos = Instants.getNextMultiple(nowNanos - phaseNanos, intervalNanos) + phaseNanos;
        Outbox outbox = destination.state.getOutbox();
        outboxAge.updateMark(destination.state, nowNanos);
        if (log != null && raft.canPropose() && !log.isSteppingTime()) {
            trimmer.proposeTrim(outbox, log, nowNanos);
            proposeReflectedOffsets(log, nowNanos - SOURCE_TIMEOUT_NANOS, nowNanos);
        } else if (!raft.isOwner() && raft.getOwnerNodeId() != NodeAddress.NO_NODE) {
            trimmer.sendDeliveries(outbox, raft.getOwnerNodeId());
        }
        // Only a checkpoint deletes trimmed blocks, and none comes soon if a full disk has stopped the writes.
        if (peakSpilledBytes >= MIN_FREED_BYTES && outbox.getSpilledBytes() <= peakSpilledBytes / 2) {
            replicaState.getCheckpointer().requestCheckpoint();
            peakSpilledBytes = 0;
        }
        peakSpilledBytes = Math.max(peakSpilledBytes, outbox.getSpilledBytes());
    }
}
