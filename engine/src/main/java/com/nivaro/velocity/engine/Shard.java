package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.context.AcceptedLossTracker;
import com.nivaro.velocity.engine.context.BackfillPacer;
import com.nivaro.velocity.engine.context.ClockSampler;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.LayoutHolder;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.context.SchemaHolder;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.ShardDeltas;
import com.nivaro.velocity.engine.feature.ShardFeatures;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.engine.liveness.ShardHeartbeats;
import com.nivaro.velocity.engine.request.RequestMeters;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The partitions of one thread. The host passes in requests, peer frames and storage completions, then calls {@link
 * #poll}, and then submits the log writes and sends the buffers. Every method is called on that one thread.
 */
public final class Shard implements AutoCloseable {
    private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ShardContext context;
    private final ShardHost host;
    private final ShardDeltas deltas;
    private final ReplicaSet replicas;
    private final ShardFeatures features;
    private final RequestMeters meters;
    private final InputClock inputClock;
    private final StatusReporter statusReporter;
    private final RequestDispatcher requestDispatcher;
    private final PeerDispatcher peerDispatcher;
    private final ShardHeartbeats heartbeats;
    private long nextMeasurementNanos;
    private boolean hasDueWork;

    public Shard(ShardConfig config, ShardHost host, List<RecoveredPartition> partitions) {
        this.host = host;
        long nowNanos = host.getMonotonicNanos();
        SplittableRandom random = new SplittableRandom(config.randomSeed());
        LayoutHolder layoutHolder = new LayoutHolder(config.layout());
        PeerMessenger messenger = new PeerMessenger(config, layoutHolder, host);
        long incarnation = random.nextLong();
        context = new ShardContext(
                config,
                layoutHolder,
                new SchemaHolder(host),
                new BackfillPacer(host, nowNanos),
                host,
                messenger,
                new ClockSampler(config.nodeId(), host, layoutHolder, messenger, random.nextLong()),
                random);
        deltas = new ShardDeltas(context, incarnation, nowNanos);
        replicas = new ReplicaSet(config.layout().getPartitionCount(), context.pollSchedule());
        features = new ShardFeatures(context, deltas.getProofs(), replicas::findSecondaryKeyReader, incarnation);
        meters = new RequestMeters(host);
        inputClock = new InputClock(host::getMonotonicNanos);
        statusReporter = new StatusReporter(context, replicas, meters);
        heartbeats = new ShardHeartbeats(context, this::suspectNode, nowNanos);
        requestDispatcher = new RequestDispatcher(context, replicas, inputClock, meters, statusReporter, features);
        peerDispatcher = new PeerDispatcher(context, replicas, inputClock, deltas, features, heartbeats);
        partitions.forEach(this::addReplica);
        nextMeasurementNanos = nowNanos;
    }

    /** Handles one request of a client, and keeps no reference to {@code header} or {@code body}. */
    public void receiveRequest(ClientSession session, RequestHeader header, ByteReader body) {
        requestDispatcher.receiveRequest(session, header, body);
    }

    /** Returns for how long input that is read at {@code nowNanos} may have waited because the shard was paused. */
    public long getMaxInputDelayNanos(long nowNanos) {
        return inputClock.getMaxDelayNanos(nowNanos);
    }

    /**
     * Handles one frame from another node or shard, without its length prefix, and keeps no reference to it. A frame
     * from an unknown node or for an absent replica is dropped: the sender has another version of the map.
     *
     * @throws MalformedDataException if the frame is invalid; the host closes the connection
     */
    public void receivePeerFrame(ByteReader frame) {
        peerDispatcher.receivePeerFrame(frame);
    }

    /**
     * Adopts a newer cluster map, which must be durable on this node; an older one is ignored. The host then adds and
     * removes replicas to match it.
     */
    public void updateLayout(ClusterLayout layout) {
        if (context.layoutHolder().updateLayout(layout)) {
            replicas.getAll()
                    .forEach(replica ->
                            replica.getRaft().setMembership(Membership.fromLayout(layout, replica.getPartition())));
        }
    }

    /** Adopts a schema that the metadata group has committed. Each partition's owner then logs it. */
    public void updateSchema(Schema schema) {
        context.schemas().adoptCommitted(schema);
        context.pollSchedule().requestAllPolls();
    }

    /**
     * Makes every timeline that accepted data loss starts on this shard exceed that of {@code epoch}. If that has risen,
     * the waiting decisions are refused, because their bindings may be lost.
     */
    public void recordReachedEpoch(long epoch) {
        if (epoch > context.lossTracker().getReachedEpoch()) {
            // The search for the outcomes of lost bindings must find the decisions that are logged but not committed.
            replicas.getAll().forEach(replica -> replica.getRaft().setReadBarrier());
        }
        context.lossTracker().recordReachedEpoch(epoch, host.getMonotonicNanos());
        replicas.getAll().forEach(replica -> replica.getRaft().recordReachedEpoch(epoch));
    }

    public AcceptedLossTracker getLossTracker() {
        return context.lossTracker();
    }

    /** Starts a replica. An empty one becomes a learner, and fills itself from its peers. */
    public void addReplica(RecoveredPartition recovered) {
        Replica replica = new Replica(context, deltas, recovered, host.getMonotonicNanos());
        replica.getRaft().recordReachedEpoch(context.lossTracker().getReachedEpoch());
        replicas.addReplica(replica);
    }

    /**
     * Stops a replica and refuses its waiting requests retryably. {@code onClosed} runs in a later poll, once no
     * lookup, checkpoint or checkpoint copy uses its files. Its last log writes and reads may still be in progress.
     */
    public void removeReplica(int partition, Runnable onClosed) {
        replicas.removeReplica(partition, onClosed);
    }

    /**
     * Returns whether a write for {@code partition} would go to an owner in a timeline after accepted data loss. That holds
     * during an election too, because a follower passes the writes of that time to the next owner.
     */
    public boolean isServingAfterLoss(int partition) {
        Replica replica = replicas.findReplica(partition);
        return replica != null && replica.getRaft().getEpoch() >= Timelines.EPOCHS_PER_TIMELINE;
    }

    /** Returns what this shard's replica of {@code partition} knows of accepted data loss. */
    public LossProgress getLossProgress(int partition) {
        Replica replica = replicas.findReplica(partition);
        return replica == null
                ? new LossProgress(0, 0, 0)
                : new LossProgress(
                        replica.getRaft().getEpoch() / Timelines.EPOCHS_PER_TIMELINE,
                        replica.getState().getEpoch() / Timelines.EPOCHS_PER_TIMELINE,
                        replica.getState().getFenceCount());
    }

    public List<ReplicaReport> getReplicaReports() {
        return replicas.getAll().stream().map(Replica::getReport).toList();
    }

    /** Reports that this shard's log writes are durable through {@code sequence}. */
    public void onLogDurable(long sequence) {
        for (Replica replica : replicas.getAll()) {
            replica.getRaft().onDurable(sequence);
        }
    }

    public void onPeerDisconnected(int nodeId) {
        for (Replica replica : replicas.getAll()) {
            replica.getRaft().onPeerDisconnected(nodeId, inputClock.readNanos());
            replica.getWrites().getRestartTracker().onPeerDisconnected(nodeId, inputClock.readNanos());
        }
    }

    /** Reports that the process of {@code nodeId} has ended. A false report costs at most an election. */
    public void onPeerExited(int nodeId) {
        heartbeats.onPeerExited(nodeId, inputClock.readNanos());
    }

    /** Starts a checkpoint of every partition that has changed, so that the log can shrink. */
    public void requestCheckpoints() {
        replicas.getAll()
                .forEach(replica -> replica.getReplicaState().getCheckpointer().requestCheckpoint());
        context.pollSchedule().requestAllPolls();
    }

    /** Does all work that is due. Returns the monotonic instant at which to call it again if no input arrives. */
    public long poll() {
        long nowNanos = context.clockSampler().readClocks();
        inputClock.invalidate();
        replicas.closeRemovedReplicas();
        heartbeats.checkPeers(nowNanos);
        if (nowNanos >= nextMeasurementNanos) {
            meters.flushCounts();
            nextMeasurementNanos = Instants.getNextMultiple(nowNanos, MEASUREMENT_INTERVAL_NANOS);
        }
        long deadline = Math.min(nextMeasurementNanos, context.clockSampler().poll(replicas.getPartitions(), nowNanos));
        deadline = Math.min(deadline, features.beginPoll(nowNanos));
        context.catchUpBudget().beginPoll(nowNanos);
        replicas.beginPolls(nowNanos);
        deadline = Math.min(deadline, heartbeats.sendHeartbeats(replicas.getPartitions(), nowNanos));
        host.flushReplication();
        deadline = Math.min(deadline, replicas.finishPolls(nowNanos));
        deadline = Math.min(deadline, features.endPoll(nowNanos));
        deadline = Math.min(deadline, deltas.poll(nowNanos));
        inputClock.recordPoll(nowNanos, deadline);
        hasDueWork = deadline <= nowNanos;
        return deadline;
    }

    /** Returns whether the last poll has left work that waits for neither input nor time. */
    public boolean hasDueWork() {
        return hasDueWork;
    }

    /** Returns whether an election or a handover has just begun or ended here, whose messages should wait for no tick. */
    public boolean isChangingOwner(long nowNanos) {
        return context.pollSchedule().isChangingOwner(nowNanos);
    }

    public long getRequestCount() {
        return meters.getRequestCount();
    }

    /** Returns the known owners of this shard's partitions. */
    public List<PartitionOwner> getOwners() {
        return replicas.getAll().stream()
                .map(replica -> new PartitionOwner(
                        replica.getPartition(),
                        replica.getRaft().getOwnerNodeId(),
                        replica.getRaft().getEpoch()))
                .filter(owner -> owner.nodeId() != NodeAddress.NO_NODE)
                .toList();
    }

    /** Returns whether every replica, except one that is moving here, knows its owner and is proven current. */
    public boolean isServing() {
        long nowNanos = host.getMonotonicNanos();
        return streamPlacedReplicas().allMatch(replica -> replica.isServing(nowNanos));
    }

    /** Returns whether some replica has recently heard from a majority, whatever the state of other partitions. */
    public boolean hasCurrentReplica() {
        long nowNanos = host.getMonotonicNanos();
        return replicas.getAll().stream().anyMatch(replica -> replica.isProvenCurrent(nowNanos));
    }

    /** Returns whether a replica, except one that is moving here, is far behind its owner. */
    public boolean isCatchingUp() {
        long nowNanos = host.getMonotonicNanos();
        return streamPlacedReplicas().anyMatch(replica -> replica.isCatchingUp(nowNanos));
    }

    /** As {@link #isCatchingUp}, and also for a replica that is moving here. */
    public boolean hasLaggingReplica() {
        long nowNanos = host.getMonotonicNanos();
        return replicas.getAll().stream().anyMatch(replica -> replica.isCatchingUp(nowNanos));
    }

    /** Hands ownership over to other nodes and stops seeking it. */
    public void beginShutdown() {
        replicas.getAll().forEach(replica -> replica.getRaft().setShuttingDown());
    }

    /** The last step of a shutdown; see {@code RaftReplica.prepareReboot}. Repeat the call until it returns true. */
    public boolean prepareReboot() {
        boolean isPrepared = true;
        for (Replica replica : replicas.getAll()) {
            isPrepared &= replica.getRaft().prepareReboot();
        }
        return isPrepared;
    }

    public boolean ownsPartitions() {
        return replicas.getAll().stream().anyMatch(replica -> replica.getRaft().isOwner());
    }

    public boolean hasForwardedWrites() {
        return replicas.getAll().stream()
                .anyMatch(replica -> !replica.getWrites().getForwarder().isIdle());
    }

    public ShardStatus getStatus() {
        return statusReporter.getStatus();
    }

    public ShardGauges getGauges() {
        return statusReporter.getGauges();
    }

    /** Frees the partitions' memory. No checkpoint may still be reading it. */
    @Override
    public void close() {
        replicas.close();
    }

    private void suspectNode(int nodeId) {
        long nowNanos = host.getMonotonicNanos();
        for (Replica replica : replicas.getAll()) {
            if (replica.getRaft().getOwnerNodeId() == nodeId) {
                context.pollSchedule().recordOwnerChange(nowNanos);
                replica.getRaft().suspectOwner(nowNanos);
                replica.getWrites().getForwarder().onOwnerSuspected(nowNanos);
            }
        }
    }

    private Stream<Replica> streamPlacedReplicas() {
        return replicas.getAll().stream()
                .filter(replica -> context.getLayout().getReplicas(replica.getPartition()).stream()
                        .anyMatch(node -> node.id() == context.config().nodeId()));
    }
}
