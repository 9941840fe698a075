package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.storage.history.HistoryStore;
import com.nivaro.velocity.storage.history.HistoryUpdate;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The store of a running replica. Each call sees its last checkpoint at that time. */
public interface RepairedStore {
    /** Works on a checkpoint. */
    interface SnapshotAction {
        void runAction(SnapshotRecords records, CheckpointSummary summary) throws IOException;
    }

    /** Adds records to {@code history}, whose checkpoint has {@code summary}. */
    interface Update {
        void applyUpdate(HistoryStore history, CheckpointSummary summary, HistoryUpdate.Committer committer)
                throws IOException;
    }

    List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException;

    /** Checkpoints continue meanwhile. */
    void readSnapshot(SnapshotAction action) throws IOException;

    /** Checkpoints wait meanwhile. */
    void runUpdate(Update update) throws IOException;
}
