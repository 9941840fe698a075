package com.nivaro.velocity.raft.context;

import com.nivaro.velocity.raft.log.EntryBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Supplies applied entries to one reader outside the group, and keeps them for it as for a lagging peer. */
public final class AppliedEntries {
    /** Keeps no entry. */
    public static final long NO_INDEX = Long.MAX_VALUE;

    private final ReplicaContext context;
    private final EntryLoader loader;

    public AppliedEntries(ReplicaContext context) {
        this.context = context;
        loader = new EntryLoader(context);
    }

    /** Keeps the stored entries from {@code index} on, for as long as the log's size limit allows. */
    public void setStoredIndex(long index) {
        context.checkpoints.setReaderNeededIndex(index);
    }

    /** Keeps the entries from {@code index} on in memory, within the limit of the tail. */
    public void setResidentIndex(long index) {
        context.checkpoints.setReaderResidentIndex(index);
    }

    /** Returns whether the entry at {@code index} is known to be gone. */
    public boolean isMissing(long index) {
        return loader.isMissing(index) && !(context.log.isResident(index) && index > context.log.getBaseIndex());
    }

    /**
     * Returns the entries after {@code afterIndex}, which is at most the applied index and whose successor is not
     * missing. Returns null while they are being read; the replica is polled when that ends.
     */
    public @Nullable EntryBatch loadBatch(long afterIndex) {
        long appliedIndex = context.log.getAppliedIndex();
        return afterIndex == appliedIndex
                ? new EntryBatch(context.log.getPosition(afterIndex), List.of())
                : loader.loadBatch(afterIndex + 1, appliedIndex);
    }
}
