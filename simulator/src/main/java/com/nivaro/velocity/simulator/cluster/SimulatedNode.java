package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.google.common.collect.Sets;
import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.engine.ShardGauges;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** One machine: its disk, its clocks and, while it runs, a process of one or more shards. */
public final class SimulatedNode {
    private final SimulatedCluster cluster;
    private final int id;
    private final SplittableRandom random;
    private final Disk disk;
    private final List<SimulatedShard> shards = new ArrayList<>();
    private final SimulatedClock wallClock;
    private final SimulatedClock monotonicClock;
    private boolean isPaused;
    private boolean hasFullDisk;
    private boolean isDestroyed;

    SimulatedNode(SimulatedCluster cluster, int id) {
        this.cluster = cluster;
        this.id = id;
        random = cluster.splitRandom();
        wallClock = new SimulatedClock(cluster.getScheduler(), () -> {});
        monotonicClock = new SimulatedClock(cluster.getScheduler(), () -> shards.forEach(SimulatedShard::wakeUpSoon));
        disk = new Disk(cluster, this, random);
    }

    public int getId() {
        return id;
    }

    public Disk getDisk() {
        return disk;
    }

    public boolean isRunning() {
        return !shards.isEmpty();
    }

    /** Starts the process, unless it is running or the machine is destroyed. */
    public void start() {
        if (isRunning() || isDestroyed) {
            return;
        }
        disk.checkMarker();
        disk.deleteUnlistedReplicas();
        int shardCount = 1 + random.nextInt(cluster.getSettings().maxShardCount());
        for (int index = 0; index < shardCount; index++) {
            shards.add(new SimulatedShard(cluster, this, index, shardCount));
        }
        cluster.getSchemas().sendVersion(this);
    }

    /** Kills the process. Peers see their connections reset. */
    public void kill() {
        if (isRunning()) {
            stopProcess();
            for (int peerId : cluster.listPeerIds(id)) {
                cluster.getScheduler()
                        .schedule(random.nextLong(MILLISECOND, 3 * MILLISECOND), () -> resetConnection(peerId));
            }
        }
    }

    /** Stops the machine: peers see only silence, and the marker is lost. */
    public void cutPower() {
        stopProcess();
        disk.dropMarker();
    }

    public boolean isDestroyed() {
        return isDestroyed;
    }

    /** A destroyed machine is silent, and does not start. */
    public void setDestroyed(boolean destroyed) {
        isDestroyed = destroyed;
        stopProcess();
    }

    /** Tells {@code peerId} that its connection from this node was reset, unless the link is cut. */
    public void resetConnection(int peerId) {
        if (cluster.getNetwork().isConnected(id, peerId)) {
            cluster.getNode(peerId).submitToShards(shard -> shard.onPeerDisconnected(id));
        }
    }

    /** Tells {@code peerId} that this node's process has ended, whether or not it has. */
    public void reportExit(int peerId) {
        cluster.getNode(peerId).submitToShards(shard -> shard.onPeerExited(id));
    }

    /** Freezes or resumes the process. Its input waits meanwhile. */
    public void setPaused(boolean paused) {
        isPaused = paused;
        shards.forEach(SimulatedShard::wakeUpSoon);
    }

    public void setClockOffsetMillis(long offsetMillis) {
        wallClock.setOffsetMillis(offsetMillis);
    }

    public SimulatedClock getWallClock() {
        return wallClock;
    }

    public SimulatedClock getMonotonicClock() {
        return monotonicClock;
    }

    public void setFullDisk(boolean isFull) {
        hasFullDisk = isFull;
    }

    public void beginShutdown() {
        submitToShards(Shard::beginShutdown);
    }

    public void prepareReboot() {
        submitToShards(Shard::prepareReboot);
    }

    /** Sets whether the next start fails to load the checkpoint of {@code partition}. */
    public void setCheckpointUnloadable(int partition, boolean isUnloadable) {
        getDisk().getFiles(partition).isCheckpointUnloadable = isUnloadable;
    }

    /** Clears the stored flag of a stopped node, as an operator does to accept a copied state. */
    public void deleteCopiedFlag(int partition) {
        PartitionFiles files = getDisk().getFiles(partition);
        files.flags = Set.copyOf(Sets.difference(files.flags, Set.of(ReplicaFlag.COPIED)));
    }

    /** Passes on the highest epoch that the metadata group has recorded, if the process runs. */
    public void recordReachedEpoch(long epoch) {
        submitToShards(shard -> shard.recordReachedEpoch(epoch));
    }

    public void requestCheckpoints() {
        submitToShards(Shard::requestCheckpoints);
    }

    public boolean isCatchingUp() {
        return shards.stream().anyMatch(shard -> shard.getShard().isCatchingUp());
    }

    public boolean isServing() {
        return isRunning() && shards.stream().allMatch(shard -> shard.getShard().isServing());
    }

    public List<ShardStatus.Replica> getReplicaStatuses() {
        return shards.stream()
                .flatMap(shard -> shard.getShard().getStatus().replicas().stream())
                .toList();
    }

    public boolean hasUnpurgedKeys() {
        return shards.stream()
                .anyMatch(shard ->
                        shard.getShard().getStatus().counters().containsKey(ShardStatus.UNPURGED_ERASURE_COUNT));
    }

    public long getOutboxBytes() {
        return getOutboxBytes(_ -> true);
    }

    public boolean reportsRefusedWrites() {
        return shards.stream()
                .flatMap(shard -> shard.getShard().getGauges().replicas().stream())
                .anyMatch(ShardGauges.Replica::refusesWrites);
    }

    public long getOutboxBytes(IntPredicate includesPartition) {
        return shards.stream()
                .flatMap(shard -> shard.getShard().getGauges().replicas().stream())
                .filter(replica -> includesPartition.test(replica.status().partition()))
                .mapToLong(ShardGauges.Replica::outboxBytes)
                .sum();
    }

    /** Returns the owners that this node knows. */
    public List<PartitionOwner> getOwners() {
        return shards.stream()
                .flatMap(shard -> shard.getShard().getOwners().stream())
                .toList();
    }

    /** Passes a client's frame, with its length prefix, to the shard of {@code partition}, if the process runs. */
    public void receiveRequest(int partition, byte[] frame) {
        if (isRunning()) {
            SimulatedShard host = shards.get(disk.getLayout().getShardIndex(partition, getId(), shards.size()));
            host.submitInput(shard -> SimulatedShard.forEachFrame(
                    frame, body -> shard.receiveRequest(host, new RequestHeader().read(body), body)));
        }
    }

    public List<ReplicaReport> getReplicaReports() {
        return shards.stream()
                .flatMap(shard -> shard.getShard().getReplicaReports().stream())
                .toList();
    }

    /** Stores a newer map and passes it to the shards, if the process runs. */
    void receiveLayout(ClusterLayout layout) {
        if (isRunning() && layout.getVersion() > disk.getLayout().getVersion()) {
            disk.saveLayout(layout);
            shards.forEach(SimulatedShard::submitLayout);
        }
    }

    boolean isPaused() {
        return isPaused;
    }

    boolean hasFullDisk() {
        return hasFullDisk;
    }

    long getWallMillis() {
        return Scheduler.toWallMillis(wallClock.getNanos());
    }

    void receiveFrames(int shardIndex, byte[] frames) {
        if (isRunning()) {
            shards.get(shardIndex % shards.size()).submitFrames(frames);
        }
    }

    void onLogDurable(long sequence) {
        submitToShards(shard -> shard.onLogDurable(sequence));
    }

    void stopProcess() {
        shards.forEach(SimulatedShard::stop);
        shards.clear();
        isPaused = false;
        disk.crash();
    }

    void submitToShards(Consumer<Shard> input) {
        shards.forEach(shard -> shard.submitInput(input));
    }
}
