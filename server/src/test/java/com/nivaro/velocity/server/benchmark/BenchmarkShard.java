package com.nivaro.velocity.server.benchmark;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.raft.FoundingReplicas;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.history.HistoryOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The host of one real {@link Shard} in {@link PeakBenchmark}. Its log keeps nothing, and syncs after one tick. */
final class BenchmarkShard implements ShardHost, ClientSession, LogStorage {
    static final long START_MILLIS = 1_800_000_000_000L;

    private record Work<T>(PeakBenchmark.Stage stage, Callable<T> task, Consumer<? super T> callback) {
        Runnable runTask() throws Exception {
            T result = task.call();
            return () -> callback.accept(result);
        }
    }

    final int nodeId;
    final int shardIndex;
    final ByteWriter requests = new ByteWriter();
    final ByteWriter responses = new ByteWriter();

    /** By node id. */
    final ByteWriter[] peerBuffers = {new ByteWriter(), new ByteWriter(), new ByteWriter(), new ByteWriter()};

    final ByteWriter[] shardBuffers = new ByteWriter[PeakBenchmark.SHARD_COUNT];

    final CheckpointStorage storage;
    long nowNanos;
    long logBytes;

    private final Shard shard;
    private final ArrayDeque<Work<?>> backgroundWork = new ArrayDeque<>();
    private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
    private final RequestHeader header = new RequestHeader();
    private final ByteReader frame = new ByteReader();
    private long writeSequence;

    BenchmarkShard(
            ClusterLayout layout, Schema schema, int nodeId, int shardIndex, long checkpointBytes, Path directory)
            throws IOException {
        this.nodeId = nodeId;
        this.shardIndex = shardIndex;
        Arrays.setAll(shardBuffers, _ -> new ByteWriter());
        int partitionCount = layout.getPartitionCount();
        storage = new CheckpointStorage(
                directory,
                new CheckpointOptions(
                        partitionCount, HistoryOptions.createDefault(300L << 20), Long.MAX_VALUE, Long.MAX_VALUE));
        storage.getFilterCache().setBudgetBytes(1L << 30);
        EngineOptions defaults = EngineOptions.DEFAULTS;
        EngineOptions options = new EngineOptions(
                checkpointBytes,
                defaults.checkpointIntervalNanos(),
                defaults.maxPendingRequests(),
                defaults.outboxMemoryBytes(),
                defaults.maxBackupEntryBytes(),
                defaults.failureTimeoutNanos());
        shard = new Shard(
                new ShardConfig(
                        layout,
                        nodeId,
                        shardIndex,
                        shardBuffers.length,
                        100L * nodeId + shardIndex,
                        RaftOptions.DEFAULTS,
                        options),
                this,
                List.of());
        for (int partition : layout.getPartitions(nodeId, shardIndex, shardBuffers.length)) {
            PartitionState state = new PartitionState(schema, partition, partitionCount, nodeId, null);
            shard.addReplica(new RecoveredPartition(
                    partition,
                    new RestoredCheckpoint(RecoveryPoint.EMPTY, state),
                    new RecoveredLog(FoundingReplicas.encodeHardState(), List.of(), RecoveredLog.Condition.VERIFIED),
                    new BenchmarkStorage(storage.openPartition(partition), this)));
        }
    }

    <T> void submitWork(PeakBenchmark.Stage stage, Callable<T> task, Consumer<? super T> callback) {
        backgroundWork.add(new Work<>(stage, task, callback));
    }

    /** Runs the next task of the background threads and returns its stage, or returns null if there is none. */
    PeakBenchmark.@Nullable Stage runBackgroundWork() throws Exception {
        Work<?> work = backgroundWork.poll();
        if (work == null) {
            return null;
        }
        completions.add(work.runTask());
        return work.stage();
    }

    void runIteration(ByteWriter peerInput) {
        shard.onLogDurable(writeSequence);
        while (!completions.isEmpty()) {
            completions.remove().run();
        }
        ByteReader reader = new ByteReader(peerInput.getArray(), 0, peerInput.getSize());
        while (reader.hasRemaining()) {
            shard.receivePeerFrame(reader.readFrame(frame));
        }
        peerInput.clear();
        reader.wrap(requests.getArray(), 0, requests.getSize());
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
        return START_MILLIS + TimeUnit.NANOSECONDS.toMillis(nowNanos);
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
    public boolean isWritable(int peerId) {
        return true;
    }

    @Override
    public boolean isNodeCatchingUp() {
        return false;
    }

    @Override
    public @Nullable String getResourceShortage() {
        return null;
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
