package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The clocks and links of a {@code Shard}: a node in production, the simulator in tests. */
public interface ShardHost {
    Duration DEFAULT_DIGEST_INTERVAL = Duration.ofSeconds(5);

    /** Lets the host submit the log writes and send the peer buffers in the middle of a poll, before entries are applied. */
    default void flushReplication() {}

    long getMonotonicNanos();

    long getWallMillis();

    /** Reports cluster time at the monotonic instant {@code nowNanos}, in each iteration in which it is known. */
    default void onClusterTime(long timeMillis, long nowNanos) {}

    /**
     * Returns the buffer for whole frames to {@code Shard#receivePeerFrame} on any shard of another node. The host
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

    /** Returns whether {@code nodeId} is known to be running, although its messages may be far behind. */
    default boolean hasRecentInput(int nodeId) {
        return false;
    }

    /** Throws {@code VelocityException} if a running node of this cluster may be missing from the map. */
    default void requireNoUnlistedPeer() {}

    /** Returns whether {@code Shard#isCatchingUp} was recently true for any shard of this node. */
    boolean isNodeCatchingUp();

    /** Returns whether this shard's iterations are long because it has just started, or a replica catches up. */
    default boolean isSettling() {
        return false;
    }

    /** Returns whether overload has made a request wait for so much of its timeout that refusing it helps the others. */
    default boolean shouldShedRequest(long delayNanos, long timeoutNanos, long nowNanos) {
        return false;
    }

    /** Returns the share of the last seconds in which this shard's thread was kept from running. */
    default int getStallPercent() {
        return 0;
    }

    /** Returns the rate for a step of {@code work}. It can rise while it {@code isLimiting}, and falls when requests are slow. */
    default double acquireRate(BackgroundWork work, boolean isLimiting) {
        return work.initialRate;
    }

    /** Returns a message while the disk or the memory budget is exhausted, and null otherwise. */
    @Nullable
    String getResourceShortage();

    /** Returns whether background work that allocates memory must wait, so that appends are not refused because of it. */
    default boolean isNearMemoryBudget() {
        return false;
    }

    /** Returns whether a shortage still leaves room for decisions, which add no key to a window. */
    default boolean hasReserveForDecisions() {
        return false;
    }

    /** Returns whether a shortage leaves no room for deltas either, without which secondary keys cannot be read. */
    default boolean isReserveExhausted() {
        return getResourceShortage() != null;
    }

    /** Tells this shard's clients about a partition's new owner. */
    void onOwnerChanged(PartitionOwner owner);

    /** Tells this shard's clients which nodes have not answered its heartbeats in time. */
    default void onSuspectsChanged(List<Integer> nodeIds) {}

    /** Reports for the log that a heartbeat has been unanswered for {@code timeoutNanos}. */
    default void onPeerSuspected(int nodeId, long timeoutNanos) {}

    /** Tells this shard's clients about a newer schema, before any answer that uses it. */
    default void onSchemaChanged(Schema schema) {}

    /** Runs {@code callback} on this shard's thread, now or later, once the shard has the schema that the metadata group has committed. */
    default void confirmSchema(Runnable callback) {
        callback.run();
    }

    void addCounters(Map<String, Long> counters);

    /** Returns the start of the lost interval if the cluster was restored from a backup, and otherwise 0. */
    default long getLostSinceMillis() {
        return 0;
    }

    /** Returns how often an owner has the replicas compare their states. */
    default Duration getDigestInterval() {
        return DEFAULT_DIGEST_INTERVAL;
    }

    /** By default, the levels of a cluster that this build has created. */
    default FeatureGate getFeatureGate() {
        return FeatureRange.CURRENT_BUILD::supportsLevel;
    }

    default ShardObserver getObserver() {
        return ShardObserver.NONE;
    }

    /** Answers a request for the metadata group, now or later, or throws {@link VelocityException}. */
    default void receiveMetadataRequest(
            ClientSession session, FrameType type, long requestId, long deadlineNanos, ByteReader body) {
        throw new VelocityException(ErrorCode.WRONG_SHARD, "this host has no metadata group");
    }

    /** Returns the node's replica of the metadata group, if there is one and this shard's status should list it. */
    default List<ShardStatus.Replica> getMetadataReplicas() {
        return List.of();
    }
}
