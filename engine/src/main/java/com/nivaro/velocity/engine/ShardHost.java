package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.PartitionOwner;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The clocks and links of a {@link Shard}: a node in production, the simulator in tests. */
public interface ShardHost {
    long getMonotonicNanos();

    long getWallMillis();

    /**
     * Returns the buffer for whole frames to {@link Shard#receivePeerFrame} on any shard of another node. The host
     * sends it after the poll, or drops it if the link is down.
     */
    ByteWriter getPeerBuffer(int nodeId);

    /** As {@link #getPeerBuffer}, for a shard of this node, which may be the calling shard. */
    ByteWriter getShardBuffer(int shardIndex);

    /** Returns false while the link to another node is down or its buffer is full. */
    boolean isWritable(int nodeId);

    /** Returns whether any shard of this node has recently had input from the other node. */
    default boolean isReachable(int nodeId) {
        return true;
    }

    /** Returns a message while the disk or the memory budget is exhausted, and null otherwise. */
    @Nullable
    String getResourceShortage();

    /** Tells this shard's clients about a partition's new owner. */
    void onOwnerChanged(PartitionOwner owner);

    void addCounters(Map<String, Long> counters);
}
