package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordScan;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A received checkpoint whose manifest is not committed yet. Its damage is not damage of the partition's store. */
record ReceivedContent(StoreDirectory directory, Manifest manifest) implements CheckpointContent {
    @Override
    public @Nullable StoredCheckpoint getCheckpoint() {
        return manifest.checkpoint();
    }

    @Override
    public void scanRecords(RecordScan scan) throws IOException {
        directory.history().scanEvents(scan);
    }

    @Override
    public void replayWindowChunks(Consumer<byte[]> consumer) throws IOException {
        directory.getWindowFiles().replayChunks(manifest.windowSegments(), consumer);
    }
}
