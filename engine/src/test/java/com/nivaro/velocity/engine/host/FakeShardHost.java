package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.engine.context.BackfillPacer;
import com.nivaro.velocity.engine.context.ClockSampler;
import com.nivaro.velocity.engine.context.LayoutHolder;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.context.SchemaHolder;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.context.RaftOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The host of node 1's only shard, in a cluster of three nodes and three partitions. Tests set its clocks. */
public final class FakeShardHost implements ShardHost {
    public static final ClusterLayout LAYOUT = createLayout(3);
    public static final ShardConfig CONFIG =
            new ShardConfig(LAYOUT, 1, 0, 1, 0, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS);

    public final List<Schema> announcedSchemas = new ArrayList<>();
    public long monotonicNanos;
    public long wallMillis = 1_800_000_000_000L;

    private final Map<Integer, ByteWriter> buffers = new HashMap<>();

    public static ClusterLayout createLayout(int partitionCount) {
        return new ClusterLayout(
                new UUID(0, 1),
                partitionCount,
                IntStream.rangeClosed(1, 3)
                        .mapToObj(id -> new NodeAddress(id, "zone-" + id, "node-" + id, 7400))
                        .toList());
    }

    public PeerMessenger createMessenger() {
        return new PeerMessenger(CONFIG, new LayoutHolder(LAYOUT), this);
    }

    public ShardContext createContext() {
        LayoutHolder layoutHolder = new LayoutHolder(LAYOUT);
        PeerMessenger messenger = createMessenger();
        return new ShardContext(
                CONFIG,
                layoutHolder,
                new SchemaHolder(this),
                new BackfillPacer(this, 0),
                this,
                messenger,
                new ClockSampler(1, this, layoutHolder, messenger, 0),
                new SplittableRandom(0));
    }

    public void advanceClocks(long millis) {
        monotonicNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        wallMillis += millis;
    }

    /** Removes the frames that were sent to {@code nodeId}, and returns their types. */
    public List<PeerMessageType> takeMessageTypes(int nodeId) {
        ByteReader frames = new ByteReader(getPeerBuffer(nodeId).toByteArray());
        getPeerBuffer(nodeId).clear();
        List<PeerMessageType> types = new ArrayList<>();
        while (frames.hasRemaining()) {
            types.add(PeerMessageType.read(frames.readFrame(new ByteReader())));
        }
        return types;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos;
    }

    @Override
    public long getWallMillis() {
        return wallMillis;
    }

    @Override
    public ByteWriter getPeerBuffer(int nodeId) {
        return buffers.computeIfAbsent(nodeId, _ -> new ByteWriter());
    }

    @Override
    public ByteWriter getShardBuffer(int shardIndex) {
        return getPeerBuffer(CONFIG.nodeId());
    }

    @Override
    public boolean isWritable(int nodeId) {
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
    public void onSchemaChanged(Schema schema) {
        announcedSchemas.add(schema);
    }

    @Override
    public void addCounters(Map<String, Long> counters) {}
}
