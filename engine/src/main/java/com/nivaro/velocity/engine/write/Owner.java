package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.checkpoint.Checkpointer;
import com.nivaro.velocity.engine.context.AcceptedLossTracker;
import com.nivaro.velocity.engine.context.ClusterClock;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.RecordBudget;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.CommandLog;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The work of a partition's owner during one epoch, from the moment it has applied everything before that epoch. A
 * write is latched, looked up, added to an entry, and answered when the entry is applied.
 */
public final class Owner {
    /** After a restart of all nodes, the time since the last entry delays the expiry of a retention that is added later. */
    private static final long MAX_IDLE_MILLIS = TimeUnit.MINUTES.toMillis(10);

    /** A pending version can wait for log time, which this interval advances on an idle partition. */
    private static final long PENDING_LOG_TIME_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardHost host;
    private final ClusterClock clock;
    private final AcceptedLossTracker lossTracker;
    private final RaftReplica raft;
    private final PartitionState state;
    private final RecordBudget.Account budget;
    private final Checkpointer checkpointer;
    private final RecordLookups lookups;
    private final RecordLatches latches;
    private final EntryProposer proposer;
    private final LogBacklog logBacklog;
    private final SchemaUpdater schemaUpdater;
    private final Backfiller backfiller;
    private final ErasureGuard erasureGuard;
    private final TombstoneForwarder tombstoneForwarder;
    private final Consumer<PendingWrite> writeQueue = this::addWrite;
    /** The writes that wait for {@link #latchArrivals}. */
    private final List<PendingWrite> arrivals = new ArrayList<>();

    private int pendingWeight;
    private long nextDigestNanos;
    private long nextPendingLogTimeNanos;
    private long digestOffset;
    private boolean isLogTimeRequested;

    /** Includes the fences that are logged but not applied. */
    private long fenceCount;

    public Owner(
            ShardContext context,
            int partition,
            RaftReplica raft,
            PartitionState state,
            PartitionStorage storage,
            Checkpointer checkpointer,
            HorizonLag horizonLag,
            boolean followsRestart,
            long nowNanos) {
        host = context.host();
        clock = context.clock();
        lossTracker = context.lossTracker();
        this.raft = raft;
        this.state = state;
        this.checkpointer = checkpointer;
        state.setClusterLostSinceMillis(host.getLostSinceMillis());
        budget = context.writeBudget().openAccount();
        lookups = new RecordLookups(state, storage, budget);
        latches = new RecordLatches(state::hashRecordKey, lookups::addWrite);
        proposer = new EntryProposer(context, raft, state, horizonLag, nowNanos);
        logBacklog = new LogBacklog(raft, nowNanos);
        schemaUpdater = new SchemaUpdater(context.schemas(), state, proposer);
        backfiller = new Backfiller(context, raft, state, storage, checkpointer);
        erasureGuard = new ErasureGuard(state);
        tombstoneForwarder = new TombstoneForwarder(host, state, proposer);
        // A pending version can wait for log time to advance, which a change of owner must not postpone.
        nextDigestNanos = state.getSchema().isPending()
                ? nowNanos
                : nowNanos + host.getDigestInterval().toNanos();
        nextPendingLogTimeNanos = nowNanos + PENDING_LOG_TIME_INTERVAL_NANOS;
        digestOffset = state.getOffset();
        fenceCount = state.getFenceCount();
        if (Timelines.getOffsetGap(state.getEpoch(), raft.getEpoch()) > 0) {
            // This command precedes all others of the timeline. Tokens of lost writes wait until it has them refused.
            UUID randomId =
                    new UUID(context.random().nextLong(), context.random().nextLong());
            UUID timelineId = context.timelineIds().selectId(partition, randomId);
            proposer.addInternalCommand(
                    entry -> PartitionLineage.writeForkCommand(
                            CommandType.START_TIMELINE, timelineId, state.getOffset(), entry),
                    nowNanos);
        } else if (followsRestart && proposer.recordsEpochs()) {
            // The random part separates the histories of two rollbacks to the same snapshots.
            long offsetCount = context.random().nextLong(Timelines.MIN_RESTART_GAP, 2 * Timelines.MIN_RESTART_GAP);
            proposer.addInternalCommand(entry -> PartitionLineage.writeSkipCommand(offsetCount, entry), nowNanos);
        } else if (state.endsWithStepDown()) {
            // An ordinary election has committed those entries, so a later data loss must not move cursors before them.
            addEmptyCommand(nowNanos);
        }
    }

    void addWrite(PendingWrite write) {
        pendingWeight += write.weight;
        arrivals.add(write);
        if (arrivals.size() == RecordLookups.PREFETCH_COUNT) {
            latchArrivals();
        }
    }

    /** Makes the next poll advance log time to cluster time, even if it has no other command. */
    public void requestLogTime() {
        isLogTimeRequested = true;
    }

    /** Returns whether new writes must wait. */
    boolean isChangingSchema() {
        return schemaUpdater.isChangingSchema();
    }

    int getPendingWeight() {
        return pendingWeight;
    }

    long getTimelyWeight() {
        return logBacklog.getTimelyWeight();
    }

    boolean isLogTooSlowFor(Request request) {
        return logBacklog.isTooLongFor(request, pendingWeight);
    }

    public long getLookupWaitNanos(long nowNanos) {
        return lookups.getWaitNanos(nowNanos);
    }

    public CommandLog getCommandLog() {
        return proposer;
    }

    /**
     * Turns input into log entries, before replication is polled. {@code digestListener} may add commands to the entry of
     * a digest command. Returns the next deadline.
     */
    public long proposeCommands(ObjLongConsumer<CommandLog> digestListener, long nowNanos) {
        if (!raft.canPropose()) {
            return Instants.NO_DEADLINE;
        }
        if (proposer.isSteppingTime()) {
            proposer.proposeTimeStep(nowNanos);
            return proposer.poll(nowNanos);
        }
        if (clock.isKnown()) {
            addCompletedWrites(nowNanos);
            tombstoneForwarder.proposeBacklog(nowNanos);
        }
        // During a shortage writes are refused, so only this command advances log time, which frees window memory.
        // On an idle partition it lets expired and erased events leave the disk, and time complete a pending version.
        if (nowNanos >= nextDigestNanos
                && (state.getOffset() > digestOffset
                        || host.getResourceShortage() != null
                        || state.hasRetention()
                        || checkpointer.countUnpurgedKeys() > 0
                        || state.hasUnprovenOutcomes()
                        || (state.getLogTime() > 0 && clock.getTimeMillis() - proposer.getLogTime() > MAX_IDLE_MILLIS)
                        || state.getSchema().isPending())) {
            proposer.addInternalCommand(state::writeDigestCommand, nowNanos);
            digestListener.accept(proposer, nowNanos);
            nextDigestNanos = nowNanos + host.getDigestInterval().toNanos();
            digestOffset = state.getOffset() + 1;
        }
        schemaUpdater.proposeVersions(pendingWeight > 0, nowNanos);
        if (nowNanos >= nextPendingLogTimeNanos) {
            nextPendingLogTimeNanos = nowNanos + PENDING_LOG_TIME_INTERVAL_NANOS;
            isLogTimeRequested |= state.getSchema().isPending();
        }
        if (isLogTimeRequested && clock.getTimeMillis() > proposer.getLogTime()) {
            addEmptyCommand(nowNanos);
        }
        isLogTimeRequested = false;
        return proposer.poll(nowNanos);
    }

    /** Acts on the entries that were applied, after replication is polled. Returns the next deadline. */
    public long poll(long nowNanos) {
        logBacklog.update(nowNanos);
        long deadline = isChangingSchema() ? Instants.NO_DEADLINE : backfiller.poll(writeQueue, nowNanos);
        latchArrivals();
        deadline = Math.min(deadline, lookups.poll(nowNanos));
        return (((lookups.hasCompleted() || tombstoneForwarder.canPropose()) && clock.isKnown())
                                || schemaUpdater.canPropose(pendingWeight > 0))
                        && raft.canPropose()
                        && !proposer.isSteppingTime()
                ? nowNanos
                : deadline;
    }

    public void applyEntry(long index, long epoch, byte[] payload, int offset) {
        ProposedEntry entry = proposer.removeProposedEntry(index);
        state.applyEntry(epoch, payload, offset, entry.answers());
        erasureGuard.removeAppliedTombstones();
        logBacklog.recordApplied(entry.weight());
        completeWrites(entry.latches(), entry.weight(), entry.budgetBytes());
    }

    /** Returns an entry with a {@link CommandType#STEP_DOWN}, or null if none is needed. */
    public byte @Nullable [] createStepDownEntry() {
        return proposer.createStepDownEntry();
    }

    /** Answers every pending write, because ownership has ended. Only the proposed ones can still take effect. */
    public void abortWrites(Consumer<PendingWrite> redirection) {
        proposer.abandonProposedRequests("the owner lost its majority after it logged the request");
        proposer.forEachOpenWrite(redirection);
        lookups.forEachWrite(redirection);
        latches.forEachWaiter(redirection);
        arrivals.forEach(redirection);
        budget.close();
    }

    private void addEmptyCommand(long nowNanos) {
        proposer.addInternalCommand(
                entry -> SizePrefix.endContent(entry, CommandType.OMITTED.beginCommand(entry)), nowNanos);
    }

    private void addCompletedWrites(long nowNanos) {

        String timeProblem = clock.findProblem(proposer.getLogTime());
        // A disputed time is a lower bound, so it still supports the events that are not ahead of it.
        long supportedTime = clock.isDisputed() ? clock.getTimeMillis() : PreparedWrite.ANY_TIME;
        latchArrivals();
        for (PendingWrite write = lookups.pollCompleted(); write != null; write = lookups.pollCompleted()) {
            VelocityException erasure = erasureGuard.findRefusal(write.prepared);
            if (erasure != null) {
                refuseWrite(write, erasure.getCode(), String.valueOf(erasure.getMessage()));
            } else if (!write.tryStartWork(nowNanos)) {
                refuseWrite(write, ErrorCode.OVERLOADED, PendingWrite.TIMED_OUT);
            } else if (write.prepared.isFenced(fenceCount)
                    || (lossTracker.hasRecordedLossSince(write.request.startNanos())
                            && write.prepared.requiresBinding())) {
                refuseWrite(write, ErrorCode.NO_QUORUM, "data loss was accepted while the decision waited");
            } else if (write.lookupFailure != null) {
                refuseWrite(write, ErrorCode.OVERLOADED, write.lookupFailure);
            } else if (write.prepared.getOutcomeStreamId() != PreparedWrite.NO_OUTCOME
                    && (host.isReserveExhausted() || checkpointer.isBehind())) {
                // Admission has weighed only the request, whose outcome can be thousands of times as large.
                refuseWrite(
                        write,
                        ErrorCode.OVERLOADED,
                        "the owner has no room for the outcome: "
                                + Objects.requireNonNullElse(host.getResourceShortage(), "checkpoints are behind"));
            } else if (timeProblem != null && write.prepared.getRequiredTime() > supportedTime) {
                refuseWrite(write, ErrorCode.NO_QUORUM, timeProblem);
            } else if (!tryQueueSuccessor(write)) {
                fenceCount += write.prepared.addsFence() ? 1 : 0;
                backfiller.observeWrite(write);
                erasureGuard.observeWrite(write.prepared);
                tombstoneForwarder.prepareWrite(write.prepared, nowNanos);
                proposer.addWrite(write, nowNanos);
            }
        }
    }

    /** See {@link PreparedWrite#findSuccessor}. */
    private boolean tryQueueSuccessor(PendingWrite write) {
        PreparedWrite successor = write.prepared.findSuccessor(write.stored);
        if (successor != null) {
            completeWrites(write.latches, write.weight, write.budgetBytes);
            addWrite(new PendingWrite(write, successor));
            latchArrivals();
        }
        return successor != null;
    }

    private void refuseWrite(PendingWrite write, ErrorCode code, String message) {
        write.request.refuse(code, message);
        completeWrites(write.latches, write.weight, write.budgetBytes);
    }

    private void completeWrites(long[] heldLatches, int weight, long budgetBytes) {
        budget.addBytes(-budgetBytes);
        pendingWeight -= weight;
        latches.releaseLatches(heldLatches);
    }

    private void latchArrivals() {
        if (!arrivals.isEmpty()) {
            latches.addWrites(arrivals);
            arrivals.clear();
        }
    }
}
