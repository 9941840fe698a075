package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

    private final Observations observations;
    private final Queue<Submission> submissions = new ArrayDeque<>();
    private @Nullable CompletableFuture<MetadataState> proposal;
    private long nextSchedulingNanos;

    CommandQueue(Observations observations, long nowNanos) {
        this.observations = observations;
        nextSchedulingNanos = nowNanos;
    }

    static VelocityException createLeaderError() {
        return new VelocityException(ErrorCode.NOT_OWNER, "this node does not lead the metadata group");
    }

    void addSubmission(Submission submission) {
        if (submissions.size() < MAX_QUEUED_COMMANDS) {
            submissions.add(submission);
        } else {
            submission.result.completeExceptionally(new VelocityException(
                    ErrorCode.OVERLOADED, "%d metadata commands are waiting".formatted(MAX_QUEUED_COMMANDS)));
        }
    }

    /** Proposes the successor of {@code state} if one is due and the previous proposal has been applied. */
    void proposeNextState(RaftReplica raft, MetadataState state, long nowNanos) {
        if (!raft.isOwner()) {
            failSubmissions();
        }
        while (proposal == null && raft.canPropose() && !submissions.isEmpty()) {
            Submission submission = submissions.remove();
            try {
                evaluateSubmission(raft, state, submission, nowNanos);
            } catch (VelocityException refusal) {
                submission.result.completeExceptionally(refusal);
            }
        }
        if (proposal == null && raft.canPropose() && nowNanos >= nextSchedulingNanos) {
            nextSchedulingNanos = nowNanos + SCHEDULING_INTERVAL_NANOS;
            MetadataState next = MoveScheduler.advanceMoves(state, observations);
            if (!next.equals(state)) {
                raft.propose(encodeEntry(next));
                proposal = new CompletableFuture<>();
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
        if (proposal != null) {
            proposal.completeExceptionally(
                    new VelocityException(ErrorCode.OUTCOME_UNKNOWN, "the metadata group changed its leader"));
            proposal = null;
        }
        while (!submissions.isEmpty()) {
            submissions.remove().result.completeExceptionally(createLeaderError());
        }
    }

    private void evaluateSubmission(RaftReplica raft, MetadataState state, Submission submission, long nowNanos) {
        if (nowNanos >= submission.deadlineNanos) {
            throw new VelocityException(ErrorCode.NO_QUORUM, "the command expired before the metadata group was ready");
        }
        MetadataState next = MetadataCommands.evaluateCommand(state, submission.command, observations);
        byte[] entry = encodeEntry(next);
        if (entry.length > MAX_STATE_BYTES) {
            throw new VelocityException(
                    ErrorCode.TOO_LARGE,
                    "the cluster's metadata would have %d bytes; the limit is %d"
                            .formatted(entry.length, MAX_STATE_BYTES));
        }
        if (submission.isDryRun) {
            submission.result.complete(next);
        } else {
            // Even an unchanged state is committed, which proves that this replica still leads.
            raft.propose(entry);
            proposal = submission.result;
        }
    }

    private static byte[] encodeEntry(MetadataState state) {
        ByteWriter writer = new ByteWriter();
        writer.reserveBytes(RaftReplica.PAYLOAD_HEADER_BYTES);
        state.withVersion(state.version() + 1).write(writer);
        return writer.toByteArray();
    }
}
