package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Runs {@code otherWork} before each lookup of a listing and between the events of its scan, as other threads of a node do. */
record InterleavedHistory(StoredHistory history, Runnable otherWork) implements StoredHistory {
    @Override
    public List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException {
        otherWork.run();
        return history.readRecords(keys);
    }

    @Override
    public void scanEvents(RecordScan scan) throws IOException {
        history.scanEvents(scan);
    }

    @Override
    public long scanKeyEvents(KeyRange range, BiPredicate<byte[], byte[]> visitor) throws IOException {
        return history.scanKeyEvents(range, (key, value) -> {
            otherWork.run();
            return visitor.test(key, value);
        });
    }

    @Override
    public boolean scanOutcomes(BlockPosition start, OutcomeVisitor visitor) throws IOException {
        return history.scanOutcomes(start, visitor);
    }
}
