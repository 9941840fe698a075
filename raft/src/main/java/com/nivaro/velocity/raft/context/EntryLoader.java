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
        List<LogEntry> entries = loadedEntries;
        loadedEntries = List.of();
        if (firstIndex >= log.getFirstMemoryIndex()) {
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
        // Entries that have left memory are committed and durable; later ones may be replaced during the read.
        long stableCount = context.log.getFirstMemoryIndex() - firstIndex;
        context.storage.readEntries(firstIndex, maxBytes, entries -> {
            isReading = false;
            loadedEntries = entries.subList(0, (int) Math.min(entries.size(), stableCount));
            if (entries.isEmpty()) {
                missingIndex = Math.max(missingIndex, firstIndex);
            }
            context.requestPoll();
        });
    }
}
