package com.nivaro.velocity.engine.checkpoint;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a replica takes a checkpoint, and follows it until it is durable. Apply never waits for one. */
public final class Checkpointer {
    /** Writes are refused when this many checkpoints' worth of change is in memory, because the disk is too slow. */
    private static final int MAX_BACKLOG_CHECKPOINTS = 4;

    /** More replicas than this share as many checkpoints' worth of memory, so spare partitions do not multiply it. */
    private static final double MAX_CHECKPOINTS_PER_SHARD = 8;

    private static final long MIN_BACKLOG_LIMIT_BYTES = 16L << 20;

    /** What each partition may still collect once its node has exhausted its reserve. */
    private static final long EXHAUSTED_BACKLOG_LIMIT_BYTES = 256L << 10;

    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The storage merges the index after this many checkpoints, which the partitions must not all do at once. */
    private static final int STAGGERED_CHECKPOINT_COUNT = 8;

    private record Waiter(long index, Request request) {}

    private record FrozenCheckpoint(RecoveryPoint point, CheckpointCut cut) {}

    private final ShardContext context;
    private final RaftReplica raft;
    private final PartitionState state;
    private final PartitionStorage storage;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private @Nullable FrozenCheckpoint unwritten;
    private boolean running;
    private boolean hasFailed;
    private boolean isPaused;
    private long retryNanos;
    private long checkpointIndex;
    private long requestedIndex;
    private long thresholdBytes;
    private int startedCount;
    private long nextCheckpointNanos;
    private long startNanos;

    public Checkpointer(
            ShardContext context,
            RaftReplica raft,
            PartitionState state,
            PartitionStorage storage,
            long checkpointIndex,
            long nowNanos) {
        this.context = context;
        this.raft = raft;
        this.state = state;
        this.storage = storage;
        this.checkpointIndex = checkpointIndex;
        // Partitions fill at the same rate, so a random size of the first checkpoints staggers all later ones.
        scheduleCheckpoint(context.random().nextDouble(0.1, 1), nowNanos);
    }

    /** Returns the log index of the last durable checkpoint. */
    public long getCheckpointIndex() {
        return checkpointIndex;
    }

    /** Returns the number of erased keys that this replica's files may still have. */
    public int countUnpurgedKeys() {
        return state.getTombstones().countAfter(storage.getPurgedOffset());
    }

    public boolean isBehind() {
        long limitBytes = MAX_BACKLOG_CHECKPOINTS * context.config().options().checkpointBytes();
        return state.getUncheckpointedBytes() > Math.max(MIN_BACKLOG_LIMIT_BYTES, limitBytes);
    }

    /** Returns whether the replica must stop applying until the running checkpoint is durable, which frees its memory. */
    public boolean blocksApply() {
        ShardHost host = context.host();
        if (running && host.isReserveExhausted()) {
            return state.getUncheckpointedBytes() > EXHAUSTED_BACKLOG_LIMIT_BYTES;
        }
        return (hasFailed || host.getResourceShortage() != null) && isBehind();
    }

    /** Asks for a checkpoint of everything applied so far. */
    public void requestCheckpoint() {
        requestedIndex = raft.getAppliedIndex();
    }

    /** As {@link #requestCheckpoint()}, and answers {@code request} when that checkpoint is durable. */
    public void requestCheckpoint(Request request) {
        if (waiters.size() >= context.config().options().maxPendingRequests()) {
            request.refuse(ErrorCode.OVERLOADED, "the replica has too many waiting checkpoint requests");
            return;
        }
        requestCheckpoint();
        waiters.add(new Waiter(requestedIndex, request));
        notifyWaiters();
    }

    /** While paused, only a waiting request or the size of the changes in memory starts a checkpoint. */
    void setPaused(boolean paused) {
        isPaused = paused;
    }

    public void poll(long nowNanos) {
        if (!running && isDue(nowNanos)) {
            running = true;
            startedCount = Math.min(startedCount + 1, STAGGERED_CHECKPOINT_COUNT);
            startNanos = nowNanos;
            state.requireWindowSnapshotFrom(storage.computePurgeWindowTime());
            unwritten = new FrozenCheckpoint(raft.getAppliedPoint(), state.beginCheckpoint());
            scheduleCheckpoint(context.random().nextDouble(0.9, 1), nowNanos);
        }
        FrozenCheckpoint checkpoint = unwritten;
        // Other replicas can commit an entry before this one has synced it. The checkpoint stays behind the log.
        if (checkpoint != null
                && raft.getDurableIndex() >= checkpoint.point().index()
                && (!hasFailed || nowNanos >= retryNanos)) {
            unwritten = null;
            storage.writeCheckpoint(checkpoint.point(), checkpoint.cut(), isDurable -> {
                hasFailed = !isDurable;
                if (isDurable) {
                    completeCheckpoint(checkpoint.point());
                } else {
                    unwritten = checkpoint;
                    retryNanos = context.host().getMonotonicNanos() + RETRY_DELAY_NANOS;
                }
            });
        }
    }

    public void refuseWaiters(VelocityException reason) {
        waiters.forEach(waiter -> waiter.request().refuse(reason));
        waiters.clear();
    }

    /** Returns whether the last attempt to write a checkpoint has failed. */
    public boolean hasFailed() {
        return hasFailed;
    }

    /** Returns whether the state may be replaced: no checkpoint is running or awaited, or a failed one is between attempts. */
    public boolean isIdle() {
        return hasFailed ? unwritten != null : !running && waiters.isEmpty();
    }

    private boolean isDue(long nowNanos) {
        return raft.getAppliedIndex() > checkpointIndex
                && (!waiters.isEmpty()
                        || (!isPaused
                                && (requestedIndex > checkpointIndex
                                        || isRequestedByPeer()
                                        || nowNanos >= nextCheckpointNanos))
                        || state.getUncheckpointedBytes() >= thresholdBytes * getShardBudgetShare());
    }

    private double getShardBudgetShare() {
        return Math.min(1, MAX_CHECKPOINTS_PER_SHARD / context.pollSchedule().getReplicaCount());
    }

    private boolean isRequestedByPeer() {
        long index = storage.getRequestedCheckpointIndex();
        return index > checkpointIndex && index <= raft.getAppliedIndex();
    }

    private void scheduleCheckpoint(double fraction, long nowNanos) {
        EngineOptions options = context.config().options();
        if (startedCount == 0 || startedCount >= STAGGERED_CHECKPOINT_COUNT) {
            thresholdBytes = (long) (options.checkpointBytes() * fraction);
        }
        nextCheckpointNanos = nowNanos + (long) (options.checkpointIntervalNanos() * fraction);
    }

    private void completeCheckpoint(RecoveryPoint point) {
        state.completeCheckpoint();
        checkpointIndex = point.index();
        running = false;
        raft.onCheckpointDurable(checkpointIndex);
        context.host().getObserver().addWrittenCheckpoint(context.host().getMonotonicNanos() - startNanos);
        notifyWaiters();
    }

    private void notifyWaiters() {
        while (!waiters.isEmpty() && waiters.getFirst().index() <= checkpointIndex) {
            waiters.remove().request().answerEmpty();
        }
    }
}
