package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.request.QueueAdmission;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a replica takes a write, validates it, and passes it to the {@link Owner} once that is ready. */
public final class WriteAdmission {
    private static final long MAX_UNAPPLIED_BYTES = 16L << 20;

    /** A partition's queue can be this many times {@code EngineOptions#maxPendingRequests}, if it drains in time. */
    private static final int MAX_QUEUE_FACTOR = 4;

    private static final String TOO_MANY_WRITES = "the partition has too many pending writes";

    private final ShardContext context;
    private final ReplicaState replicaState;
    private final Supplier<@Nullable Owner> currentOwner;
    private final RaftReplica raft;
    private final QueueAdmission queue;
    private final DeferredWrites deferredWrites = new DeferredWrites();

    public WriteAdmission(
            ShardContext context, RaftReplica raft, ReplicaState replicaState, Supplier<@Nullable Owner> currentOwner) {
        this.context = context;
        this.replicaState = replicaState;
        this.currentOwner = currentOwner;
        this.raft = raft;
        queue = new QueueAdmission(context.config().options().maxPendingRequests());
    }

    public void admitWrite(FrameType type, Request request, ByteReader body) {
        if (!raft.isOwner()) {
            request.redirect(raft.getOwnerNodeId(), raft.getEpoch());
            return;
        }
        Owner owner = currentOwner.get();
        if (owner != null && owner.isLogTooSlowFor(request)) {
            request.refuse(ErrorCode.OVERLOADED, "the partition's pending writes take too long to commit");
            return;
        }
        if (deferredWrites.getWeight() >= context.config().options().maxPendingRequests()) {
            deferredWrites.refuseExpiredWrites(request.startNanos());
        }
        int pendingWeight = getPendingWeight();
        String overload = queue.hasRoom(request.session(), pendingWeight) ? findStateOverload(type) : TOO_MANY_WRITES;
        if (overload != null) {
            request.refuse(ErrorCode.OVERLOADED, overload);
            return;
        }
        Request admitted = queue.admitRequest(request, PendingWrite.computeWeight(body.getRemaining()), pendingWeight);
        if (owner == null || owner.isChangingSchema() || !deferredWrites.isEmpty()) {
            deferredWrites.addWrite(type, admitted, body);
        } else {
            prepareWrite(owner, type, admitted, body);
        }
    }

    public void resumeDeferredWrites(Owner owner, long nowNanos) {
        if (!deferredWrites.isEmpty() && !owner.isChangingSchema()) {
            deferredWrites.refuseExpiredWrites(nowNanos);
            deferredWrites.drainWrites(
                    write -> prepareWrite(owner, write.type(), write.request(), new ByteReader(write.body())));
        }
    }

    public void redirectDeferredWrites(int ownerNodeId, long epoch) {
        deferredWrites.drainWrites(write -> write.request().redirect(ownerNodeId, epoch));
    }

    /** Returns why the owner refuses clients' writes, or null if it does not. */
    public @Nullable String findWriteOverload() {
        return getPendingWeight() >= context.config().options().maxPendingRequests()
                ? TOO_MANY_WRITES
                : findStateOverload(FrameType.APPEND);
    }

    /** Returns why the owner refuses deltas too, or null if it does not. */
    public @Nullable String findLogOverload() {
        if (replicaState.getQuarantineReason() != null) {
            return replicaState.getQuarantineReason();
        }
        if (currentOwner.get() != null && raft.getUnappliedBytes() > MAX_UNAPPLIED_BYTES) {
            return "replication is behind";
        }
        if (replicaState.getState().hasFullWindowTable()) {
            return "a window table of the partition has 24 GiB of keys; drop its aggregate, or wait until keys expire";
        }
        if (replicaState.getCheckpointer().isBehind()) {
            return "checkpoints are behind";
        }
        return context.host().isReserveExhausted() ? context.host().getResourceShortage() : null;
    }

    private @Nullable String findStateOverload(FrameType type) {
        String overload = findLogOverload();
        // A report takes a few bytes per second, and releases the log that the replicas keep for the archive.
        boolean mayUseReserve = type == FrameType.REPORT_ARCHIVE
                || ((type.isDecision() || type == FrameType.BIND)
                        && context.host().hasReserveForDecisions());
        return overload != null || mayUseReserve ? overload : context.host().getResourceShortage();
    }

    private int getPendingWeight() {
        Owner owner = currentOwner.get();
        return deferredWrites.getWeight() + (owner == null ? 0 : getCountedWeight(owner));
    }

    /**
     * Leaves out the weight by which the throughput raises the limit, so that the limit is a queueing delay. A node's
     * queues together then grow by what it commits in that delay, however many partitions it has.
     */
    private int getCountedWeight(Owner owner) {
        int maxWeight = context.config().options().maxPendingRequests();
        int extraWeight = Math.clamp(owner.getTimelyWeight() - maxWeight, 0, (MAX_QUEUE_FACTOR - 1) * maxWeight);
        return Math.max(0, owner.getPendingWeight() - extraWeight);
    }

    private void prepareWrite(Owner owner, FrameType type, Request request, ByteReader body) {
        PartitionState state = replicaState.getState();
        int bodyBytes = body.getRemaining();
        try {
            PreparedWrite prepared = state.prepareWrite(type, body);
            // A deferred write was admitted by the size of its body alone.
            if (getCountedWeight(owner) >= 2L * context.config().options().maxPendingRequests()) {
                request.refuse(ErrorCode.OVERLOADED, TOO_MANY_WRITES);
                return;
            }
            int weighedBytes = (int) Math.min(Integer.MAX_VALUE, bodyBytes + state.estimateDeltaBytes(prepared));
            owner.addWrite(new PendingWrite(request, prepared, weighedBytes, type.isDecision()));
        } catch (VelocityException refusal) {
            request.refuse(context.schemas().translateRefusal(state, refusal));
        } catch (MalformedDataException exception) {
            request.refuseMalformed(exception);
        }
    }
}
