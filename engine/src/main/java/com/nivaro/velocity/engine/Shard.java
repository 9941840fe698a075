package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.context.BackfillPacer;
import com.nivaro.velocity.engine.context.ClockSampler;
import com.nivaro.velocity.engine.context.LayoutHolder;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.context.SchemaHolder;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.SourceProofRounds;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.Operation;
import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.request.RequestMeter;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of one thread. The host passes in requests, peer frames and storage completions, then calls {@link
 * #poll}, and then submits the log writes and sends the buffers. Every method is called on that one thread.
 */
public final class Shard implements AutoCloseable {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Removal(Replica replica, Runnable onClosed) {}

    private final ShardContext context;
    private final ShardHost host;
    private final List<Replica> replicas = new ArrayList<>();
    private final @Nullable Replica[] replicasByPartition;
    private final List<Removal> removals = new ArrayList<>();

    /** By {@link Operation}. */
    private final RequestMeter[] meters;

    private long nextMeasurementNanos;

    /** Read once per poll, after the first input. Staleness is never computed from it. */
    private long inputNanos;

    private boolean inputNanosValid;

    public Shard(ShardConfig config, ShardHost host, List<RecoveredPartition> partitions) {
        this.host = host;
        long nowNanos = host.getMonotonicNanos();
        SplittableRandom random = new SplittableRandom(config.randomSeed());
        LayoutHolder layoutHolder = new LayoutHolder(config.layout());
        PeerMessenger messenger = new PeerMessenger(config, layoutHolder, host);
        SourceProofRounds rounds = new SourceProofRounds(config, layoutHolder, messenger, random.nextLong(), nowNanos);
        context = new ShardContext(
                config,
                layoutHolder,
                new SchemaHolder(host),
                new BackfillPacer(nowNanos),
                host,
                messenger,
                new ClockSampler(config.nodeId(), host, layoutHolder, messenger, random.nextLong()),
                rounds,
                random);
        replicasByPartition = new Replica[config.layout().getPartitionCount()];
        meters = Stream.of(Operation.values())
                .map(operation -> new RequestMeter(operation, host::getMonotonicNanos, host.getObserver()))
                .toArray(RequestMeter[]::new);
        partitions.forEach(this::addReplica);
        nextMeasurementNanos = nowNanos;
    }

    /**
     * Returns the first multiple of {@code intervalNanos} after {@code nanos}. Periodic work that is scheduled this way
     * falls due together on all shards of a node, and so shares wake-ups and socket writes.
     */
    public static long getNextMultiple(long nanos, long intervalNanos) {
        return nanos - Math.floorMod(nanos, intervalNanos) + intervalNanos;
    }

    /**
     * Handles one client frame, without its length prefix, and keeps no reference to it.
     *
     * @throws MalformedDataException if the frame is not a request; the host closes the connection
     */
    @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
    public void receiveRequest(ClientSession session, ByteReader frame) {
        FrameType type = FrameType.read(frame);
        long requestId = frame.readVarLong();
        int partition = frame.readVarInt();
        long arrivalNanos = getInputNanos();
        long deadlineNanos = Request.readDeadlineNanos(frame, arrivalNanos);
        RequestMeter.Sample sample = meters[Operation.fromFrameType(type).ordinal()].countRequest(arrivalNanos);
        Request request = new Request(session, requestId, deadlineNanos, sample);
        try {
            if (partition == ClusterLayout.METADATA_PARTITION) {
                host.receiveMetadataRequest(session, type, requestId, request.deadlineNanos(), frame);
                return;
            }
            switch (type) {
                case APPEND, BIND, DECIDE, ACCEPT_RESTORE, MARK_HISTORY ->
                    getReplica(partition).receiveWrite(type, request, frame, arrivalNanos);
                case READ_AGGREGATES,
                        READ_EVENT,
                        READ_STATE,
                        READ_BINDING,
                        READ_OUTCOME,
                        READ_OUTCOME_FEED,
                        READ_SCHEMA_PROGRESS ->
                    getReplica(partition)
                            .getReads()
                            .receiveRead(
                                    type, request, frame, context.clockSampler().readClocks());
                case PING -> request.answerEmpty();
                case STATUS -> request.answer(getStatus()::write);
                case CHECKPOINT -> getReplica(partition).requestCheckpoint(request);
                case BACKUP_STEP -> getReplica(partition).receiveBackupStep(request, frame, getInputNanos());
                case ACCEPT_DATA_LOSS -> {
                    getReplica(partition).getRaft().acceptDataLoss();
                    request.answerEmpty();
                }
                case METADATA_COMMAND, READ_METADATA ->
                    throw new MalformedDataException(
                            "%s needs partition=%d".formatted(type, ClusterLayout.METADATA_PARTITION));
                case HELLO, WELCOME, OWNER_CHANGED, LAYOUT_CHANGED, SCHEMA_CHANGED, RESPONSE ->
                    throw new MalformedDataException("frame type %s is not a request".formatted(type));
            }
        } catch (VelocityException exception) {
            Replica replica = partition < replicasByPartition.length ? replicasByPartition[partition] : null;
            request.refuse(
                    replica == null ? exception : context.schemas().translateRefusal(replica.getState(), exception));
        } catch (MalformedDataException exception) {
            request.refuseMalformed(exception);
        }
    }

    /**
     * Handles one frame from another node or shard, without its length prefix, and keeps no reference to it. A frame
     * from an unknown node or for an absent replica is dropped: the sender has another version of the map.
     *
     * @throws MalformedDataException if the frame is invalid; the host closes the connection
     */
    public void receivePeerFrame(ByteReader frame) {
        PeerMessageType type = PeerMessageType.read(frame);
        int fromNodeId = frame.readVarInt();
        int partition = context.readPartition(frame);
        ClusterLayout layout = context.getLayout();
        if (layout.findNode(fromNodeId) == null) {
            return;
        }
        Replica replica = replicasByPartition[partition];
        if (type == PeerMessageType.CLOCK_REQUEST) {
            context.clockSampler().receiveRequest(fromNodeId, partition, frame);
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
        switch (type) {
            case REPLICATION -> replica.getRaft().receiveMessage(fromNodeId, frame, getInputNanos());
            case CLOCK_REQUEST -> {}
            case CLOCK_REPLY -> context.clockSampler().receiveReply(fromNodeId, frame);
            case DELTA_BATCH -> replica.receiveDeltaBatch(frame, getInputNanos());
            case DELIVERED_DELTAS -> replica.getTrimmer().receiveDeliveries(frame);
            case FORWARDED_WRITES ->
                replica.getForwardedWriteReceiver().receiveWrites(fromNodeId, frame, getInputNanos());
            case LOGGED_WRITES -> replica.getForwarder().receiveLoggedWrites(frame, getInputNanos());
            case REFUSED_WRITES -> replica.getForwarder().receiveRefusals(frame, replica.getState());
            case SOURCE_PROOF_REQUEST ->
                replica.getSourceProofResponder().receiveRequest(fromNodeId, frame, getInputNanos());
            case SOURCE_PROOF ->
                context.sourceProofRounds()
                        .receiveProof(context, fromNodeId, frame, replicasByPartition, getInputNanos());
        }
    }

    /**
     * Adopts a newer cluster map, which must be durable on this node; an older one is ignored. The host then adds and
     * removes replicas to match it.
     */
    public void updateLayout(ClusterLayout layout) {
        if (context.layoutHolder().updateLayout(layout)) {
            replicas.forEach(
                    replica -> replica.getRaft().setMembership(Membership.fromLayout(layout, replica.getPartition())));
        }
    }

    /** Adopts a schema that the metadata group has committed. Each partition's owner then logs it. */
    public void updateSchema(Schema schema) {
        context.schemas().adoptCommitted(schema);
    }

    /** Starts a replica. An empty one becomes a learner, and fills itself from its peers. */
    public void addReplica(RecoveredPartition recovered) {
        if (replicasByPartition[recovered.partition()] != null) {
            throw new IllegalStateException("partition=%d already has a replica here".formatted(recovered.partition()));
        }
        Replica replica = new Replica(context, recovered, host.getMonotonicNanos());
        replicasByPartition[recovered.partition()] = replica;
        replicas.add(replica);
        replicas.sort(Comparator.comparingInt(Replica::getPartition));
    }

    /**
     * Stops a replica and refuses its waiting requests retryably. {@code onClosed} runs in a later poll, once no
     * lookup, checkpoint or checkpoint copy uses its files. Its last log writes and reads may still be in progress.
     */
    public void removeReplica(int partition, Runnable onClosed) {
        Replica replica = replicasByPartition[partition];
        if (replica == null) {
            throw new IllegalStateException("partition=%d has no replica here".formatted(partition));
        }
        replicasByPartition[partition] = null;
        replicas.remove(replica);
        replica.beginRemoval();
        removals.add(new Removal(replica, onClosed));
    }

    public List<ReplicaReport> getReplicaReports() {
        return replicas.stream().map(Replica::getReport).toList();
    }

    /** Reports that this shard's log writes are durable through {@code sequence}. */
    public void onLogDurable(long sequence) {
        for (Replica replica : replicas) {
            replica.getRaft().onDurable(sequence);
        }
    }

    public void onPeerDisconnected(int nodeId) {
        for (Replica replica : replicas) {
            replica.getRaft().onPeerDisconnected(nodeId, getInputNanos());
        }
    }

    /** Starts a checkpoint of every partition that has changed, so that the log can shrink. */
    public void requestCheckpoints() {
        replicas.forEach(replica -> replica.getCheckpointer().requestCheckpoint());
    }

    /** Does all work that is due. Returns the monotonic instant at which to call it again if no input arrives. */
    public long poll() {
        long nowNanos = context.clockSampler().readClocks();
        inputNanosValid = false;
        if (!removals.isEmpty()) {
            closeRemovedReplicas();
        }
        if (nowNanos >= nextMeasurementNanos) {
            updateMeasurements(nowNanos);
            nextMeasurementNanos = getNextMultiple(nowNanos, MEASUREMENT_INTERVAL_NANOS);
        }
        long deadline = Math.min(nextMeasurementNanos, context.clockSampler().poll(replicas, nowNanos));
        for (Replica replica : replicas) {
            deadline = Math.min(deadline, replica.poll(nowNanos));
        }
        return Math.min(deadline, context.sourceProofRounds().poll(replicas, nowNanos));
    }

    /** Returns the known owners of this shard's partitions. */
    public List<PartitionOwner> getOwners() {
        return replicas.stream()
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
        return replicas.stream().anyMatch(replica -> replica.isProvenCurrent(nowNanos));
    }

    /** Returns whether a replica, except one that is moving here, is far behind its owner. */
    public boolean isCatchingUp() {
        long nowNanos = host.getMonotonicNanos();
        return streamPlacedReplicas().anyMatch(replica -> replica.isCatchingUp(nowNanos));
    }

    /** Hands ownership over to other nodes and stops seeking it. */
    public void beginShutdown() {
        replicas.forEach(replica -> replica.getRaft().setShuttingDown());
    }

    /** The last step of a shutdown; see {@code RaftReplica.prepareReboot}. Repeat the call until it returns true. */
    public boolean prepareReboot() {
        boolean isPrepared = true;
        for (Replica replica : replicas) {
            isPrepared &= replica.getRaft().prepareReboot();
        }
        return isPrepared;
    }

    public boolean ownsPartitions() {
        return replicas.stream().anyMatch(replica -> replica.getRaft().isOwner());
    }

    public boolean hasForwardedWrites() {
        return replicas.stream().anyMatch(replica -> !replica.getForwarder().isIdle());
    }

    public ShardStatus getStatus() {
        long nowNanos = host.getMonotonicNanos();
        Map<String, Long> counters = new TreeMap<>();
        counters.put(
                "request_count",
                Stream.of(meters).mapToLong(RequestMeter::getRequestCount).sum());
        for (Replica replica : replicas) {
            counters.merge("key_count", replica.getState().getKeyCount(), Long::sum);
            counters.merge("outbox_bytes", replica.getState().getOutboxBytes(), Long::sum);
            counters.merge("uncheckpointed_bytes", replica.getState().getUncheckpointedBytes(), Long::sum);
        }
        host.addCounters(counters);
        return new ShardStatus(
                Stream.concat(
                                replicas.stream().map(replica -> replica.getStatus(nowNanos)),
                                host.getMetadataReplicas().stream())
                        .toList(),
                counters);
    }

    public ShardGauges getGauges() {
        long nowNanos = context.clockSampler().readClocks();
        return new ShardGauges(
                replicas.stream().map(replica -> replica.getGauges(nowNanos)).toList(),
                context.clock().isKnown()
                        ? host.getWallMillis() - context.clock().getTimeMillis()
                        : 0);
    }

    /** Frees the partitions' memory. No checkpoint may still be reading it. */
    @Override
    public void close() {
        replicas.forEach(Replica::close);
        removals.forEach(removal -> removal.replica().close());
    }

    private Stream<Replica> streamPlacedReplicas() {
        return replicas.stream()
                .filter(replica -> context.getLayout().getReplicas(replica.getPartition()).stream()
                        .anyMatch(node -> node.id() == context.config().nodeId()));
    }

    private void updateMeasurements(long nowNanos) {
        for (RequestMeter meter : meters) {
            meter.flushCount();
        }
        for (Replica replica : replicas) {
            replica.updateOutboxAge(nowNanos);
        }
    }

    private long getInputNanos() {
        if (!inputNanosValid) {
            inputNanos = host.getMonotonicNanos();
            inputNanosValid = true;
        }
        return inputNanos;
    }

    private Replica getReplica(int partition) {
        Replica replica = partition < replicasByPartition.length ? replicasByPartition[partition] : null;
        if (replica == null) {
            throw new VelocityException(
                    ErrorCode.WRONG_SHARD, "this shard holds no replica of partition=%d".formatted(partition));
        }
        return replica;
    }

    private void closeRemovedReplicas() {
        for (Removal removal : List.copyOf(removals)) {
            if (removal.replica().isStorageIdle()) {
                removals.remove(removal);
                removal.replica().close();
                removal.onClosed().run();
            }
        }
    }
}
