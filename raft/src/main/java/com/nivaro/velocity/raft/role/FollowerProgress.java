package com.nivaro.velocity.raft.role;

import com.nivaro.velocity.raft.context.EntryLoader;
import com.nivaro.velocity.raft.context.OwnershipPenalty;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.EntryBatch;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.message.Message.Acknowledgement;
import com.nivaro.velocity.raft.message.Message.Append;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The owner's stream of entries to one follower.
 *
 * <p>Every message names the entry before it, so a loss makes the follower reject the next message, at the latest a
 * heartbeat. The owner then starts a new session from the follower's hint.
 *
 * <p>A learner gets only committed entries. Otherwise outgoing voters could be the only holders of the final
 * configuration: they would refuse every vote in the joint one, and could not campaign themselves.
 */
public final class FollowerProgress {
    private record InFlightBatch(long lastIndex, int byteCount) {}

    final int nodeId;
    final FollowerRounds rounds;

    private final ReplicaContext context;
    private final RaftLog log;
    private final EntryLoader loader;
    private final ArrayDeque<InFlightBatch> inFlightBatches = new ArrayDeque<>();
    private long inFlightBytes;
    private int mask;
    private long session;
    private long firstValidSession;
    private long nonce;
    private long nonceRound;
    private long nextIndex;
    private long neededIndex;
    private long verifiedMatchIndex;
    private long echoedRound;
    private long verifiedContactNanos;
    private boolean isPaused;
    private boolean isEligible;
    private int penalty;
    private long targetVersion;
    private long sentCommitIndex;
    private long sentDurableIndex;
    /** The follower should commit up to here by itself, once it has synced. If it does not, a heartbeat tells it. */
    private long committableIndex;

    private long lastSendNanos;

    /** When every available entry had last been sent. */
    private long drainedNanos;

    FollowerProgress(ReplicaContext context, int nodeId) {
        this.context = context;
        this.nodeId = nodeId;
        log = context.log;
        rounds = new FollowerRounds(context.rounds);
        session = context.createSession();
        firstValidSession = session;
        loader = new EntryLoader(context);
        nextIndex = log.getLastIndex() + 1;
        updateMask();
        // A learner copies another replica's checkpoint, which can be older than the owner's next one.
        neededIndex =
                mask == 0 ? context.checkpoints.getDeletableIndex() + 1 : context.checkpoints.getPeerNeededIndex();
        verifiedContactNanos = context.activeNanos;
        lastSendNanos = context.nowNanos;
    }

    /** Returns 0 for a learner. */
    int getMask() {
        return mask;
    }

    void updateMask() {
        mask = context.getConfiguration().getMask(nodeId);
    }

    long getTargetVersion() {
        return targetVersion;
    }

    /** Returns the last index that counts toward a commit. */
    long getVerifiedMatchIndex() {
        return verifiedMatchIndex;
    }

    long getEchoedRound() {
        return echoedRound;
    }

    long getNeededIndex() {
        return neededIndex;
    }

    /** Returns how long ago the follower last answered as a verified replica. */
    long getSilenceNanos() {
        return context.activeNanos - verifiedContactNanos;
    }

    boolean isResponsive() {
        return getSilenceNanos() < context.options.electionTimeoutNanos() / 2;
    }

    public int getPenalty() {
        return OwnershipPenalty.getRank(penalty);
    }

    boolean stallsMoreThanOwner() {
        return context.penalty.stallsLessThan(penalty);
    }

    /** A handover stops all writes until its target has the whole log, so the target must be near the end of it. */
    boolean canTakeOver() {
        return isEligible
                && !context.host.isSuspected(nodeId)
                && isResponsive()
                && (verifiedMatchIndex >= log.getCommitIndex()
                        || context.activeNanos - drainedNanos <= 2 * context.options.heartbeatNanos());
    }

    /**
     * For a new nonce, drops what an earlier incarnation acknowledged, including its acknowledgements that are still in
     * transit. Returns the owner's first freshness round that starts after the nonce arrived.
     */
    long receiveNonce(long newNonce) {
        if (nonceRound == 0 || nonce != newNonce) {
            nonce = newNonce;
            nonceRound = context.rounds.getStartedRound() + 1;
            session = context.createSession();
            firstValidSession = session;
            verifiedMatchIndex = 0;
            isEligible = false;
        }
        return nonceRound;
    }

    void receiveAcknowledgement(Acknowledgement acknowledgement) {
        long matchIndex = acknowledgement.matchIndex();
        if (acknowledgement.session() < firstValidSession || matchIndex > log.getLastIndex()) {
            return;
        }
        isPaused = acknowledgement.hasFlag(Acknowledgement.PAUSED);
        isEligible = acknowledgement.hasFlag(Acknowledgement.ELIGIBLE);
        penalty = acknowledgement.flags() >> Acknowledgement.PENALTY_SHIFT;
        if (acknowledgement.hasFlag(Acknowledgement.VERIFIED)) {
            verifiedMatchIndex = Math.max(verifiedMatchIndex, matchIndex);
            echoedRound = Math.max(echoedRound, acknowledgement.ownerRound());
            verifiedContactNanos = context.activeNanos;
            targetVersion = acknowledgement.targetVersion();
            rounds.receiveRound(acknowledgement);
        }
        if (acknowledgement.session() == session) {
            if (acknowledgement.hasFlag(Acknowledgement.REJECTED)) {
                restartStream(acknowledgement.hint());
            }
            nextIndex = Math.max(nextIndex, matchIndex + 1);
            neededIndex = Math.max(neededIndex, matchIndex + 1);
        }
        while (!inFlightBatches.isEmpty() && inFlightBatches.getFirst().lastIndex() <= matchIndex) {
            inFlightBytes -= inFlightBatches.removeFirst().byteCount();
        }
    }

    /**
     * Sends at most one message, and returns when the next is due.
     *
     * @param flags of {@link Append}; if any is set, a message is sent even without entries
     * @param isQuorumWithOwner whether the follower may commit what it has synced, up to {@code durableIndex}
     */
    long sendAppend(int flags, long durableIndex, boolean isQuorumWithOwner) {
        long nowNanos = context.nowNanos;
        EntryBatch batch = takeBatch();
        if (nextIndex > getMaxIndex()) {
            drainedNanos = context.activeNanos;
        }
        boolean enablesCommit = isQuorumWithOwner
                && Math.min(durableIndex, nextIndex - 1) > Math.max(sentDurableIndex, sentCommitIndex);
        if (batch == null
                && flags == 0
                && !enablesCommit
                && !rounds.isAnswerDue()
                && nowNanos < getCommitDeadlineNanos()) {
            return getCommitDeadlineNanos();
        }
        boolean needsCheckpoint = loader.isMissing(nextIndex);
        if (batch == null) {
            batch = new EntryBatch(needsCheckpoint ? log.getLastPosition() : log.getPosition(nextIndex - 1), List.of());
        }
        context.rounds.startPiggybackedRound(nowNanos);
        boolean reportsMissingState = context.host.isStateMissing();
        context.send(
                nodeId,
                new Append(
                        context.getEpoch(),
                        flags
                                | (isQuorumWithOwner ? Append.QUORUM : 0)
                                | (reportsMissingState ? Append.STATE_MISSING : 0),
                        session,
                        log.getCommitIndex(),
                        durableIndex,
                        context.checkpoints.getPeerNeededIndex(),
                        needsCheckpoint ? loader.getLastMissingIndex(nextIndex) : 0,
                        context.rounds.getStartedRound(),
                        rounds.getIncarnation(),
                        rounds.takeProvenRound(),
                        batch));
        sentCommitIndex = log.getCommitIndex();
        sentDurableIndex = durableIndex;
        if (isQuorumWithOwner && rounds.hasProvenRound()) {
            committableIndex = Math.min(durableIndex, nextIndex - 1);
        }
        lastSendNanos = nowNanos;
        return canSendEntries() ? nowNanos : Long.MAX_VALUE;
    }

    private long getCommitDeadlineNanos() {
        long knownIndex = Math.max(sentCommitIndex, Math.min(committableIndex, verifiedMatchIndex));
        boolean isUseful = knownIndex < Math.min(log.getCommitIndex(), nextIndex - 1);
        return isUseful ? lastSendNanos + context.options.commitDelayNanos() : Long.MAX_VALUE;
    }

    private long getMaxIndex() {
        return mask == 0 ? log.getCommitIndex() : log.getLastIndex();
    }

    private boolean canSendEntries() {
        return nextIndex <= getMaxIndex()
                && !isPaused
                && inFlightBytes
                        < context.options
                                .sizeLimits()
                                .getInFlightBytes(mask == 0 || nextIndex < log.getFirstMemoryIndex())
                && !loader.isMissing(nextIndex)
                && context.host.isWritable(nodeId);
    }

    private @Nullable EntryBatch takeBatch() {
        EntryBatch batch = canSendEntries() ? loader.loadBatch(nextIndex, getMaxIndex()) : null;
        if (batch != null) {
            int byteCount = batch.countBytes();
            inFlightBatches.addLast(new InFlightBatch(batch.getLastIndex(), byteCount));
            inFlightBytes += byteCount;
            nextIndex = batch.getLastIndex() + 1;
        }
        return batch;
    }

    void restartStream(LogPosition hint) {
        session = context.createSession();
        nextIndex = Math.max(0, log.findPossibleMatch(hint)) + 1;
        neededIndex = nextIndex;
        verifiedMatchIndex = Math.min(verifiedMatchIndex, nextIndex - 1);
        // Batches before nextIndex have arrived but may not be durable; they still count, which bounds the follower's
        // unsynced entries.
        while (!inFlightBatches.isEmpty() && inFlightBatches.getLast().lastIndex() >= nextIndex) {
            inFlightBytes -= inFlightBatches.removeLast().byteCount();
        }
    }
}
