package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.raft.FoundingReplicas;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The host of one real {@link Shard} in {@link ClusterBenchmark}. Its disk keeps nothing and syncs after one tick. */
final class BenchmarkShard implements ShardHost, ClientSession, PartitionStorage, LogStorage {
    final int nodeId;
    final int shardIndex;
    final ByteWriter requests = new ByteWriter();
    final ByteWriter responses = new ByteWriter();
    final ByteWriter[] peerBuffers = {new ByteWriter(), new ByteWriter(), new ByteWriter(), new ByteWriter()};
    final ByteWriter[] shardBuffers;
    final Shard shard;
    final List<PartitionState> states = new ArrayList<>();
    long nowNanos;
    boolean isReserveExhausted;
    int stallPercent;
    long logBytes;
    boolean areCheckpointsStalled;
    FeatureGate featureGate = FeatureRange.CURRENT_BUILD::supportsLevel;

    @Nullable
    String resourceShortage;

    private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
    private final RequestHeader header = new RequestHeader();
    private final ByteReader frame = new ByteReader();
    private long writeSequence;

    BenchmarkShard(ClusterLayout layout, Schema schema, int nodeId, int shardIndex, int shardCount) {
        this.nodeId = nodeId;
        this.shardIndex = shardIndex;
        shardBuffers = new ByteWriter[shardCount];
        Arrays.setAll(shardBuffers, _ -> new ByteWriter());
        long seed = 100L * nodeId + shardIndex;
        // Checkpoints free the recent records.
        EngineOptions options = EngineOptions.DEFAULTS.withCheckpointIntervalNanos(TimeUnit.SECONDS.toNanos(3));
        ShardConfig config =
                new ShardConfig(layout, nodeId, shardIndex, shardCount, seed, RaftOptions.DEFAULTS, options);
        shard = new Shard(config, this, List.of());
        for (int partition : layout.getPartitions(nodeId, shardIndex, shardCount)) {
            PartitionState state = new PartitionState(schema, partition, layout.getPartitionCount(), seed, null);
            states.add(state);
            RecoveredLog log =
                    new RecoveredLog(FoundingReplicas.encodeHardState(), List.of(), RecoveredLog.Condition.VERIFIED);
            shard.addReplica(
                    new RecoveredPartition(partition, new RestoredCheckpoint(RecoveryPoint.EMPTY, state), log, this));
        }
    }

    void runIteration(List<byte[]> peerInput) {
        shard.onLogDurable(writeSequence);
        while (!completions.isEmpty()) {
            completions.remove().run();
        }
        for (byte[] frames : peerInput) {
            ByteReader reader = new ByteReader(frames);
            while (reader.hasRemaining()) {
                shard.receivePeerFrame(reader.readFrame(frame));
            }
        }
        ByteReader reader = new ByteReader(requests.getArray(), 0, requests.getSize());
        while (reader.hasRemaining()) {
            shard.receiveRequest(this, header.read(reader.readFrame(frame)), frame);
        }
        requests.clear();
        shard.poll();
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 1_800_000_000_000L + nowNanos / 1_000_000;
    }

    @Override
    public ByteWriter getPeerBuffer(int peerId) {
        return peerBuffers[peerId];
    }

    @Override
    public ByteWriter getShardBuffer(int index) {
        return shardBuffers[index];
    }

    @Override
    public FeatureGate getFeatureGate() {
        return featureGate;
    }

    @Override
    public boolean isWritable(int peerId) {
        return true;
    }

    @Override
    public boolean isNodeCatchingUp() {
        return false;
    }

    @Override
    public int getStallPercent() {
        return stallPercent;
    }

    @Override
    public boolean isReserveExhausted() {
        return isReserveExhausted;
    }

    @Override
    public @Nullable String getResourceShortage() {
        return resourceShortage;
    }

    @Override
    public void onOwnerChanged(PartitionOwner owner) {}

    @Override
    public void addCounters(Map<String, Long> counters) {}

    @Override
    public ByteWriter beginResponse() {
        return responses;
    }

    @Override
    public LogStorage getLog() {
        return this;
    }

    @Override
    public boolean[] queryRecordFilter(List<byte[]> keys) {
        return new boolean[keys.size()];
    }

    @Override
    public void readRecords(List<byte[]> keys, Consumer<@Nullable List<byte @Nullable []>> callback) {
        completions.add(() -> callback.accept(null));
    }

    @Override
    public void scanRecords(RecordScan scan, Consumer<Boolean> callback) {
        throw new UnsupportedOperationException("the benchmark has no backfill");
    }

    @Override
    public void queryHistory(StoredHistory.Query query, Consumer<Boolean> callback) {
        throw new UnsupportedOperationException("the benchmark reads no history");
    }

    @Override
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut, Consumer<Boolean> callback) {
        if (!areCheckpointsStalled) {
            completions.add(() -> callback.accept(true));
        }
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
        callback.accept(true);
    }

    @Override
    public boolean hasDamage() {
        return false;
    }

    @Override
    public long appendEntry(LogEntry entry) {
        logBytes += entry.payload().length;
        return ++writeSequence;
    }

    @Override
    public long saveHardState(byte[] hardState) {
        return ++writeSequence;
    }

    @Override
    public long resetLog(long index, long epoch) {
        return ++writeSequence;
    }

    @Override
    public void setVerified(boolean verified) {}

    @Override
    public void setSuspended(int peerId) {}

    @Override
    public void readEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        completions.add(() -> callback.accept(List.of()));
    }

    @Override
    public void releaseEntries(long checkpointIndex, long peerNeededIndex) {}
}
