package com.nivaro.velocity.raft.context;

import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.RaftLog;

/**
 * Applies the committed entries, and bounds the memory of those that wait. Durable ones beyond the bound leave memory, and are
 * read again in the background when their turn comes.
 */
public final class UnappliedEntries {
    /** The {@link EntryType} precedes the commands. */
    public static final int PAYLOAD_HEADER_BYTES = 1;

    /** One per election timeout. The next start finds the damage, and the replica then catches up from its peers. */
    private static final int MAX_FAILURE_COUNT = 50;

    private final ReplicaContext context;
    private final RaftLog log;
    private boolean isReading;
    private int failureCount;
    private long nextReadNanos;

    public UnappliedEntries(ReplicaContext context) {
        this.context = context;
        log = context.log;
    }

    /** Applies as many committed entries as one poll may, or none if {@code isHeld}. */
    public void applyEntries(boolean isHeld) {
        RaftOptions.SizeLimits limits = context.options.sizeLimits();
        boolean isCatchingUp = context.getOwnerNodeId() != context.nodeId
                && context.rounds.getFreshInstantNanos() < context.nowNanos - context.options.electionTimeoutNanos();
        long remainingBytes = limits.applyBytes();
        while (log.getAppliedIndex() < log.getCommitIndex()
                && !context.checkpoints.isFetching()
                && !isHeld
                && !context.host.isStateMissing()
                && !context.host.isApplyBlocked()
                && tryLoadNext()) {
            if (remainingBytes <= 0 || (isCatchingUp && !context.host.tryBeginCatchUpStep(context.getOwnMask() != 0))) {
                context.requestPoll();
                break;
            }
            LogEntry entry = log.takeNextToApply();
            remainingBytes -= entry.payload().length;
            if (entry.payload()[0] == EntryType.COMMANDS) {
                context.host.applyEntry(entry.index(), entry.epoch(), entry.payload(), PAYLOAD_HEADER_BYTES);
            }
            if (isCatchingUp) {
                context.host.endCatchUpStep();
            }
        }
        log.trimTail(context.checkpoints.getResidentIndex());
        log.evictUnappliedEntries(limits.getMaxResidentBytes());
    }

    /** Returns whether the next committed entry is in memory, and otherwise starts to read it. */
    private boolean tryLoadNext() {
        long index = log.getAppliedIndex() + 1;
        if (log.isResident(index)) {
            failureCount = 0;
            return true;
        }
        if (failureCount >= MAX_FAILURE_COUNT) {
            throw new IllegalStateException("the write-ahead log cannot read the committed entry at index=" + index);
        }
        if (!isReading && context.activeNanos >= nextReadNanos) {
            isReading = true;
            context.storage.readEntries(index, context.options.sizeLimits().inFlightBytes(), entries -> {
                isReading = false;
                entries.forEach(log::restoreEntry);
                if (log.getAppliedIndex() < index && !log.isResident(index)) {
                    failureCount++;
                    nextReadNanos = context.activeNanos + context.options.electionTimeoutNanos();
                }
                context.requestPoll();
            });
        }
        return false;
    }
}
