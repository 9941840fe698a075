package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.engine.host.ShardObserver;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The event loop of one real {@link Shard}, for the life of one process. */
final class SimulatedShard implements ShardHost, ClientSession {
    private static final long NOT_SCHEDULED = Long.MAX_VALUE;
    private static final long MAX_BATCHING_NANOS = 60_000;

    /** For each running update of a real store, the part of it that happens if the process ends now. */
    final Set<Runnable> interruptedUpdates = new LinkedHashSet<>();

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final int shardIndex;
    private final SplittableRandom random;
    private final MonotonicClock monotonicClock;
    private final ByteWriter[] peerBuffers;
    private final ByteWriter[] shardBuffers;
    private final ByteWriter responseBuffer = new ByteWriter();
    private final ArrayDeque<Consumer<Shard>> inputs = new ArrayDeque<>();
    private final Set<Integer> runningPartitions = new TreeSet<>();
    private final Set<Integer> closingPartitions = new TreeSet<>();
    private final Shard shard;
    private long wakeUpNanos = NOT_SCHEDULED;
    private boolean isRunning = true;

    SimulatedShard(SimulatedCluster cluster, SimulatedNode node, int shardIndex, int shardCount) {
        this.cluster = cluster;
        this.node = node;
        this.shardIndex = shardIndex;
        scheduler = cluster.getScheduler();
        random = cluster.splitRandom();
        long monotonicOffsetNanos = random.nextLong(-1L << 50, 1L << 50);
        monotonicClock = new MonotonicClock(() -> node.getMonotonicClock().getNanos() + monotonicOffsetNanos);
        peerBuffers = new ByteWriter[cluster.getSettings().nodeCount() + 1];
        shardBuffers = new ByteWriter[shardCount];
        Arrays.setAll(peerBuffers, _ -> new ByteWriter());
        Arrays.setAll(shardBuffers, _ -> new ByteWriter());
        ClusterSettings settings = cluster.getSettings();
        ShardConfig config = new ShardConfig(
                node.getDisk().getLayout(),
                node.getId(),
                shardIndex,
                shardCount,
                random.nextLong(),
                settings.raftOptions(),
                settings.engineOptions());
        shard = new Shard(config, this, List.of());
        adoptLayout();
        wakeUpSoon();
    }

    /** Passes each frame of {@code frames}, without its length prefix, to {@code action}. */
    static void forEachFrame(byte[] frames, Consumer<ByteReader> action) {
        ByteReader reader = new ByteReader(frames);
        while (reader.hasRemaining()) {
            int length = reader.readInt();
            action.accept(new ByteReader(frames, reader.skipBytes(length), length));
        }
    }

    Shard getShard() {
        return shard;
    }

    boolean isRunning() {
        return isRunning;
    }

    void stop() {
        interruptedUpdates.forEach(Runnable::run);
        isRunning = false;
        shard.close();
    }

    void submitInput(Consumer<Shard> input) {
        inputs.add(input);
        wakeUpSoon();
    }

    void submitLayout() {
        submitInput(_ -> adoptLayout());
    }

    void submitFrames(byte[] frames) {
        submitInput(target -> forEachFrame(frames, target::receivePeerFrame));
    }

    /** Schedules the next iteration after a short random delay, during which input collects into a batch. */
    void wakeUpSoon() {
        if (wakeUpNanos > scheduler.getNowNanos() + MAX_BATCHING_NANOS) {
            wakeUpAt(scheduler.getNowNanos() + 1 + random.nextLong(MAX_BATCHING_NANOS));
        }
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicClock.readNanos();
    }

    @Override
    public long getWallMillis() {
        return node.getWallMillis();
    }

    @Override
    public ByteWriter getPeerBuffer(int nodeId) {
        return peerBuffers[nodeId];
    }

    @Override
    public ByteWriter getShardBuffer(int index) {
        return shardBuffers[index];
    }

    @Override
    public ByteWriter beginResponse() {
        return responseBuffer;
    }

    @Override
    public boolean hasRecentInput(int nodeId) {
        return cluster.getNetwork().isConnected(node.getId(), nodeId)
                && cluster.getNode(nodeId).isRunning();
    }

    @Override
    public boolean isReachable(int nodeId) {
        return cluster.getNetwork().isReachable(node.getId(), nodeId);
    }

    @Override
    public boolean isWritable(int nodeId) {
        return cluster.getNetwork().isWritable(node.getId(), nodeId);
    }

    @Override
    public boolean isNodeCatchingUp() {
        return node.isCatchingUp();
    }

    @Override
    public @Nullable String getResourceShortage() {
        return node.hasFullDisk() ? "the simulated disk is full" : null;
    }

    @Override
    public void onOwnerChanged(PartitionOwner owner) {
        cluster.getObserver().onOwnerChanged(owner);
    }

    @Override
    public FeatureGate getFeatureGate() {
        return cluster.getFeatureActivation().createGate(node.getId());
    }

    @Override
    public ShardObserver getObserver() {
        return cluster.getDivergences();
    }

    @Override
    public void addCounters(Map<String, Long> counters) {
        counters.put("shard_count", 1L);
    }

    /** Adds and removes replicas to match the stored map. A replica returns only after its files are deleted. */
    private void adoptLayout() {
        ClusterLayout layout = node.getDisk().getLayout();
        shard.updateLayout(layout);
        List<Integer> partitions = layout.getPartitions(node.getId(), shardIndex, shardBuffers.length);
        for (int partition : List.copyOf(runningPartitions)) {
            if (!partitions.contains(partition)) {
                runningPartitions.remove(partition);
                closingPartitions.add(partition);
                shard.removeReplica(
                        partition,
                        () -> node.getDisk().submitDeletion(partition, () -> {
                            closingPartitions.remove(partition);
                            submitLayout();
                        }));
            }
        }
        for (int partition : partitions) {
            if (!closingPartitions.contains(partition) && runningPartitions.add(partition)) {
                shard.addReplica(new SimulatedStorage(cluster, node, this, partition).recoverPartition());
            }
        }
    }

    private void wakeUpAt(long nanos) {
        wakeUpNanos = nanos;
        scheduler.schedule(nanos - scheduler.getNowNanos(), () -> {
            if (isRunning && wakeUpNanos == nanos) {
                wakeUpNanos = NOT_SCHEDULED;
                if (!node.isPaused()) {
                    runIteration();
                }
            }
        });
    }

    private void runIteration() {
        // After a pause, timers may run before the sockets are read.
        for (int count = random.nextInt(16) == 0 ? inputs.size() / 2 : inputs.size(); count > 0; count--) {
            inputs.remove().accept(shard);
        }
        long deadlineNanos = shard.poll();
        if (deadlineNanos <= getMonotonicNanos() || !inputs.isEmpty()) {
            wakeUpSoon();
        } else {
            wakeUpAt(scheduler.getNowNanos()
                    + node.getMonotonicClock().toTrueDurationNanos(deadlineNanos - getMonotonicNanos()));
        }
        for (int nodeId = 1; nodeId < peerBuffers.length; nodeId++) {
            if (!peerBuffers[nodeId].isEmpty()) {
                cluster.getNetwork().sendFrames(node.getId(), nodeId, shardIndex, takeBytes(peerBuffers[nodeId]));
            }
        }
        for (int index = 0; index < shardBuffers.length; index++) {
            if (!shardBuffers[index].isEmpty()) {
                node.receiveFrames(index, takeBytes(shardBuffers[index]));
            }
        }
        if (!responseBuffer.isEmpty()) {
            forEachFrame(takeBytes(responseBuffer), cluster.getObserver()::onResponse);
        }
    }

    private static byte[] takeBytes(ByteWriter buffer) {
        byte[] bytes = buffer.toByteArray();
        buffer.clear();
        return bytes;
    }
}
