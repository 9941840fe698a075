package com.nivaro.velocity.raft.context;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.log.LogPosition;
import java.util.concurrent.TimeUnit;

/**
 * Has the host save a replica before a later timeline replaces its entries or its checkpoint. Within one timeline only
 * uncommitted entries are replaced. A node that accepted data loss has given up may have the last copy of acknowledged
 * ones, and after a restart it does not know which of them were committed.
 */
public final class DiscardGuard {
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ReplicaContext context;
    private boolean isSaving;
    private LogPosition savedEnd = LogPosition.START;
    private long retryNanos;

    DiscardGuard(ReplicaContext context) {
        this.context = context;
    }

    /** Returns whether entries or the checkpoint may be replaced now. Otherwise it starts the save, and the caller retries. */
    public boolean tryAllowDiscard() {
        LogPosition end = context.log.getLastPosition();
        if (isSaving) {
            return false;
        }
        if (end.index() == 0
                || end.equals(savedEnd)
                || end.epoch() / Timelines.EPOCHS_PER_TIMELINE >= context.getEpoch() / Timelines.EPOCHS_PER_TIMELINE) {
            return true;
        }
        if (context.activeNanos >= retryNanos
                && context.log.getDurableIndex() == end.index()
                && !context.checkpoints.isFetching()) {
            isSaving = true;
            context.host.saveReplica(
                    context.checkpoints.getCheckpointIndex() + 1, end, isSaved -> finishSave(end, isSaved));
        }
        return false;
    }

    public boolean isSaving() {
        return isSaving;
    }

    private void finishSave(LogPosition end, boolean isSaved) {
        isSaving = false;
        if (isSaved) {
            savedEnd = end;
        } else {
            retryNanos = context.activeNanos + RETRY_DELAY_NANOS;
        }
    }
}
