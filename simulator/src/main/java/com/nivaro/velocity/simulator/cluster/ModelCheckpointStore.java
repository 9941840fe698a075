package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the records in maps, and changes atomically. It is faster than the real store. */
final class ModelCheckpointStore implements CheckpointStore {
    private StoredCheckpoint checkpoint = StoredCheckpoint.EMPTY;

    @Override
    public RecoveryPoint getPoint() {
        return checkpoint.point();
    }

    @Override
    public byte @Nullable [] getMetadata() {
        return checkpoint.metadata();
    }

    @Override
    public boolean[] queryFilter(List<byte[]> keys, SplittableRandom random) {
        boolean[] matches = new boolean[keys.size()];
        for (int index = 0; index < matches.length; index++) {
            matches[index] =
                    checkpoint.records().containsKey(ByteBuffer.wrap(keys.get(index))) || random.nextInt(4) == 0;
        }
        return matches;
    }

    @Override
    public List<byte @Nullable []> readRecords(List<byte[]> keys) {
        return new ModelHistory(checkpoint).readRecords(keys);
    }

    @Override
    public void scanRecords(RecordScan scan) {
        checkpoint.scanRecords(scan);
    }

    @Override
    public void queryHistory(StoredHistory.Query query) {
        try {
            query.runQuery(new ModelHistory(checkpoint));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void replayWindowChunks(Consumer<byte[]> consumer) {
        checkpoint.segments().forEach(segment -> segment.chunks().forEach(consumer));
    }

    @Override
    public boolean tryWriteCheckpoint(RecoveryPoint point, CheckpointCut cut) {
        checkpoint = checkpoint.addCut(point, cut);
        return true;
    }

    @Override
    public boolean tryCopyFrom(CheckpointStore source, ReceiveOptions options) {
        checkpoint = ((ModelCheckpointStore) source).checkpoint;
        return true;
    }

    @Override
    public CheckpointStore copy() {
        var copy = new ModelCheckpointStore();
        copy.checkpoint = checkpoint;
        return copy;
    }
}
