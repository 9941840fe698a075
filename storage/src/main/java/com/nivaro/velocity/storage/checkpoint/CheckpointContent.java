package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordScan;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a partition's state is loaded from: its own store, or a received copy that has yet to replace that store. */
public interface CheckpointContent {
    /** Builds something from a checkpoint, and throws if it cannot. */
    interface Loader<T extends @Nullable Object> {
        T loadCheckpoint(CheckpointContent content) throws IOException;
    }

    /** Returns the last checkpoint, or null if there is none. Does not block. */
    @Nullable
    StoredCheckpoint getCheckpoint();

    void scanRecords(RecordScan scan) throws IOException;

    /** Passes the chunks of all unexpired window segments to {@code consumer}, oldest first. */
    void replayWindowChunks(Consumer<byte[]> consumer) throws IOException;
}
