package com.nivaro.velocity.raft.context;

import com.nivaro.velocity.raft.log.LogStorage;

/** Releases the entries that a checkpoint covers, and fetches a peer's checkpoint when entries are gone. */
public final class CheckpointTracker {
    private final LogStorage storage;
    private final RaftHost host;
    private final RaftOptions options;
    private long checkpointIndex;
    private long peerNeededIndex = 1;
    private long readerNeededIndex = Long.MAX_VALUE;
    private long readerResidentIndex = Long.MAX_VALUE;
    private long releasedReaderIndex = Long.MAX_VALUE;
    private long releasedCheckpointIndex;
    private long releasedNeededIndex = 1;
    private long deletableIndex;
    private long minimumFetchIndex;
    private boolean isFetching;
    private long nextFetchNanos;

    CheckpointTracker(long checkpointIndex, LogStorage storage, RaftHost host, RaftOptions options) {
        this.checkpointIndex = checkpointIndex;
        deletableIndex = checkpointIndex;
        this.storage = storage;
        this.host = host;
        this.options = options;
    }

    public long getCheckpointIndex() {
        return checkpointIndex;
    }

    public long getPeerNeededIndex() {
        return peerNeededIndex;
    }

    public void setPeerNeededIndex(long index) {
        peerNeededIndex = index;
    }

    /** See {@link AppliedEntries#setStoredIndex}. */
    void setReaderNeededIndex(long index) {
        readerNeededIndex = index;
    }

    void setReaderResidentIndex(long index) {
        readerResidentIndex = index;
    }

    /** Returns the first applied entry that a peer or a reader should find in memory. */
    long getResidentIndex() {
        return Math.min(peerNeededIndex, readerResidentIndex);
    }

    public void onCheckpointDurable(long index) {
        checkpointIndex = Math.max(checkpointIndex, index);
        releaseEntries();
    }

    public void releaseEntries() {
        long neededIndex = Math.min(peerNeededIndex, checkpointIndex + 1);
        if (checkpointIndex != releasedCheckpointIndex
                || neededIndex != releasedNeededIndex
                || readerNeededIndex != releasedReaderIndex) {
            releasedReaderIndex = readerNeededIndex;
            releasedCheckpointIndex = checkpointIndex;
            releasedNeededIndex = neededIndex;
            deletableIndex = Math.max(deletableIndex, neededIndex - 1);
            storage.releaseEntries(checkpointIndex, Math.min(neededIndex, readerNeededIndex));
        }
    }

    /** Returns the highest index that storage was ever free to delete. The local checkpoint covers it. */
    public long getDeletableIndex() {
        return deletableIndex;
    }

    public long getMinimumFetchIndex() {
        return minimumFetchIndex;
    }

    public boolean isFetching() {
        return isFetching;
    }

    public boolean canStartFetch(long activeNanos) {
        return !isFetching && activeNanos >= nextFetchNanos;
    }

    public void startFetch(int sourceNodeId, long minimumIndex) {
        minimumFetchIndex = minimumIndex;
        isFetching = true;
        host.fetchCheckpoint(sourceNodeId);
    }

    public void finishFetch(long activeNanos) {
        if (!isFetching) {
            throw new IllegalStateException("no checkpoint fetch is in progress");
        }
        isFetching = false;
        nextFetchNanos = activeNanos + options.electionTimeoutNanos();
    }
}
