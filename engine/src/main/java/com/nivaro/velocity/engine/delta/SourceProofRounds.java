package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.LayoutHolder;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Asks every partition's replica in this zone how many deltas it has produced for the partitions of this shard, and
 * subscribes this shard's owners to those deltas. A {@link SourceSelector} adds replicas of other zones as needed.
 * A round's number is the monotonic instant at which it started.
 */
public final class SourceProofRounds {
    /** A round costs a message for each source, and an entry in it for each destination. */
    private static final int ENTRIES_PER_MESSAGE = 16;

    /** Bounds the share of a shard's time that requested rounds take, whatever the partition count. */
    private static final long INTERVAL_NANOS_PER_ENTRY = 1000;

    static final long BACKGROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * After this time without a proof, a source counts against an owner. It exceeds a failover of the source. Followers
     * count it after half the time, so that a source which no node reaches moves no ownership.
     */
    private static final long UNREACHABLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LayoutHolder layoutHolder;
    private final PeerMessenger messenger;
    private final int nodeId;
    private final long incarnation;

    /** By source. */
    private final SourceSelector[] selectors;

    private long requestedIntervalNanos;
    private long lastStartNanos;
    private int zoneIndex;
    private boolean requested;
    private int ownerUnreachableCount;
    private int followerUnreachableCount;

    public SourceProofRounds(
            ShardConfig config, LayoutHolder layoutHolder, PeerMessenger messenger, long incarnation, long nowNanos) {
        this.layoutHolder = layoutHolder;
        this.messenger = messenger;
        this.incarnation = incarnation;
        nodeId = config.nodeId();
        selectors = new SourceSelector[config.layout().getPartitionCount()];
        Arrays.setAll(selectors, _ -> new SourceSelector());
        lastStartNanos = nowNanos;
    }

    /** Returns the number of sources of which this node reaches no current replica, as of the last round. */
    public int getUnreachableSourceCount(boolean isOwner) {
        return isOwner ? ownerUnreachableCount : followerUnreachableCount;
    }

    public long requestRound() {
        requested = true;
        return lastStartNanos + 1;
    }

    /** Starts a round for this shard's {@code destinations} if one is due, and returns the next deadline. */
    public long poll(List<? extends DeltaDestination> destinations, long nowNanos) {
        if (destinations.isEmpty()) {
            return Instants.NO_DEADLINE;
        }
        int entryCount = selectors.length * (ENTRIES_PER_MESSAGE + destinations.size());
        requestedIntervalNanos = Math.min(entryCount * INTERVAL_NANOS_PER_ENTRY, BACKGROUND_INTERVAL_NANOS);
        if (nowNanos >= getNextStartNanos()) {
            lastStartNanos = nowNanos;
            requested = false;
            ownerUnreachableCount = 0;
            followerUnreachableCount = 0;
            ClusterLayout layout = layoutHolder.getLayout();
            zoneIndex = layout.findNode(nodeId) == null ? 0 : layout.getZoneIndex(nodeId);
            for (int source = 0; source < selectors.length; source++) {
                int zoneNodeId = layout.getReplicas(source).get(zoneIndex).id();
                sendRequest(zoneNodeId, source, destinations);
                if (selectors[source].startRound(nowNanos, messenger.isWritable(zoneNodeId))) {
                    sendFallbackRequests(layout.getHolders(source), zoneNodeId, source, destinations);
                }
            }
        }
        return getNextStartNanos();
    }

    /** Passes a {@link PeerMessageType#SOURCE_PROOF} to the destinations that are still on this shard. */
    public void receiveProof(
            ShardContext context,
            int fromNodeId,
            ByteReader body,
            IntFunction<@Nullable DeltaDestination> destinations,
            long nowNanos) {
        SourceProofMessages.ProofHeader header = SourceProofMessages.readProofHeader(context, body);
        if (header.incarnation() != incarnation) {
            return;
        }
        int source = header.source();
        int zoneNodeId = context.getLayout().getReplicas(source).get(zoneIndex).id();
        selectors[source].recordAnswer(fromNodeId, fromNodeId == zoneNodeId, header.round(), nowNanos);
        SourceProofMessages.deliverProof(context, header, body, destinations, nowNanos);
    }

    private void sendFallbackRequests(
            List<NodeAddress> holders, int zoneNodeId, int source, List<? extends DeltaDestination> destinations) {
        SourceSelector selector = selectors[source];
        boolean isConnected = false;
        for (NodeAddress holder : holders) {
            isConnected |= messenger.isConnected(holder.id());
            if (holder.id() != zoneNodeId && selector.isFallbackCandidate(holder.id())) {
                sendRequest(holder.id(), source, destinations);
            }
        }
        if (!isConnected || selector.isUnansweredSince(lastStartNanos - UNREACHABLE_TIMEOUT_NANOS)) {
            ownerUnreachableCount++;
        }
        if (!isConnected || selector.isUnansweredSince(lastStartNanos - UNREACHABLE_TIMEOUT_NANOS / 2)) {
            followerUnreachableCount++;
        }
    }

    private void sendRequest(int toNodeId, int source, List<? extends DeltaDestination> destinations) {
        ByteWriter body = messenger.beginMessage(PeerMessageType.SOURCE_PROOF_REQUEST, toNodeId, source);
        SourceProofMessages.writeRequest(body, incarnation, lastStartNanos, source, destinations);
        messenger.endMessage();
    }

    private long getNextStartNanos() {
        return Instants.getNextMultiple(lastStartNanos, requested ? requestedIntervalNanos : BACKGROUND_INTERVAL_NANOS);
    }
}
