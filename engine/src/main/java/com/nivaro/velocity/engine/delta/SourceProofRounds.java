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
 * subscribes this shard's owners to those deltas. While that replica is silent or lags, one of the others is asked too.
 * A round's number is the monotonic instant at which it started.
 */
public final class SourceProofRounds {
    /** A round costs a message for each source, and an entry in it for each destination. */
    private static final int ENTRIES_PER_MESSAGE = 16;

    /** Bounds the share of a shard's time that requested rounds take, whatever the partition count. */
    private static final long INTERVAL_NANOS_PER_ENTRY = 1000;

    static final long BACKGROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A later answer counts as silence, so that a lagging replica does not hold up the deltas of all zones. */
    private static final long MAX_ANSWER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long ANSWERED = Long.MAX_VALUE;

    private final LayoutHolder layoutHolder;
    private final PeerMessenger messenger;
    private final int nodeId;
    private final long incarnation;

    /** By source: the first round since this zone's replica last answered. */
    private final long[] unansweredRounds;

    private long requestedIntervalNanos;
    private long lastStartNanos;
    private int zoneIndex;
    private int fallbackCount;
    private boolean requested;
    private boolean hasUnreachableSource;

    public SourceProofRounds(
            ShardConfig config, LayoutHolder layoutHolder, PeerMessenger messenger, long incarnation, long nowNanos) {
        this.layoutHolder = layoutHolder;
        this.messenger = messenger;
        this.incarnation = incarnation;
        nodeId = config.nodeId();
        unansweredRounds = new long[config.layout().getPartitionCount()];
        Arrays.fill(unansweredRounds, ANSWERED);
        lastStartNanos = nowNanos;
    }

    public boolean hasUnreachableSource() {
        return hasUnreachableSource;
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
        int entryCount = unansweredRounds.length * (ENTRIES_PER_MESSAGE + destinations.size());
        requestedIntervalNanos = Math.min(entryCount * INTERVAL_NANOS_PER_ENTRY, BACKGROUND_INTERVAL_NANOS);
        if (nowNanos >= getNextStartNanos()) {
            lastStartNanos = nowNanos;
            requested = false;
            fallbackCount++;
            hasUnreachableSource = false;
            ClusterLayout layout = layoutHolder.getLayout();
            zoneIndex = layout.findNode(nodeId) == null ? 0 : layout.getZoneIndex(nodeId);
            for (int source = 0; source < unansweredRounds.length; source++) {
                NodeAddress zoneReplica = layout.getReplicas(source).get(zoneIndex);
                sendRequest(zoneReplica.id(), source, destinations);
                unansweredRounds[source] = Math.min(unansweredRounds[source], nowNanos);
                if (nowNanos - unansweredRounds[source] > SILENCE_TIMEOUT_NANOS
                        || !messenger.isWritable(zoneReplica.id())) {
                    sendFallbackRequest(layout.getHolders(source), zoneReplica, source, destinations);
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
        if (body.readLong() != incarnation) {
            return;
        }
        long round = body.readLong();
        int source = context.readPartition(body);
        long sourceOffset = body.readVarLong();
        if (context.getLayout().getReplicas(source).get(zoneIndex).id() == fromNodeId
                && nowNanos - round <= MAX_ANSWER_DELAY_NANOS) {
            unansweredRounds[source] = ANSWERED;
        }
        while (body.hasRemaining()) {
            DeltaDestination destination = destinations.apply(context.readPartition(body));
            long lastSequence = body.readVarLong();
            long trimmedSequence = body.readVarLong();
            byte[] keyFingerprints = body.readSizedBytes();
            if (destination != null) {
                SourceProof proof = new SourceProof(round, sourceOffset, lastSequence, keyFingerprints);
                destination.receiveProof(source, proof, trimmedSequence, nowNanos);
            }
        }
    }

    private void sendFallbackRequest(
            List<NodeAddress> holders,
            NodeAddress zoneReplica,
            int source,
            List<? extends DeltaDestination> destinations) {
        List<NodeAddress> fallbackReplicas =
                holders.stream().filter(node -> !node.equals(zoneReplica)).toList();
        sendRequest(
                fallbackReplicas
                        .get(Math.floorMod(fallbackCount, fallbackReplicas.size()))
                        .id(),
                source,
                destinations);
        hasUnreachableSource |= holders.stream().noneMatch(node -> messenger.isConnected(node.id()));
    }

    private void sendRequest(int toNodeId, int source, List<? extends DeltaDestination> destinations) {
        messenger
                .beginMessage(PeerMessageType.SOURCE_PROOF_REQUEST, toNodeId, source)
                .writeLong(incarnation)
                .writeLong(lastStartNanos)
                .writeList(
                        destinations, (destination, writer) -> writeDestinationProgress(destination, source, writer));
        messenger.endMessage();
    }

    private static void writeDestinationProgress(DeltaDestination destination, int source, ByteWriter writer) {
        DeltaReceiver receiver = destination.findDeltaReceiver();
        writer.writeVarLong(destination.getPartition())
                .writeVarLong(destination.getDeliveredSequence(source))
                .writeBoolean(receiver != null);
        if (receiver != null) {
            writer.writeVarLong(receiver.reportLoggedSequence(source));
        }
    }

    private long getNextStartNanos() {
        return Instants.getNextMultiple(lastStartNanos, requested ? requestedIntervalNanos : BACKGROUND_INTERVAL_NANOS);
    }
}
