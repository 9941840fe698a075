package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's work: it evaluates commands and advances moves, and proposes one resulting state at a time. */
final class CommandQueue {
    private static final int MAX_QUEUED_COMMANDS = 64;
    /** Half of the limit on a frame between nodes. */
    private static final int MAX_STATE_BYTES = 4 << 20;

    private static final long SCHEDULING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A command, and the future of the state after it. */
    record Submission(
            MetadataCommand command, boolean isDryRun, long deadlineNanos, CompletableFuture<MetadataState> result) {}

    /** The computation of the state after a command, or without one after the moves and the schema step that are due. */
    private static final class Evaluation {
        final MetadataState base;
        final @Nullable Submission submission;
        MetadataState next;

        @Nullable
        VelocityException refusal;

        boolean isFinished;

        Evaluation(MetadataState base, @Nullable Submission submission) {
            this.base = base;
            this.submission = submission;
            next = base;
        }

        void computeNextState(LossRecovery recovery, Supplier<SchemaCommands> schemas) {
            Observations observations = recovery.observations();
            List<Integer> awaitedNodeIds = recovery.listAwaitedNodes(base);
            if (!awaitedNodeIds.isEmpty()) {
                refusal = createWaitingError("the metadata of nodes " + awaitedNodeIds);
                return;
            }
            MetadataState recovered = recovery.recoverState(base, schemas);
            List<Integer> awaitedPartitions = recovery.listAwaitedPartitions(recovered);
            if (submission == null) {
                next = MoveScheduler.advanceMoves(recovered, observations);
                if (awaitedPartitions.isEmpty() && observations.isSchemaStepDue(base.layout())) {
                    next = schemas.get().advanceRevision(next, observations.listSchemaReports());
                }
                return;
            }
            if (submission.command instanceof MetadataCommand.ApplySchema && !awaitedPartitions.isEmpty()) {
                refusal = createWaitingError("an owner of partitions " + awaitedPartitions);
                return;
            }
            try {
                next = MetadataCommands.evaluateCommand(recovered, submission.command, observations, schemas);
                int stateBytes = encodeEntry(next).length;
                if (stateBytes > MAX_STATE_BYTES) {
                    refusal = new VelocityException(
                            ErrorCode.TOO_LARGE,
                            "the cluster's metadata would have %s bytes; the limit is %s"
                                    .formatted(stateBytes, MAX_STATE_BYTES));
                }
            } catch (VelocityException exception) {
                refusal = exception;
            } catch (RuntimeException failure) {
                // The evaluation has changed nothing, so a command that it cannot handle must not end the node.
                refusal = new VelocityException(ErrorCode.INVALID_INPUT, "cannot evaluate the command: " + failure);
            }
        }
    }

    private final MetadataHost host;
    private final Observations observations;
    private final Queue<Submission> submissions = new ArrayDeque<>();
    private @Nullable Evaluation evaluation;
    private @Nullable CompletableFuture<MetadataState> proposal;
    private long nextSchedulingNanos;

    CommandQueue(MetadataHost host, Observations observations, long nowNanos) {
        this.host = host;
        this.observations = observations;
        nextSchedulingNanos = nowNanos;
    }

    static VelocityException createLeaderError() {
        return new VelocityException(ErrorCode.NOT_OWNER, "this node does not lead the metadata group");
    }

    private static VelocityException createWaitingError(String subject) {
        return new VelocityException(ErrorCode.NO_QUORUM, "after accepted data loss, the command waits for " + subject);
    }

    void addSubmission(Submission submission) {
        if (submissions.size() < MAX_QUEUED_COMMANDS) {
            submissions.add(submission);
        } else {
            submission.result.completeExceptionally(new VelocityException(
                    ErrorCode.OVERLOADED, "%s metadata commands are waiting".formatted(MAX_QUEUED_COMMANDS)));
        }
    }

    /** Starts to compute the successor of {@code state} if one is due, or proposes the one that has been computed. */
    void proposeNextState(RaftReplica raft, MetadataState state, long nowNanos) {
        if (!raft.isOwner()) {
            failSubmissions();
        }
        if (evaluation != null && evaluation.isFinished) {
            Evaluation finished = evaluation;
            evaluation = null;
            finishEvaluation(raft, state, finished);
        }
        if (evaluation != null || proposal != null || !raft.canPropose()) {
            return;
        }
        Submission submission = submissions.poll();
        if (submission != null && nowNanos >= submission.deadlineNanos) {
            submission.result.completeExceptionally(new VelocityException(
                    ErrorCode.NO_QUORUM, "the command expired before the metadata group was ready"));
        } else if (submission != null) {
            startEvaluation(raft, state, submission);
        } else if (nowNanos >= nextSchedulingNanos) {
            nextSchedulingNanos = nowNanos + SCHEDULING_INTERVAL_NANOS;
            if (state.countRemainingMoves() > 0
                    || observations.isSchemaStepDue(state.layout())
                    || createRecovery(raft, observations).isStepDue(state)) {
                startEvaluation(raft, state, null);
            }
        }
    }

    /** While this replica leads, the entry that it applies is its own proposal. */
    void onStateApplied(MetadataState state) {
        if (proposal != null) {
            proposal.complete(state);
            proposal = null;
        }
    }

    /** Called when leadership ends, before any further entry is applied. */
    void failSubmissions() {
        if (evaluation != null && evaluation.submission != null) {
            evaluation.submission.result.completeExceptionally(createLeaderError());
        }
        if (proposal != null) {
            proposal.completeExceptionally(
                    new VelocityException(ErrorCode.OUTCOME_UNKNOWN, "the metadata group changed its leader"));
            proposal = null;
        }
        while (!submissions.isEmpty()) {
            submissions.remove().result.completeExceptionally(createLeaderError());
        }
    }

    /** Planning can take longer than the election timeout, so it must not hold up the heartbeats. */
    private void startEvaluation(RaftReplica raft, MetadataState state, @Nullable Submission submission) {
        Evaluation started = new Evaluation(state, submission);
        observations.setWallClockMillis(host.getWallClockMillis());
        LossRecovery recovery = createRecovery(raft, observations.createCopy());
        evaluation = started;
        host.runInBackground(
                () -> started.computeNextState(recovery, host::getSchemaCommands), () -> started.isFinished = true);
    }

    private void finishEvaluation(RaftReplica raft, MetadataState state, Evaluation finished) {
        Submission submission = finished.submission;
        CompletableFuture<MetadataState> result = submission == null ? new CompletableFuture<>() : submission.result;
        if (result.isDone() || !raft.canPropose() || state.version() != finished.base.version()) {
            result.completeExceptionally(createLeaderError());
        } else if (finished.refusal != null) {
            result.completeExceptionally(finished.refusal);
        } else if (submission != null && submission.isDryRun) {
            result.complete(finished.next);
        } else if (submission != null || !finished.next.equals(finished.base)) {
            // A command commits even an unchanged state, which proves that this replica still leads.
            raft.propose(encodeEntry(finished.next));
            proposal = result;
        }
    }

    private static LossRecovery createRecovery(RaftReplica raft, Observations observations) {
        return new LossRecovery(raft.getEpoch() / Timelines.EPOCHS_PER_TIMELINE, observations);
    }

    private static byte[] encodeEntry(MetadataState state) {
        ByteWriter writer = new ByteWriter();
        writer.reserveBytes(RaftReplica.PAYLOAD_HEADER_BYTES);
        state.withVersion(state.version() + 1).write(writer);
        return writer.toByteArray();
    }
}
