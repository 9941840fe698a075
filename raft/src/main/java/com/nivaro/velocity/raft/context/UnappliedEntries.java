package com.nivaro.velocity.raft.context;

import com.nivaro.velocity.raft.log.RaftLog;

/**
 * Bounds the memory of the entries that a replica has yet to apply. Durable ones beyond the bound leave memory, and are
 * read again in the background when their turn comes.
 */
public final class UnappliedEntries {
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

    public void evictExcess() {
        log.evictUnappliedEntries(context.options.sizeLimits().getMaxResidentBytes());
    }

    /** Returns whether the next committed entry is in memory, and otherwise starts to read it. */
    public boolean tryLoadNext() {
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
