package com.nivaro.velocity.raft.verification;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.context.EntryLoader;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.EntryBatch;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.message.Message.CopyRequest;
import com.nivaro.velocity.raft.message.Message.CopyResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies a log to an unverified replica while there is no owner, one batch per round trip. Any replica serves its
 * durable entries.
 *
 * <p>Entries are taken only from a log that is more up to date. Such a log holds every committed entry that this one
 * holds, by the same argument that makes elections safe.
 */
public final class LogCopy {
    private final ReplicaContext context;
    private final RaftLog log;
    private final Map<Integer, EntryLoader> loaders = new TreeMap<>();
    private final Map<Integer, CopyRequest> unansweredRequests = new TreeMap<>();
    private @Nullable LogPosition nextHint;
    private long retransmitNanos;

    public LogCopy(ReplicaContext context) {
        this.context = context;
        log = context.log;
    }

    /** Asks {@code sourceId}, unless it is {@code NO_NODE}, for the next batch once the last one is durable. */
    public void requestEntries(int sourceId) {
        if (sourceId == NO_NODE
                || context.activeNanos < retransmitNanos
                || log.getDurableIndex() < log.getLastIndex()
                || context.checkpoints.isFetching()) {
            return;
        }
        retransmitNanos = context.activeNanos + context.options.electionTimeoutNanos() / 2;
        LogPosition hint = nextHint == null ? log.getLastPosition() : log.findHint(nextHint);
        context.send(sourceId, new CopyRequest(context.getEpoch(), hint));
    }

    /** Returns whether the log may have changed. */
    public boolean receiveResponse(int sourceId, CopyResponse response) {
        if (!response.last().isAfter(log.getLastPosition())) {
            return false;
        }
        if (response.missingIndex() > 0) {
            if (response.missingIndex() > log.getCommitIndex()) {
                context.checkpointSources.startFetch(sourceId, response.missingIndex());
            }
            nextHint = null;
            return false;
        }
        EntryBatch batch = response.batch();
        LogPosition lastBefore = log.getLastPosition();
        RaftLog.MergeResult result = log.merge(batch, context.discardGuard::tryAllowDiscard);
        if (result == RaftLog.MergeResult.DEFERRED) {
            return false;
        }
        boolean isAccepted = result == RaftLog.MergeResult.ACCEPTED;
        LogPosition hint = isAccepted
                ? log.getPosition(Math.max(log.getBaseIndex(), batch.getLastIndex()))
                : log.findHint(batch.previous());
        // A duplicate response starts no second chain of requests.
        if (!hint.equals(nextHint) || !lastBefore.equals(log.getLastPosition())) {
            retransmitNanos = context.activeNanos;
        }
        nextHint = hint;
        return isAccepted;
    }

    public void receiveRequest(int peerId, CopyRequest request) {
        unansweredRequests.put(peerId, request);
    }

    public void answerRequests() {
        if (!unansweredRequests.isEmpty()) {
            unansweredRequests.entrySet().removeIf(entry -> answerRequest(entry.getKey(), entry.getValue()));
        }
    }

    /** Returns false while the entries are being read. */
    private boolean answerRequest(int peerId, CopyRequest request) {
        EntryLoader loader = loaders.computeIfAbsent(peerId, _ -> new EntryLoader(context));
        long firstIndex = Math.max(0, log.findPossibleMatch(request.hint())) + 1;
        LogPosition last = log.getDurablePosition();
        if (firstIndex > last.index() && !loader.isMissing(firstIndex)) {
            return true;
        }
        boolean isMissing = loader.isMissing(firstIndex);
        EntryBatch batch = isMissing ? new EntryBatch(last, List.of()) : loader.loadBatch(firstIndex, last.index());
        if (batch != null && context.host.isWritable(peerId)) {
            context.send(
                    peerId,
                    new CopyResponse(
                            context.getEpoch(), last, isMissing ? loader.getLastMissingIndex(firstIndex) : 0, batch));
        }
        return batch != null;
    }
}
