package com.nivaro.velocity.engine.liveness;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges heartbeats with the nodes that share a partition with this shard. A reply has passed both event loops and
 * both directions of the link, so one timeout covers a crash, a pause, a cut in either direction and a slow link.
 */
public final class ShardHeartbeats {
    /** Heartbeats this frequent are only added to packets that are sent anyway. */
    private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The longest sleep while a reply is awaited. */
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Any further time after a deadline is this shard's own delay, during which replies may have arrived. */
    private static final long MAX_WAKE_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final class Peer {
        final int nodeId;
        final PeerHeartbeats heartbeats;

        /** A partition of this shard, by which the reply is routed. */
        int partition;

        long lastSendNanos = Instants.NEVER;

        Peer(int nodeId, long minMarginNanos) {
            this.nodeId = nodeId;
            heartbeats = new PeerHeartbeats(minMarginNanos);
        }
    }

    private final ShardContext context;
    private final PeerMessenger messenger;
    private final IntConsumer suspicionListener;
    private Peer[] peers = {};
    private @Nullable ClusterLayout peerLayout;
    private int @Nullable [] peerPartitions;
    private long lastNanos;
    private long activeNanos;
    private long deadlineNanos = Instants.NO_DEADLINE;

    /** {@code suspicionListener} gets the id of each node at the start of its suspicion. */
    public ShardHeartbeats(ShardContext context, IntConsumer suspicionListener, long nowNanos) {
        this.context = context;
        this.suspicionListener = suspicionListener;
        messenger = context.messenger();
        lastNanos = nowNanos;
        activeNanos = nowNanos;
    }

    public void receiveHeartbeat(int fromNodeId, int partition, ByteReader body, long nowNanos) {
        long stamp = body.readLong();
        messenger
                .beginMessage(PeerMessageType.HEARTBEAT_REPLY, fromNodeId, partition)
                .writeLong(stamp);
        messenger.endMessage();
        Peer peer = findPeer(fromNodeId);
        ClusterLayout layout = context.getLayout();
        // Another shard of the node can run while the one that gets this shard's heartbeats is paused.
        if (peer != null
                && layout.getShardSlot(partition, fromNodeId) == layout.getShardSlot(peer.partition, fromNodeId)) {
            advanceTime(nowNanos);
            peer.heartbeats.recordPeerActivity(activeNanos);
        }
    }

    public void receiveReply(int fromNodeId, ByteReader body, long nowNanos) {
        long stamp = body.readLong();
        Peer peer = findPeer(fromNodeId);
        if (peer != null) {
            advanceTime(nowNanos);
            peer.heartbeats.receiveReply(stamp, activeNanos, nowNanos);
        }
    }

    /** Suspects a node at once, because its process is known to have ended. */
    public void onPeerExited(int nodeId, long nowNanos) {
        Peer peer = findPeer(nodeId);
        if (peer != null) {
            peer.heartbeats.discardPendingHeartbeats();
            if (peer.heartbeats.trySuspect(nowNanos)) {
                reportChange(peer);
            }
        }
    }

    /** Starts and ends suspicions. Called before the replicas are polled, so that they react in the same iteration. */
    public void checkPeers(long nowNanos) {
        advanceTime(nowNanos);
        for (Peer peer : peers) {
            if (peer.heartbeats.updateSuspicion(activeNanos, nowNanos)) {
                reportChange(peer);
                if (peer.heartbeats.isSuspected()) {
                    context.host().onPeerSuspected(peer.nodeId, peer.heartbeats.getTimeoutNanos());
                }
            }
        }
    }

    /** Called after the replicas of {@code partitions} have written their messages. Returns the next deadline. */
    public long sendHeartbeats(int[] partitions, long nowNanos) {
        if (!context.host().getFeatureGate().isActive(Feature.SHARD_HEARTBEATS)) {
            return Instants.NO_DEADLINE;
        }
        updatePeers(partitions);
        deadlineNanos = Instants.NO_DEADLINE;
        for (Peer peer : peers) {
            boolean isBusy = messenger.takeReplicationTraffic(peer.nodeId)
                    && !peer.heartbeats.isSuspected()
                    && nowNanos >= peer.lastSendNanos + BUSY_INTERVAL_NANOS;
            if (isBusy || nowNanos >= getIdleDeadlineNanos(peer)) {
                messenger
                        .beginMessage(PeerMessageType.HEARTBEAT, peer.nodeId, peer.partition)
                        .writeLong(activeNanos);
                messenger.endMessage();
                peer.heartbeats.recordHeartbeat(activeNanos);
                peer.lastSendNanos = nowNanos;
            }
            deadlineNanos = Math.min(deadlineNanos, getIdleDeadlineNanos(peer));
            long remainingNanos = peer.heartbeats.getRemainingNanos(activeNanos);
            if (remainingNanos > 0 && remainingNanos != Long.MAX_VALUE && !peer.heartbeats.isSuspected()) {
                deadlineNanos = Math.min(deadlineNanos, nowNanos + Math.min(remainingNanos, CHECK_INTERVAL_NANOS));
            }
        }
        return deadlineNanos;
    }

    private static long getIdleDeadlineNanos(Peer peer) {
        return peer.lastSendNanos == Instants.NEVER
                ? Instants.NEVER
                : Instants.getNextMultiple(peer.lastSendNanos, IDLE_INTERVAL_NANOS);
    }

    private void advanceTime(long nowNanos) {
        activeNanos +=
                Math.max(0, Math.min(nowNanos - MAX_WAKE_UP_NANOS, deadlineNanos) + MAX_WAKE_UP_NANOS - lastNanos);
        lastNanos = Math.max(lastNanos, nowNanos);
    }

    private void reportChange(Peer peer) {
        publishSuspects();
        if (peer.heartbeats.isSuspected()) {
            suspicionListener.accept(peer.nodeId);
        }
    }

    private void publishSuspects() {
        List<Integer> nodeIds = Arrays.stream(peers)
                .filter(peer -> peer.heartbeats.isSuspected())
                .map(peer -> peer.nodeId)
                .toList();
        if (messenger.setSuspectedNodeIds(nodeIds)) {
            context.host().onSuspectsChanged(nodeIds);
        }
    }

    /** The caller replaces {@code partitions} when it changes, so identity shows a change. */
    @SuppressWarnings("ReferenceEquality")
    private void updatePeers(int[] partitions) {
        ClusterLayout layout = context.getLayout();
        if (layout == peerLayout && partitions == peerPartitions) {
            return;
        }
        peerLayout = layout;
        peerPartitions = partitions;
        Map<Integer, Peer> peersByNodeId = new TreeMap<>();
        for (int partition : partitions) {
            for (NodeAddress node : layout.getHolders(partition)) {
                if (node.id() != context.config().nodeId()) {
                    peersByNodeId.computeIfAbsent(node.id(), this::findOrCreatePeer).partition = partition;
                }
            }
        }
        peers = peersByNodeId.values().toArray(Peer[]::new);
        publishSuspects();
    }

    private Peer findOrCreatePeer(int nodeId) {
        Peer peer = findPeer(nodeId);
        return peer != null ? peer : new Peer(nodeId, context.config().options().failureTimeoutNanos());
    }

    private @Nullable Peer findPeer(int nodeId) {
        for (Peer peer : peers) {
            if (peer.nodeId == nodeId) {
                return peer;
            }
        }
        return null;
    }
}
