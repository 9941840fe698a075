package com.nivaro.velocity.engine.checkpoint;

import com.nivaro.velocity.engine.host.BackupStorage;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes one replica through the {@linkplain BackupStep steps} of a backup. Apply never waits for it. */
public final class BackupRecorder {
    /** Bounds the entries in memory on the replicas of all partitions together. */
    private static final long MAX_CLUSTER_BYTES = 1L << 30;

    private static final long MIN_LIMIT_BYTES = 8L << 20;

    /** Ends a recording whose client has neither continued nor disconnected. */
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** One attempt at a backup. */
    private static final class Recording {
        final BackupTicket ticket;
        final ClientSession session;
        final BackupStorage storage;
        final long startIndex;
        final long deadlineNanos;
        final BackupEntries entries = new BackupEntries();
        BackupStep completedStep = BackupStep.PREPARE;
        BackupStep requestedStep = BackupStep.BEGIN;
        long requiredRound;
        boolean isStoring;

        /** The request for {@link #requestedStep}, until it is answered. */
        @Nullable
        Request request;

        Recording(BackupTicket ticket, Request request, BackupStorage storage, long startIndex, long nowNanos) {
            this.ticket = ticket;
            this.request = request;
            this.storage = storage;
            this.startIndex = startIndex;
            session = request.session();
            deadlineNanos = nowNanos + TIMEOUT_NANOS;
        }
    }

    private final RaftReplica raft;
    private final PartitionStorage storage;
    private final Checkpointer checkpointer;
    private final long limitBytes;
    private @Nullable Recording recording;
    private String abortReason = "the replica has restarted";

    public BackupRecorder(
            RaftReplica raft,
            PartitionStorage storage,
            Checkpointer checkpointer,
            int partitionCount,
            long maxEntryBytes) {
        this.raft = raft;
        this.storage = storage;
        this.checkpointer = checkpointer;
        limitBytes = Math.min(maxEntryBytes, Math.max(MIN_LIMIT_BYTES, MAX_CLUSTER_BYTES / partitionCount));
    }

    public void receiveStep(Request request, ByteReader body, long nowNanos) {
        BackupTicket ticket = BackupTicket.read(body);
        BackupStep step = BackupStep.read(body);
        body.requireEnd();
        BackupStorage backupStorage = storage.findBackupStorage();
        Recording current = recording;
        if (backupStorage == null) {
            request.refuse(ErrorCode.INVALID_INPUT, "the storage of this replica cannot be backed up");
        } else if (step == BackupStep.PREPARE) {
            checkpointer.requestCheckpoint(request);
        } else if (step == BackupStep.BEGIN) {
            abortRecording(BackupStep.CONFLICT_REASON);
            recording = new Recording(ticket, request, backupStorage, raft.getAppliedIndex(), nowNanos);
            checkpointer.requestCheckpoint();
        } else if (current == null) {
            refuseStep(request, abortReason);
        } else if (!current.ticket.equals(ticket)) {
            refuseStep(request, BackupStep.CONFLICT_REASON);
        } else if (current.request != null || step.getCode() != current.completedStep.getCode() + 1) {
            refuseStep(request, "step=%s does not follow step=%s".formatted(step, current.completedStep));
        } else {
            current.request = request;
            current.requestedStep = step;
            current.requiredRound = raft.requestFreshnessRound();
        }
    }

    public void recordEntry(long index, long epoch, byte[] payload, int offset) {
        Recording current = recording;
        if (current != null && current.completedStep != BackupStep.END_BINDINGS) {
            current.entries.addEntry(current.completedStep, index, epoch, payload, offset);
            if (current.entries.getSizeBytes() > limitBytes) {
                abortRecording("more than %s bytes of entries were applied between its steps".formatted(limitBytes));
            }
        }
    }

    public void poll(long nowNanos) {
        Recording current = recording;
        if (current == null) {
            return;
        }
        if (current.session.isClosed() || nowNanos >= current.deadlineNanos) {
            abortRecording("its client disconnected or timed out");
        } else if (current.request != null && !current.isStoring) {
            advanceStep(current);
        }
    }

    public void abortRecording(String reason) {
        Recording current = recording;
        if (current != null) {
            recording = null;
            abortReason = reason;
            if (current.request != null) {
                refuseStep(current.request, reason);
                current.request = null;
            }
        }
    }

    private void advanceStep(Recording current) {
        LongConsumer completion = byteCount -> completeStep(current, byteCount);
        if (current.requestedStep == BackupStep.BEGIN) {
            if (checkpointer.getCheckpointIndex() >= current.startIndex) {
                current.isStoring = true;
                current.storage.retainCheckpoint(current.ticket, current.startIndex, completion);
            }
        } else if (raft.getConfirmedRound() >= current.requiredRound) {
            current.completedStep = current.requestedStep;
            if (current.completedStep == BackupStep.END_BINDINGS) {
                current.isStoring = true;
                current.storage.storeEntries(current.ticket, current.entries.listChunks(), completion);
            } else {
                completeStep(current, 0);
            }
        }
    }

    private void completeStep(Recording current, long byteCount) {
        Request request = current.request;
        if (request == null) {
            return;
        }
        if (byteCount == BackupStorage.FAILED) {
            abortRecording("the node cannot retain the files; its log has the cause");
            return;
        }
        request.answer(answer -> answer.writeVarLong(byteCount));
        current.request = null;
        current.isStoring = false;
        current.completedStep = current.requestedStep;
        if (current.completedStep == BackupStep.END_BINDINGS) {
            abortRecording("it is already complete");
        }
    }

    private static void refuseStep(Request request, String reason) {
        request.refuse(ErrorCode.POSITION_NOT_REACHED, "the replica cannot continue the backup: " + reason);
    }
}
