package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The entries of one partition that recovery has found. Once the node's budget is used, {@link LogEntry#createGap}s stand for them. */
final class RecoveredEntries {
    private final List<LogEntry> entries = new ArrayList<>();
    private final long checkpointIndex;
    private final AtomicLong remainingBytes;

    /** {@code remainingBytes} is shared by all partitions. */
    RecoveredEntries(long checkpointIndex, AtomicLong remainingBytes) {
        this.checkpointIndex = checkpointIndex;
        this.remainingBytes = remainingBytes;
    }

    List<LogEntry> getEntries() {
        return entries;
    }

    /** Adds the entry that follows the last one, unless the checkpoint covers it. */
    void addEntry(LogEntry entry) {
        if (entry.index() <= checkpointIndex) {
            return;
        }
        byte[] payload = entry.payload();
        // A configuration takes effect before it is applied.
        if (entry.getMemoryBytes() <= remainingBytes.get()
                || (payload.length > 0 && payload[0] == EntryType.CONFIGURATION)) {
            remainingBytes.addAndGet(-entry.getMemoryBytes());
            entries.add(entry);
        } else {
            addGap(entry.index(), entry.epoch());
        }
    }

    void truncateAfter(long lastIndex) {
        while (!entries.isEmpty() && entries.getLast().index() > lastIndex) {
            LogEntry removed = entries.removeLast();
            if (!removed.isGap()) {
                remainingBytes.addAndGet(removed.getMemoryBytes());
            } else if (lastIndex
                    > (entries.isEmpty() ? checkpointIndex : entries.getLast().index())) {
                addGap(lastIndex, removed.epoch());
            }
        }
    }

    private void addGap(long lastIndex, long epoch) {
        if (!entries.isEmpty() && entries.getLast().isGap() && entries.getLast().epoch() == epoch) {
            entries.removeLast();
        }
        entries.add(LogEntry.createGap(lastIndex, epoch));
    }
}
