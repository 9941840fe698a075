package com.nivaro.velocity.engine.checkpoint;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.context.TrackedStorage;
import com.nivaro.velocity.engine.host.FetchRequest;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of a replica, with its checkpoints and backups. A replica that has fallen behind the log replaces
 * the state with a peer's checkpoint, so callers must not keep what the getters return beyond {@link Listener}'s calls.
 */
public final class ReplicaState implements AutoCloseable {
    /** Told when clients may use the state. */
    public interface Listener {
        /** The state must not be read until {@link #onStateUsable}, because of a fetch or a quarantine. */
        void onStateUnusable(VelocityException reason);

        /** The state can be read again. A fetch may have replaced it. */
        void onStateUsable(long nowNanos);
    }

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final TrackedStorage storage;
    private final Listener listener;

    private final ReplicaFlagWriter flagWriter;
    private final SuspectDeltaReporter suspectDeltaReporter;
    private final Set<ReplicaFlag> flags = EnumSet.noneOf(ReplicaFlag.class);
    private PartitionState state;
    private Checkpointer checkpointer;
    private BackupRecorder backupRecorder;
    private DigestComparison digestComparison;
    private @Nullable String quarantineReason;

    /** See {@link RestoredCheckpoint#loadFailure}. */
    private @Nullable String loadFailure;

    /** Whether {@link #suspectDeltaReporter} has been started for the current state. */
    private boolean hasReportedDeltas;

    private int fetchSourceNodeId = NodeAddress.NO_NODE;
    private boolean fetchRunning;

    public ReplicaState(
            ShardContext context,
            int partition,
            RaftReplica raft,
            TrackedStorage storage,
            RestoredCheckpoint checkpoint,
            Listener listener,
            long nowNanos) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        this.storage = storage;
        this.listener = listener;
        state = checkpoint.state();
        loadFailure = checkpoint.loadFailure();
        flagWriter = new ReplicaFlagWriter(storage, nowNanos);
        suspectDeltaReporter = new SuspectDeltaReporter(context, partition);
        if (storage.getRecoveredFlags().contains(ReplicaFlag.SUSPECT_DELTAS)) {
            suspectDeltaReporter.startReport(nowNanos);
        }
        attachState(checkpoint.point().index(), storage.getRecoveredFlags(), nowNanos);
        quarantineReason = findQuarantineReason(nowNanos);
    }

    public PartitionState getState() {
        return state;
    }

    public Checkpointer getCheckpointer() {
        return checkpointer;
    }

    public DigestComparison getDigestComparison() {
        return digestComparison;
    }

    public SuspectDeltaReporter getSuspectDeltaReporter() {
        return suspectDeltaReporter;
    }

    /** Returns why nothing may be answered from the state, which may have diverged or be missing, or null. */
    public @Nullable String getQuarantineReason() {
        return quarantineReason;
    }

    /** Returns whether the checkpoint could not be loaded, so that the state is empty and no entry may be applied. */
    public boolean isStateMissing() {
        return loadFailure != null;
    }

    public boolean isWaitingForRepair() {
        return isStateMissing() && !fetchRunning;
    }

    public TrackedStorage getStorage() {
        return storage;
    }

    /** Passes an entry to a running backup, before it is applied. */
    public void recordEntry(long index, long epoch, byte[] payload, int offset) {
        backupRecorder.recordEntry(index, epoch, payload, offset);
    }

    public void requestCheckpoint(Request request) {
        requireNoFetch();
        checkpointer.requestCheckpoint(request);
    }

    public void receiveBackupStep(Request request, ByteReader body, long nowNanos) {
        requireNoFetch();
        if (quarantineReason != null) {
            throw new VelocityException(ErrorCode.POSITION_NOT_REACHED, quarantineReason);
        }
        backupRecorder.receiveStep(request, body, nowNanos);
    }

    /** Copies the checkpoint of {@code sourceNodeId} once no checkpoint is being written here. */
    public void requestFetch(int sourceNodeId) {
        fetchSourceNodeId = sourceNodeId;
    }

    public void poll(long nowNanos) {
        if (fetchSourceNodeId != NodeAddress.NO_NODE && checkpointer.isIdle() && flagWriter.isIdle()) {
            startFetch();
        }
        if (!fetchRunning) {
            updateQuarantine(nowNanos);
            if (!hasReportedDeltas && digestComparison.hasSuspectDeltas(nowNanos)) {
                hasReportedDeltas = true;
                suspectDeltaReporter.startReport(nowNanos);
            }
            storeFlags(nowNanos);
            // A restart from the checkpoint before a divergence repairs it, and a lagging third replica needs the log.
            checkpointer.setPaused(quarantineReason != null);
            checkpointer.poll(nowNanos);
            backupRecorder.poll(nowNanos);
            state.getHeldAnswers()
                    .expireAnswers(Math.max(state.getLogTime(), context.clock().getTimeMillis()));
        }
        suspectDeltaReporter.poll(nowNanos);
    }

    /** Refuses the requests that wait for a checkpoint or a backup, because the replica has moved. */
    public void beginRemoval(VelocityException reason) {
        checkpointer.refuseWaiters(reason);
        backupRecorder.abortRecording("it has moved to another node");
        state.getHeldAnswers().abandonAnswers();
    }

    @Override
    public void close() {
        state.close();
    }

    private void updateQuarantine(long nowNanos) {
        digestComparison.poll(nowNanos);
        String previousReason = quarantineReason;
        quarantineReason = findQuarantineReason(nowNanos);
        if (quarantineReason != null && previousReason == null) {
            listener.onStateUnusable(new VelocityException(ErrorCode.NO_QUORUM, quarantineReason));
            backupRecorder.abortRecording("it is quarantined");
            state.getHeldAnswers().abandonAnswers();
        } else if (quarantineReason == null && previousReason != null) {
            listener.onStateUsable(nowNanos);
        }
    }

    private @Nullable String findQuarantineReason(long nowNanos) {
        return loadFailure == null
                ? digestComparison.findQuarantineReason(nowNanos)
                : "the checkpoint is damaged or cannot be loaded, and is kept until a peer's copy has replaced it: "
                        + loadFailure;
    }

    private void storeFlags(long nowNanos) {
        flags.clear();
        digestComparison.addFlags(flags);
        if (suspectDeltaReporter.isPending()) {
            flags.add(ReplicaFlag.SUSPECT_DELTAS);
        }
        flagWriter.poll(flags, nowNanos);
    }

    private void attachState(long checkpointIndex, Set<ReplicaFlag> initialFlags, long nowNanos) {
        digestComparison = new DigestComparison(context, partition, raft, state, initialFlags, nowNanos);
        quarantineReason = null;
        context.schemas().adoptApplied(state.getSchema());
        checkpointer = new Checkpointer(context, raft, state, storage, checkpointIndex, nowNanos);
        backupRecorder = new BackupRecorder(
                raft,
                storage,
                checkpointer,
                context.getLayout().getPartitionCount(),
                context.config().options().maxBackupEntryBytes());
    }

    private void requireNoFetch() {
        if (fetchRunning) {
            throw createFetchRefusal();
        }
    }

    private void startFetch() {
        backupRecorder.abortRecording("it fell behind and copies a checkpoint from a peer");
        state.getHeldAnswers().abandonAnswers();
        int sourceNodeId = fetchSourceNodeId;
        fetchSourceNodeId = NodeAddress.NO_NODE;
        fetchRunning = true;
        flagWriter.invalidateFlags();
        checkpointer.refuseWaiters(createFetchRefusal());
        listener.onStateUnusable(createFetchRefusal());
        long timelineEpoch = raft.getEpoch() - raft.getEpoch() % Timelines.EPOCHS_PER_TIMELINE;
        storage.fetchCheckpoint(
                new FetchRequest(sourceNodeId, raft.getMinimumFetchIndex(), timelineEpoch, quarantineReason == null),
                this::completeFetch);
    }

    private void completeFetch(@Nullable RestoredCheckpoint checkpoint) {
        long nowNanos = context.host().getMonotonicNanos();
        fetchRunning = false;
        if (checkpoint == null) {
            if (quarantineReason == null) {
                listener.onStateUsable(nowNanos);
            }
            raft.onCheckpointFetchFailed(nowNanos);
        } else {
            state.close();
            state = checkpoint.state();
            loadFailure = null;
            hasReportedDeltas = false;
            DigestComparison previous = digestComparison;
            attachState(checkpoint.point().index(), Set.of(ReplicaFlag.COPIED), nowNanos);
            digestComparison.adoptVotes(previous);
            listener.onStateUsable(nowNanos);
            raft.installCheckpoint(checkpoint.point(), nowNanos);
            context.host().getObserver().addFetchedCheckpoint();
        }
    }

    private static VelocityException createFetchRefusal() {
        return new VelocityException(ErrorCode.POSITION_NOT_REACHED, "the replica is copying a checkpoint from a peer");
    }
}
