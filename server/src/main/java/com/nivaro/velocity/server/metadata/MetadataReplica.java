package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.context.RaftHost;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.raft.quorum.Membership;
import com.nivaro.velocity.server.metadata.MetadataMessenger.MessageType;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's replica of the metadata group. Each log entry is a whole state, so applying one only adopts it. */
final class MetadataReplica implements RaftHost {
    private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    final RaftReplica raft;

    private final CommandQueue commands;
    private final Observations observations;
    private final MetadataMessenger messenger;
    private final Consumer<MetadataState> stateConsumer;
    private final FeatureGate featureGate;
    private long nowNanos;
    private boolean awaitsSnapshot;
    private long fetchDeadlineNanos;
    /** The point of a peer's snapshot, until the local copy that records it is durable. */
    private @Nullable RecoveryPoint fetchedPoint;

    MetadataReplica(
            int nodeId,
            Membership membership,
            RecoveryPoint checkpoint,
            MetadataHost.OpenedLog log,
            MetadataMessenger messenger,
            CommandQueue commands,
            Observations observations,
            Consumer<MetadataState> stateConsumer,
            FeatureGate featureGate,
            long randomSeed,
            long nowNanos) {
        this.messenger = messenger;
        this.commands = commands;
        this.observations = observations;
        this.stateConsumer = stateConsumer;
        this.featureGate = featureGate;
        this.nowNanos = nowNanos;
        raft = new RaftReplica(
                nodeId,
                membership,
                checkpoint,
                log.recovered(),
                log.storage(),
                this,
                RaftOptions.DEFAULTS,
                randomSeed,
                nowNanos);
    }

    /** Returns the time of the next call. */
    long poll(long newNowNanos) {
        nowNanos = newNowNanos;
        if (awaitsSnapshot && nowNanos >= fetchDeadlineNanos) {
            awaitsSnapshot = false;
            raft.onCheckpointFetchFailed(nowNanos);
        }
        return raft.poll(nowNanos);
    }

    /** Returns the point to store with the node's state. */
    RecoveryPoint getCheckpointPoint() {
        if (fetchedPoint != null) {
            return fetchedPoint;
        }
        return raft.getAppliedIndex() == 0 ? RecoveryPoint.EMPTY : raft.getAppliedPoint();
    }

    long getCheckpointIndex() {
        return fetchedPoint != null ? fetchedPoint.index() : raft.getAppliedIndex();
    }

    void receiveSnapshot(MetadataSnapshot snapshot) {
        stateConsumer.accept(snapshot.state());
        if (awaitsSnapshot && snapshot.point().index() > raft.getAppliedIndex()) {
            awaitsSnapshot = false;
            fetchedPoint = snapshot.point();
        }
    }

    void onCheckpointDurable(long index) {
        if (fetchedPoint != null && fetchedPoint.index() == index) {
            raft.installCheckpoint(fetchedPoint, nowNanos);
            fetchedPoint = null;
        } else {
            raft.onCheckpointDurable(index);
        }
    }

    @Override
    public ByteWriter beginMessage(int nodeId) {
        return messenger.beginMessage(MessageType.REPLICATION, nodeId);
    }

    @Override
    public void endMessage(int nodeId) {
        messenger.endMessage(nodeId);
    }

    @Override
    public boolean isWritable(int nodeId) {
        return messenger.isWritable(nodeId);
    }

    @Override
    public boolean hasRecentInput(int nodeId) {
        return messenger.hasRecentInput(nodeId);
    }

    @Override
    public boolean isReachable(int nodeId) {
        return observations.isLive(nodeId);
    }

    @Override
    public FeatureGate getFeatureGate() {
        return featureGate;
    }

    @Override
    public void applyEntry(long index, long epoch, byte[] payload, int offset) {
        // The log of a converted node can still hold states of level 1.
        MetadataState state = FirstLevelMetadata.convertState(
                MetadataState.read(new ByteReader(payload, offset, payload.length - offset)));
        stateConsumer.accept(state);
        commands.onStateApplied(state);
    }

    @Override
    public void onOwnerChanged(int ownerNodeId, long epoch) {
        commands.failSubmissions();
    }

    /** The group holds no event or decision, and {@link LossRecovery} takes a newer state from any node that has one. */
    @Override
    public void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback) {
        callback.accept(true);
    }

    @Override
    public void fetchCheckpoint(int sourceNodeId) {
        awaitsSnapshot = true;
        fetchDeadlineNanos = nowNanos + FETCH_TIMEOUT_NANOS;
        messenger.sendMessage(MessageType.SNAPSHOT_REQUEST, sourceNodeId, writer -> {});
    }
}
