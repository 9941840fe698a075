package com.nivaro.velocity.raft.context;

import com.nivaro.velocity.raft.log.EntryBatch;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.RaftLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Supplies the entries for one peer: from memory, or else through one background read at a time. */
public final class EntryLoader {
    private final ReplicaContext context;
    private List<LogEntry> loadedEntries = List.of();
    private boolean isReading;
    private long missingIndex;

    public EntryLoader(ReplicaContext context) {
        this.context = context;
    }

    /** Returns whether the entry at {@code index} is known to be gone, so that the peer needs a checkpoint. */
    public boolean isMissing(long index) {
        return index <= Math.max(missingIndex, context.log.getBaseIndex());
    }

    /** Returns the index that a peer's checkpoint must cover, given that {@code index} is missing. */
    public long getLastMissingIndex(long index) {
        return Math.max(index, context.checkpoints.getDeletableIndex());
    }

    /**
     * Returns a batch from {@code firstIndex}, which exists and is not missing, or null while it is being read.
     *
     * @param maxIndex the last index, the commit index or the durable index
     */
    public @Nullable EntryBatch loadBatch(long firstIndex, long maxIndex) {
        RaftLog log = context.log;
        int maxBytes = context.options.sizeLimits().batchBytes();
        // Unless they are committed, they may have been replaced since the read began.
        List<LogEntry> entries = loadedEntries.isEmpty()
                ? loadedEntries
                : loadedEntries.stream()
                        .takeWhile(entry -> entry.index() <= maxIndex && log.containsEntry(entry))
                        .toList();
        loadedEntries = List.of();
        if (log.isResident(firstIndex)) {
            entries = log.listEntries(firstIndex, maxIndex, maxBytes);
        } else if (entries.isEmpty() || entries.getFirst().index() != firstIndex) {
            startRead(firstIndex, maxBytes);
            return null;
        }
        return new EntryBatch(log.getPosition(firstIndex - 1), entries);
    }

    private void startRead(long firstIndex, int maxBytes) {
        if (isReading) {
            return;
        }
        isReading = true;
        boolean isCommitted = firstIndex <= context.log.getCommitIndex();
        context.storage.readEntries(firstIndex, maxBytes, entries -> {
            isReading = false;
            loadedEntries = entries;
            if (entries.isEmpty() && isCommitted) {
                missingIndex = Math.max(missingIndex, firstIndex);
            }
            context.requestPoll();
        });
    }
}
