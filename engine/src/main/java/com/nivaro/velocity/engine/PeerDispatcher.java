package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.ShardDeltas;
import com.nivaro.velocity.engine.feature.ShardFeatures;
import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.liveness.ShardHeartbeats;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteReader;

/** Reads the envelope of a message from another node or shard, and passes the message to its receiver. */
final class PeerDispatcher {
    private final ShardContext context;
    private final ReplicaSet replicas;
    private final InputClock inputClock;
    private final ShardDeltas deltas;
    private final ShardFeatures features;
    private final ShardHeartbeats heartbeats;

    PeerDispatcher(
            ShardContext context,
            ReplicaSet replicas,
            InputClock inputClock,
            ShardDeltas deltas,
            ShardFeatures features,
            ShardHeartbeats heartbeats) {
        this.heartbeats = heartbeats;
        this.context = context;
        this.replicas = replicas;
        this.inputClock = inputClock;
        this.deltas = deltas;
        this.features = features;
    }

    void receivePeerFrame(ByteReader frame) {
        PeerMessageType type = PeerMessageType.read(frame);
        int fromNodeId = frame.readVarInt();
        int partition = context.readPartition(frame);
        ClusterLayout layout = context.getLayout();
        if (layout.findNode(fromNodeId) == null) {
            return;
        }
        Replica replica = replicas.findReplica(partition);
        if (type == PeerMessageType.CLOCK_REQUEST) {
            context.clockSampler().receiveRequest(fromNodeId, partition, frame);
            return;
        }
        if (type == PeerMessageType.HEARTBEAT) {
            heartbeats.receiveHeartbeat(fromNodeId, partition, frame, inputClock.readNanos());
            return;
        }
        if (type == PeerMessageType.ROUND_REQUEST) {
            context.messenger().acceptBroadcast(type, fromNodeId, frame);
            deltas.receiveRoundRequest(fromNodeId, frame, inputClock.readNanos());
            return;
        }
        if (replica == null) {
            ShardConfig config = context.config();
            if (layout.hasReplica(partition, config.nodeId())
                    && layout.getShardIndex(partition, config.nodeId(), config.shardCount()) != config.shardIndex()) {
                context.messenger().sendMessage(type, fromNodeId, config.nodeId(), partition, frame);
            }
            return;
        }
        if (type == PeerMessageType.DIGEST_SAMPLE) {
            replica.requestMaintenance();
        }
        switch (type) {
            case REPLICATION -> replica.getRaft().receiveMessage(fromNodeId, frame, inputClock.readNanos());
            case CLOCK_REQUEST, ROUND_REQUEST, HEARTBEAT -> {}
            case HEARTBEAT_REPLY -> heartbeats.receiveReply(fromNodeId, frame, inputClock.readNanos());
            case CLOCK_REPLY -> context.clockSampler().receiveReply(fromNodeId, frame);
            case DIGEST_SAMPLE ->
                replica.getReplicaState()
                        .getDigestComparison()
                        .receiveSample(fromNodeId, frame, inputClock.readNanos());
            case DIGEST_PROBES ->
                replica.getReplicaState().getDigestComparison().receiveProbes(fromNodeId, frame);
            case SUSPECT_DELTAS -> replica.getSuspectDeltaReceiver().receiveReport(fromNodeId, frame);
            case SUSPECT_DELTAS_LOGGED ->
                replica.getReplicaState().getSuspectDeltaReporter().receiveConfirmation(frame);
            case RECORD_LOSS -> replica.getRecordLossReporter().receiveReport(frame);
            case DELIVERED_CHECKSUM -> replica.getDeltas().receiveChecksum(fromNodeId, frame, inputClock.readNanos());
            case DELTA_BATCH -> replica.getDeltas().receiveBatch(frame, inputClock.readNanos());
            case DELIVERED_DELTAS -> replica.getDeltas().receiveDeliveries(frame);
            case FORWARDED_WRITES ->
                replica.getWrites()
                        .getForwardedWriteReceiver()
                        .receiveWrites(fromNodeId, frame, estimateEarliestSendNanos(fromNodeId));
            case LOGGED_WRITES -> replica.getWrites().getForwarder().receiveLoggedWrites(frame, inputClock.readNanos());
            case REFUSED_WRITES -> replica.getWrites().getForwarder().receiveRefusals(frame, replica.getState());
            case LOG_TIME_REQUEST -> replica.getWrites().receiveLogTimeRequest();
            case BATCH_REQUEST -> replica.getDeltas().receiveBatchRequest(fromNodeId, frame, inputClock.readNanos());
            case KEY_QUERIES -> features.receiveQueries(fromNodeId, partition, frame);
            case RETURNED_QUERIES -> features.receiveReturnedQueries(frame);
            case KEY_VALUES -> features.receiveValues(frame);
            case ANNOUNCEMENTS -> deltas.receiveAnnouncements(fromNodeId, frame, inputClock.readNanos());
        }
    }

    /** The timeout of a forwarded write also runs while it waits in a pause of this shard, or on a stalled link. */
    private long estimateEarliestSendNanos(int fromNodeId) {
        long nowNanos = inputClock.readNanos();
        return nowNanos
                - Math.max(
                        inputClock.getMaxDelayNanos(), context.clockSampler().getLinkDelayNanos(fromNodeId, nowNanos));
    }
}
