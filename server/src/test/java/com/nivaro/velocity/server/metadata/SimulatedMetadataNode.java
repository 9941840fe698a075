package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.raft.FoundingReplicas;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveredLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A metadata service on a disk in memory. Writes become durable at the next step, and a crash loses the others. The
 * log is released eagerly, so that lagging replicas need snapshots. Partitions complete their moves at once.
 */
final class SimulatedMetadataNode implements MetadataHost, LogStorage {
    final int id;
    final Map<Integer, ByteWriter> outputByNode = new TreeMap<>();
    MetadataService service;
    MetadataSnapshot snapshot;
    List<NodeAddress> configuredNodes = List.of();
    FeatureRange supportedLevels = FeatureRange.CURRENT_BUILD;
    int installedSnapshotCount;

    private final Consumer<MetadataState> stateObserver;
    private final TreeMap<Long, LogEntry> entries = new TreeMap<>();
    private final List<Runnable> pendingWrites = new ArrayList<>();
    private byte[] hardState = FoundingReplicas.encodeHardState();
    private boolean isVerified;
    private long writeSequence;

    SimulatedMetadataNode(int id, MetadataSnapshot snapshot, Consumer<MetadataState> stateObserver) {
        this.id = id;
        this.snapshot = snapshot;
        this.stateObserver = stateObserver;
    }

    void start(long randomSeed, long nowNanos) {
        pendingWrites.clear();
        if (!snapshot.state().layout().hasReplica(ClusterLayout.METADATA_PARTITION, id)) {
            clearLog();
        }
        service = new MetadataService(id, 1, snapshot, this, randomSeed, nowNanos);
    }

    void runStep(long nowNanos) {
        List<Runnable> writes = List.copyOf(pendingWrites);
        long durableSequence = writeSequence;
        pendingWrites.clear();
        writes.forEach(Runnable::run);
        if (service.getRaft() != null) {
            service.getRaft().onDurable(durableSequence);
        }
        service.poll(nowNanos);
    }

    @Override
    public ByteWriter getPeerBuffer(int nodeId) {
        return outputByNode.computeIfAbsent(nodeId, _ -> new ByteWriter());
    }

    @Override
    public boolean isWritable(int nodeId) {
        return true;
    }

    @Override
    public void storeSnapshot(MetadataSnapshot newSnapshot, Runnable callback) {
        pendingWrites.add(() -> {
            snapshot = newSnapshot;
            callback.run();
        });
    }

    @Override
    public void runInBackground(Runnable task, Runnable callback) {
        task.run();
        pendingWrites.add(callback);
    }

    @Override
    public void applyState(MetadataState state) {
        stateObserver.accept(state);
    }

    @Override
    public OpenedLog openLog() {
        long checkpointIndex = snapshot.point().index();
        LogEntry atCheckpoint = entries.get(checkpointIndex);
        if (atCheckpoint != null && atCheckpoint.epoch() != snapshot.point().epoch()) {
            entries.clear();
        }
        return new OpenedLog(
                this,
                new RecoveredLog(
                        hardState,
                        List.copyOf(entries.tailMap(checkpointIndex + 1).values()),
                        isVerified ? RecoveredLog.Condition.VERIFIED : RecoveredLog.Condition.UNVERIFIED));
    }

    @Override
    public void deleteLog(Runnable callback) {
        pendingWrites.add(() -> {
            clearLog();
            callback.run();
        });
    }

    @Override
    public FeatureRange getSupportedLevels() {
        return supportedLevels;
    }

    @Override
    public SchemaCommands getSchemaCommands() {
        throw new AssertionError("the test has no schema");
    }

    @Override
    public List<ReplicaReport> getReplicaReports() {
        ClusterLayout layout = snapshot.state().layout();
        return layout.getPartitions(id, 0, 1).stream()
                .map(partition -> new ReplicaReport(partition, layout.getTargetVersion(partition), 0))
                .toList();
    }

    @Override
    public @Nullable SchemaSource findNewerSchema() {
        return null;
    }

    @Override
    public MemoryReport getMemoryReport() {
        return MemoryReport.UNLIMITED;
    }

    @Override
    public DiskReport getDiskReport() {
        return DiskReport.UNLIMITED;
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }

    @Override
    public List<NodeAddress> getConfiguredNodes() {
        return configuredNodes;
    }

    @Override
    public long appendEntry(LogEntry entry) {
        return submitWrite(() -> {
            entries.tailMap(entry.index()).clear();
            entries.put(entry.index(), entry);
        });
    }

    @Override
    public long saveHardState(byte[] bytes) {
        return submitWrite(() -> hardState = bytes);
    }

    @Override
    public long resetLog(long index, long epoch) {
        installedSnapshotCount++;
        return submitWrite(entries::clear);
    }

    @Override
    public void setVerified(boolean verified) {
        isVerified = verified;
    }

    @Override
    public void setSuspended(int peerId) {
        isVerified = false;
    }

    @Override
    public void readEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        pendingWrites.add(
                () -> callback.accept(entries.containsKey(firstIndex) ? List.of(entries.get(firstIndex)) : List.of()));
    }

    @Override
    public void releaseEntries(long checkpointIndex, long peerNeededIndex) {
        entries.headMap(checkpointIndex).clear();
    }

    private long submitWrite(Runnable write) {
        pendingWrites.add(write);
        return ++writeSequence;
    }

    private void clearLog() {
        entries.clear();
        hardState = new byte[0];
        isVerified = false;
    }
}
