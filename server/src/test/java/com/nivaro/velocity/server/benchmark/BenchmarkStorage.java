package com.nivaro.velocity.server.benchmark;

import com.nivaro.velocity.engine.host.FetchRequest;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A real store, whose background work runs on the calling thread, and is measured apart from the shard's. */
record BenchmarkStorage(PartitionStore store, BenchmarkShard shard) implements PartitionStorage {
    @Override
    public LogStorage getLog() {
        return shard;
    }

    @Override
    public boolean[] queryRecordFilter(List<byte[]> keys) {
        return store.queryFilter(keys);
    }

    @Override
    public void readRecords(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback) {
        shard.submitWork(PeakBenchmark.Stage.LOOKUPS, () -> store.readRecords(keys), callback);
    }

    @Override
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut, Consumer<Boolean> callback) {
        shard.submitWork(
                PeakBenchmark.Stage.CHECKPOINTS,
                () -> {
                    store.writeCheckpoint(point, cut);
                    return true;
                },
                callback);
        shard.submitWork(PeakBenchmark.Stage.MERGES, this::runMerges, _ -> {});
    }

    private boolean runMerges() throws IOException {
        while (store.tryRunMaintenance()) {}
        return true;
    }

    @Override
    public void scanRecords(RecordScan scan, Consumer<Boolean> callback) {
        throw new UnsupportedOperationException("the benchmark has no backfill");
    }

    @Override
    public void queryHistory(StoredHistory.Query query, Consumer<Boolean> callback) {
        throw new UnsupportedOperationException("the benchmark lists no history");
    }

    @Override
    public void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback) {
        throw new UnsupportedOperationException("the benchmark accepts no data loss");
    }

    @Override
    public void fetchCheckpoint(FetchRequest request, Consumer<@Nullable RestoredCheckpoint> callback) {
        throw new UnsupportedOperationException("no replica of the benchmark lags");
    }

    @Override
    public Set<ReplicaFlag> getRecoveredFlags() {
        return Set.of();
    }

    @Override
    public void writeFlags(Set<ReplicaFlag> flags, Consumer<Boolean> callback) {
        throw new IllegalStateException("the replicas have diverged: " + flags);
    }

    @Override
    public boolean hasDamage() {
        return false;
    }
}
