package com.nivaro.velocity.engine.checkpoint;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.state.ArchiveProgress;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.LogPage;
import com.nivaro.velocity.protocol.frame.LogRequest;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.context.AppliedEntries;
import com.nivaro.velocity.raft.log.EntryBatch;
import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.LogEntry;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the pages of a replica's log to the archive, one request at a time. Apply never waits for it. */
public final class LogExporter {
    /** After this time without a request, new entries no longer stay in memory for the next. */
    private static final long RESIDENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final byte[] NO_ENTRIES = {};

    private record PendingRequest(Request request, LogRequest query, long requiredRound, long timeMillis) {}

    private final ShardContext context;
    private final RaftReplica raft;
    private final ReplicaState replicaState;
    private final AppliedEntries entries;
    private @Nullable PendingRequest pending;
    private long residenceEndNanos;

    public LogExporter(ShardContext context, RaftReplica raft, ReplicaState replicaState) {
        this.context = context;
        this.raft = raft;
        this.replicaState = replicaState;
        entries = raft.getAppliedEntries();
    }

    public void receiveRequest(Request request, ByteReader body) {
        LogRequest query = LogRequest.read(body);
        refusePending("another reader of the log has replaced this request");
        if (!context.clock().isKnown()) {
            request.refuse(ErrorCode.NO_QUORUM, "the replica does not know the cluster time");
            return;
        }
        long requiredRound = query.mode() == LogRequest.Mode.CONTINUE ? 0 : raft.requestFreshnessRound();
        pending = new PendingRequest(
                request, query, requiredRound, context.clock().getTimeMillis());
    }

    /** Follows the poll of replication, and returns the next deadline. */
    public long poll(long nowNanos) {
        long storedIndex = replicaState.getState().getArchive().getStoredIndex();
        entries.setStoredIndex(storedIndex == 0 ? AppliedEntries.NO_INDEX : storedIndex + 1);
        if (nowNanos >= residenceEndNanos) {
            entries.setResidentIndex(AppliedEntries.NO_INDEX);
        }
        PendingRequest current = pending;
        if (current == null) {
            return Instants.NO_DEADLINE;
        }
        String quarantineReason = replicaState.getQuarantineReason();
        LogPage page = quarantineReason == null && raft.getConfirmedRound() >= current.requiredRound
                ? findPage(current)
                : null;
        if (page != null) {
            pending = null;
            entries.setResidentIndex(page.lastIndex() + 1);
            residenceEndNanos = nowNanos + RESIDENCE_NANOS;
            current.request.answer(page::write);
        } else if (quarantineReason != null) {
            refusePending(quarantineReason);
        } else if (nowNanos >= current.request.deadlineNanos()) {
            refusePending("the replica could not confirm that it is current, or read its log, in time");
        }
        return pending == null ? Instants.NO_DEADLINE : current.request.deadlineNanos();
    }

    public void refusePending(String reason) {
        if (pending != null) {
            pending.request.refuse(ErrorCode.POSITION_NOT_REACHED, reason);
            pending = null;
        }
    }

    /** Returns null while the entries are being read. */
    private @Nullable LogPage findPage(PendingRequest current) {
        boolean isStart = current.query.mode() == LogRequest.Mode.START;
        long afterIndex = isStart ? raft.getAppliedIndex() : current.query.afterIndex();
        LogPage.Replica replica = describeReplica(current.timeMillis);
        if (afterIndex > raft.getAppliedIndex()) {
            return createEmptyPage(
                    current.query.mode() == LogRequest.Mode.BARRIER ? LogPage.Status.DIVERGED : LogPage.Status.MISSING,
                    replica);
        }
        if (afterIndex < raft.getAppliedIndex() && entries.isMissing(afterIndex + 1)) {
            return createEmptyPage(LogPage.Status.MISSING, replica);
        }
        EntryBatch batch = entries.loadBatch(afterIndex);
        if (batch == null) {
            return null;
        }
        long lastEpoch = batch.previous().epoch();
        if (!isStart && lastEpoch != current.query.afterEpoch()) {
            return createEmptyPage(LogPage.Status.DIVERGED, replica);
        }
        ByteWriter content = new ByteWriter(
                batch.entries().stream().mapToInt(LogEntry::getMemoryBytes).sum());
        for (LogEntry entry : batch.entries()) {
            lastEpoch = entry.epoch();
            if (entry.payload()[0] == EntryType.COMMANDS) {
                int length = entry.payload().length - RaftReplica.PAYLOAD_HEADER_BYTES;
                content.writeVarLong(entry.index()).writeVarLong(entry.epoch()).writeVarLong(length);
                content.writeBytes(entry.payload(), RaftReplica.PAYLOAD_HEADER_BYTES, length);
            }
        }
        return new LogPage(
                LogPage.Status.READ, replica, afterIndex + batch.entries().size(), lastEpoch, content.toByteArray());
    }

    private LogPage createEmptyPage(LogPage.Status status, LogPage.Replica replica) {
        return new LogPage(status, replica, raft.getAppliedIndex(), 0, NO_ENTRIES);
    }

    private LogPage.Replica describeReplica(long timeMillis) {
        PartitionState state = replicaState.getState();
        ArchiveProgress archive = state.getArchive();
        return new LogPage.Replica(
                raft.getAppliedIndex(),
                state.getOffset(),
                timeMillis,
                state.getSchema().getRevision(),
                archive.getArchiveId(),
                archive.getRestoredFence(),
                state.needsArchiveCut());
    }
}
