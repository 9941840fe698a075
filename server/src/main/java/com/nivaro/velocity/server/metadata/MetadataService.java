package com.nivaro.velocity.server.metadata;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.raft.quorum.Membership;
import com.nivaro.velocity.server.metadata.MetadataMessenger.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's copy of the {@link MetadataState} current and durable, reports to the metadata group, and runs the
 * group's replica if the map puts one here. Only committed states travel between nodes, so the highest version wins,
 * wherever it comes from. Confined to one thread: the host passes input in, and then calls {@link #poll}.
 */
public final class MetadataService {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long PUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final int nodeId;
    private final int shardCount;
    private final MetadataHost host;
    private final MetadataMessenger messenger;
    private final Observations observations;
    private final CommandQueue commands;
    private final SplittableRandom random;
    private MetadataState state;
    private MetadataSnapshot durableSnapshot;
    private @Nullable MetadataReplica replica;
    private boolean isStoring;
    private boolean isDeletingLog;
    private long nextReportNanos;
    private long nextPushNanos;
    private Map<String, Long> counters = Map.of();

    /** {@code snapshot} is durable and in effect. Each start needs a new {@code randomSeed}. */
    public MetadataService(
            int nodeId, int shardCount, MetadataSnapshot snapshot, MetadataHost host, long randomSeed, long nowNanos) {
        this.nodeId = nodeId;
        this.shardCount = shardCount;
        this.host = host;
        messenger = new MetadataMessenger(host);
        observations = new Observations(nowNanos, host.getConfiguredNodes());
        commands = new CommandQueue(host, observations, nowNanos);
        random = new SplittableRandom(randomSeed);
        state = snapshot.state();
        durableSnapshot = snapshot;
        nextReportNanos = nowNanos;
        nextPushNanos = nowNanos + PUSH_INTERVAL_NANOS;
        openReplica(nowNanos);
    }

    /** Handles a frame of another node, without its length prefix. Throws {@link MalformedDataException}. */
    public void receiveFrame(int fromNodeId, ByteReader frame, long nowNanos) {
        observations.advanceTime(nowNanos);
        switch (MessageType.read(frame)) {
            case REPORT -> {
                receiveReport(fromNodeId, NodeReport.read(frame));
                observations.setOwnAddress(fromNodeId, frame.hasRemaining() ? NodeAddress.read(frame) : null);
            }
            case STATE -> adoptState(MetadataState.read(frame));
            case REPLICATION -> {
                if (replica != null) {
                    replica.raft.receiveMessage(fromNodeId, frame, nowNanos);
                }
            }
            case SNAPSHOT_REQUEST -> messenger.sendMessage(MessageType.SNAPSHOT, fromNodeId, durableSnapshot::write);
            case SNAPSHOT -> {
                if (replica != null) {
                    replica.receiveSnapshot(MetadataSnapshot.read(frame));
                }
            }
        }
    }

    /** Returns the state after {@code command}, once it is committed. Fails with {@code NOT_OWNER} unless this node leads. */
    public CompletableFuture<MetadataState> submitCommand(
            MetadataCommand command, boolean isDryRun, long deadlineNanos) {
        if (replica == null) {
            return CompletableFuture.failedFuture(CommandQueue.createLeaderError());
        }
        CompletableFuture<MetadataState> result = new CompletableFuture<>();
        commands.addSubmission(new CommandQueue.Submission(command, isDryRun, deadlineNanos, result));
        return result;
    }

    /** Returns this node's replica of the metadata group, or null if it has none. */
    public @Nullable RaftReplica getRaft() {
        return replica == null ? null : replica.raft;
    }

    /** Returns the counters of the moves that wait for an operator. Only the leader has any. The map never changes. */
    public Map<String, Long> getCounters() {
        return counters;
    }

    /** Does all work that is due. Returns the instant at which to call it again if no input arrives. */
    public long poll(long nowNanos) {
        observations.advanceTime(nowNanos);
        openReplica(nowNanos);
        if (nowNanos >= nextReportNanos) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            sendReports();
            counters =
                    replica != null && replica.raft.isOwner() && !state.plan().isEmpty()
                            ? MoveScheduler.findBlockedMoves(state, observations)
                                    .getCounters()
                            : Map.of();
        }
        if (nowNanos >= nextPushNanos) {
            nextPushNanos = nowNanos + PUSH_INTERVAL_NANOS;
            pushState();
        }
        long deadlineNanos = nextReportNanos;
        if (replica != null) {
            replica.raft.recordReachedEpoch(state.serviceHistory().getReachedEpoch());
            replica.poll(nowNanos);
            commands.proposeNextState(replica.raft, state, nowNanos);
            deadlineNanos = Math.min(deadlineNanos, replica.poll(nowNanos));
        }
        storeSnapshot();
        return deadlineNanos;
    }

    /** One more node, chosen at random, spreads the newest state while the group is down. */
    private void sendReports() {
        NodeReport report = createReport();
        observations.addReport(nodeId, report);
        observations.setOwnAddress(nodeId, findOwnAddress());
        List<NodeAddress> nodes = state.layout().getNodes();
        NodeAddress randomNode = nodes.get(random.nextInt(nodes.size()));
        for (NodeAddress node : nodes) {
            if (node.id() != nodeId
                    && (node.equals(randomNode) || state.layout().hasReplica(METADATA_PARTITION, node.id()))) {
                sendReport(node.id(), report);
            }
        }
    }

    /** A node that was down while the others moved sends its reports to their former addresses. */
    private void pushState() {
        if (replica != null && replica.raft.isOwner()) {
            state.layout().getNodes().stream()
                    .filter(node -> node.id() != nodeId && !observations.isLive(node.id()))
                    .forEach(node -> messenger.sendMessage(MessageType.STATE, node.id(), state::write));
        }
    }

    private @Nullable NodeAddress findOwnAddress() {
        return host.getConfiguredNodes().stream()
                .filter(node -> node.id() == nodeId)
                .findAny()
                .orElse(null);
    }

    private NodeReport createReport() {
        List<ReplicaReport> reports = new ArrayList<>(host.getReplicaReports());
        if (replica != null) {
            reports.add(new ReplicaReport(METADATA_PARTITION, replica.raft.getCompletedTargetVersion(), 0));
        }
        return new NodeReport(
                shardCount,
                reports,
                host.getSupportedLevels(),
                durableSnapshot.state().featureLevels(),
                host.getDiskReport(),
                host.getMemoryReport(),
                state.version(),
                host.findNewerSchema());
    }

    /** The sender's configured address ends the message. */
    private void sendReport(int toNodeId, NodeReport report) {
        NodeAddress ownAddress = findOwnAddress();
        messenger.sendMessage(MessageType.REPORT, toNodeId, writer -> {
            report.write(writer);
            if (ownAddress != null) {
                ownAddress.write(writer);
            }
        });
    }

    private void receiveReport(int fromNodeId, NodeReport report) {
        observations.addReport(fromNodeId, report);
        if (report.stateVersion() < state.version()) {
            messenger.sendMessage(MessageType.STATE, fromNodeId, state::write);
        } else if (report.stateVersion() > state.version()) {
            sendReport(fromNodeId, createReport());
        }
    }

    /** Adopts a committed state if it is newer. Throws {@link MalformedDataException} if this node cannot use it. */
    public void adoptState(MetadataState candidate) {
        ClusterLayout oldLayout = state.layout();
        if (!candidate.layout().getClusterId().equals(oldLayout.getClusterId())
                || candidate.layout().getPartitionCount() != oldLayout.getPartitionCount()) {
            throw new MalformedDataException("the metadata belongs to cluster %s with %s partitions"
                    .formatted(
                            candidate.layout().getClusterId(),
                            candidate.layout().getPartitionCount()));
        }
        if (candidate.version() <= state.version()) {
            return;
        }
        if (!host.getSupportedLevels().supportsLevels(candidate.featureLevels())) {
            // The node was rolled back during a finalization, which cannot complete until it stores this state.
            throw new MalformedDataException(
                    host.getSupportedLevels().describeMismatch(nodeId, candidate.featureLevels()));
        }
        state = candidate;
        if (replica != null && replica.raft.isOwner()) {
            // The old nodes include one that has just been removed; a new one asks for the state when it starts.
            oldLayout.getNodes().stream()
                    .filter(node -> node.id() != nodeId)
                    .forEach(node -> messenger.sendMessage(MessageType.STATE, node.id(), candidate::write));
        }
    }

    /** Every applied entry is checkpointed at once, so that the group never pins the write-ahead log. */
    private void storeSnapshot() {
        MetadataReplica keptReplica = state.layout().hasReplica(METADATA_PARTITION, nodeId) ? replica : null;
        boolean hasNewEntries = keptReplica != null
                && keptReplica.getCheckpointIndex() > durableSnapshot.point().index();
        if (!isStoring
                && (hasNewEntries || state.version() > durableSnapshot.state().version())) {
            isStoring = true;
            MetadataSnapshot snapshot = new MetadataSnapshot(
                    keptReplica == null ? RecoveryPoint.EMPTY : keptReplica.getCheckpointPoint(), state);
            host.storeSnapshot(snapshot, () -> onSnapshotDurable(snapshot));
        }
    }

    private void onSnapshotDurable(MetadataSnapshot snapshot) {
        boolean isNewState =
                snapshot.state().version() > durableSnapshot.state().version();
        isStoring = false;
        durableSnapshot = snapshot;
        ClusterLayout layout = snapshot.state().layout();
        if (replica != null && layout.hasReplica(METADATA_PARTITION, nodeId)) {
            replica.onCheckpointDurable(snapshot.point().index());
            replica.raft.setMembership(Membership.fromLayout(layout, METADATA_PARTITION));
        } else if (replica != null) {
            commands.failSubmissions();
            replica = null;
            isDeletingLog = true;
            host.deleteLog(() -> isDeletingLog = false);
        }
        if (isNewState) {
            host.applyState(snapshot.state());
        }
    }

    private void openReplica(long nowNanos) {
        ClusterLayout layout = durableSnapshot.state().layout();
        if (replica == null && !isDeletingLog && layout.hasReplica(METADATA_PARTITION, nodeId)) {
            replica = new MetadataReplica(
                    nodeId,
                    Membership.fromLayout(layout, METADATA_PARTITION),
                    durableSnapshot.point(),
                    host.openLog(),
                    messenger,
                    commands,
                    observations,
                    this::adoptState,
                    level -> durableSnapshot.state().featureLevels().isLevelActive(level),
                    random.nextLong(),
                    nowNanos);
        }
    }
}
