package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ClusterLayout;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Asks every partition's replica in this zone how many deltas it has produced for the partitions of this shard. A
 * round's number is the monotonic instant at which it started.
 */
final class SourceProofRounds {
    private static final long REQUESTED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long BACKGROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClusterLayout layout;
    private final PeerMessenger messenger;
    private final List<Integer> destinations;
    private final int zoneIndex;
    private final long incarnation;
    private long lastStartNanos;
    private boolean requested;

    SourceProofRounds(ShardConfig config, PeerMessenger messenger, long incarnation, long nowNanos) {
        this.messenger = messenger;
        this.incarnation = incarnation;
        layout = config.layout();
        destinations = layout.getPartitions(config.nodeId(), config.shardIndex(), config.shardCount());
        zoneIndex = destinations.isEmpty()
                ? 0
                : layout.getReplicas(destinations.getFirst()).indexOf(layout.getNode(config.nodeId()));
        lastStartNanos = nowNanos;
    }

    long requestRound() {
        requested = true;
        return lastStartNanos + 1;
    }

    /** Starts a round if one is due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (destinations.isEmpty()) {
            return Shard.NO_DEADLINE;
        }
        if (nowNanos >= getNextStartNanos()) {
            lastStartNanos = nowNanos;
            requested = false;
            for (int source = 0; source < layout.getPartitionCount(); source++) {
                int nodeId = layout.getReplicas(source).get(zoneIndex).id();
                messenger
                        .beginMessage(PeerMessageType.SOURCE_PROOF_REQUEST, nodeId, source)
                        .writeLong(incarnation)
                        .writeLong(nowNanos)
                        .writeList(destinations, (destination, writer) -> writer.writeVarLong(destination));
                messenger.endMessage();
            }
        }
        return getNextStartNanos();
    }

    /** Passes a {@link PeerMessageType#SOURCE_PROOF} to {@code replicas}, which are this shard's in rising order. */
    void receiveProof(ShardContext context, ByteReader body, List<Replica> replicas, long nowNanos) {
        if (body.readLong() != incarnation) {
            return;
        }
        long round = body.readLong();
        int source = context.readPartition(body);
        long sourceOffset = body.readVarLong();
        for (Replica replica : replicas) {
            replica.getReads().addSourceProof(source, round, sourceOffset, body.readVarLong());
            replica.skipLostDeltas(source, body.readVarLong(), nowNanos);
        }
    }

    private long getNextStartNanos() {
        return Shard.getNextMultiple(lastStartNanos, requested ? REQUESTED_INTERVAL_NANOS : BACKGROUND_INTERVAL_NANOS);
    }
}
