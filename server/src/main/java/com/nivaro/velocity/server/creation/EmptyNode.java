package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.processor.change.HeapEstimate;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.ClientHello;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.creation.BootstrapStep.RestoreAnswer;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.network.ConnectionRouter;
import com.nivaro.velocity.server.network.IncomingConnection;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the binary port while the node has no cluster map: it takes part in {@link ClusterCreation}, and tells every
 * other caller why it waits. Thread-safe.
 */
public final class EmptyNode implements ConnectionRouter {
    private static final Logger LOGGER = LoggerFactory.getLogger(EmptyNode.class);
    private static final int MAX_QUEUED_REQUESTS = 16;

    private final NodeConfig config;
    private final FounderDisk disk;
    private final NodeCalls calls;
    private final long incarnation = new SecureRandom().nextLong();
    private final RestoreLock restoreLock;
    private final BlockingQueue<InitializationRequest> initializationRequests =
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS);
    /** The refusals of the peers whose configuration differs from this node's. */
    private final Map<Integer, String> mismatchByNodeId = new ConcurrentSkipListMap<>();

    private final boolean isRestored;
    private final boolean hasRestoreMarker;
    private boolean knowsCluster;
    private @Nullable String peerLockProblem;
    private @Nullable MetadataSnapshot snapshot;

    private record InitializationRequest(IncomingConnection connection, FounderClocks clocks) {}

    public EmptyNode(FounderDisk disk, NodeCalls calls) throws IOException {
        this.disk = disk;
        this.calls = calls;
        config = disk.config();
        knowsCluster = disk.hasData();
        isRestored = new RestoredMap(config).hasProposal();
        hasRestoreMarker = new RestoreMarker(config).isValid();
        restoreLock = isRestored ? new RestoreMarker(config).openLock() : new RestoreLock();
    }

    /** Returns the durable first map, once there is one. */
    public synchronized @Nullable MetadataSnapshot getSnapshot() {
        return snapshot;
    }

    /** Stores {@code state} as the first map, unless there is one. */
    public synchronized void adoptState(MetadataState state) throws IOException {
        if (snapshot == null) {
            snapshot = disk.storeFirstState(state, restoreLock.isOriginOf(state));
            knowsCluster = true;
        }
    }

    /** Records evidence that the cluster exists, after which this process refuses to found another. */
    public synchronized void recordExistingCluster() {
        knowsCluster = true;
    }

    /** Records the problem of a peer whose lock another node holds, or null if there is no such peer. */
    public synchronized void setPeerLockProblem(@Nullable String problem) {
        peerLockProblem = problem;
    }

    public synchronized String describeProblem() {
        if (!mismatchByNodeId.isEmpty()) {
            return "node %s was restored from a backup, and waits because its configuration differs from that of nodes %s: %s"
                    .formatted(
                            config.nodeId(), mismatchByNodeId.keySet(), String.join("; ", mismatchByNodeId.values()));
        }
        if (restoreLock.excludesNode(config.nodeId())) {
            return ("node %1$s waits for node %2$s, which holds its lock and may have chosen the restored cluster's id. Start node %2$s"
                            + " if it has stopped. Two whole zones continue without it after 10 s, unless one of their nodes was restored again"
                            + " or has rebooted. If the wait persists, restore the nodes under a new cluster_id")
                    .formatted(config.nodeId(), restoreLock.getHolderId());
        }
        if (isRestored && hasLostMap()) {
            return "node %s has an old disk, and waits for a node that has the cluster map. If all disks are lost, run `velocity restore`"
                    .formatted(config.nodeId());
        }
        if (isRestored && disk.hasMarker()) {
            return ("node %s was restored under a cluster_id with which it has already run, and waits until every configured"
                            + " node has started. To start with a majority, restore the nodes under a new cluster_id")
                    .formatted(config.nodeId());
        }
        if (isRestored && !hasRestoreMarker) {
            return ("node %s was restored before a reboot, or with another user or /dev/shm, so its disk may be an old copy, and it waits until"
                            + " every configured node has started. To start with two zones, restore the nodes under a new cluster_id,"
                            + " each with the user and the /dev/shm of its node, and start them before a reboot")
                    .formatted(config.nodeId());
        }
        if (isRestored && peerLockProblem != null) {
            return "node %s was restored from a backup, and %s".formatted(config.nodeId(), peerLockProblem);
        }
        if (isRestored) {
            return "node %s was restored from a backup, and waits until a majority of the configured nodes has started, with all nodes of two zones restored"
                    .formatted(config.nodeId());
        }
        if (!knowsCluster && disk.hasMarker()) {
            return "node %s has no data, and waits for a node that has. If all disks are lost, run `velocity restore`"
                    .formatted(config.nodeId());
        }
        return knowsCluster
                ? "node %s waits for the cluster map; start a member of the cluster, and list it in nodes"
                        .formatted(config.nodeId())
                : ("node %s has no data, and waits for a node that has. If the cluster is new, run `velocity cluster"
                                + " init`; if all its disks are lost, run `velocity restore`")
                        .formatted(config.nodeId());
    }

    /** Runs one request of {@code velocity cluster init}, if it arrives within {@code timeout}. */
    public void serveInitialization(Duration timeout) throws InterruptedException {
        InitializationRequest request = initializationRequests.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        if (request != null) {
            try {
                boolean isCreated =
                        new ClusterCreation(config.layout().getNodes(), this::sendStep).createCluster(request.clocks);
                request.connection.sendAnswer(writer -> writer.writeBoolean(isCreated));
            } catch (VelocityException failure) {
                request.connection.sendRefusal(failure);
            }
        }
    }

    @Override
    public void routeConnection(Hello hello, ByteReader rest, IncomingConnection connection) {
        switch (hello.role()) {
            case INITIALIZATION -> {
                ClientHello clientHello = ClientHello.read(rest);
                connection.authorizeInitialization(clientHello);
                var clocks = new FounderClocks(
                        clientHello.wallMillis(), MonotonicClock.nanoTime(), config.clockToleranceMillis());
                if (!initializationRequests.offer(new InitializationRequest(connection, clocks))) {
                    throw new VelocityException(
                            ErrorCode.OVERLOADED, "%s initializations are waiting".formatted(MAX_QUEUED_REQUESTS));
                }
            }
            case FOUNDING -> {
                if (hasClusterEvidence() && !isRestored) {
                    connection.sendRefusal(IncomingConnection.createClusterExistsError());
                } else {
                    connection.authenticateNode(hello, rest);
                    BootstrapStep step = BootstrapStep.read(rest);
                    if (step.belongsToRestore()) {
                        connection.sendAnswer(runRestoreStep(step)::write);
                    } else {
                        long answer = runStep(step);
                        connection.sendAnswer(writer -> writer.writeLong(answer));
                    }
                }
            }
            case PEER -> {
                // The sender may have joined after this node's configuration was written.
                calls.hello().verifyCluster(rest);
                recordExistingCluster();
                connection.closeConnection();
            }
            case METADATA_COPY -> {
                MetadataSnapshot stored = getSnapshot();
                if (stored == null) {
                    connection.sendRefusal(createCopyRefusal());
                } else {
                    connection.authenticateNode(hello, rest);
                    connection.sendAnswer(stored.state()::write);
                }
            }
            case CLIENT, CHECKPOINT_TRANSFER, EXIT_WATCH, BACKUP -> connection.sendRefusal(createWaitingError());
        }
    }

    private synchronized boolean hasClusterEvidence() {
        return knowsCluster;
    }

    private VelocityException createWaitingError() {
        return new VelocityException(ErrorCode.NO_QUORUM, describeProblem());
    }

    /** Has the code {@code IDENTITY_CONFLICT} if another node holds the lock, so that the caller reports that too. */
    private synchronized VelocityException createCopyRefusal() {
        return restoreLock.excludesNode(config.nodeId())
                ? new VelocityException(ErrorCode.IDENTITY_CONFLICT, describeProblem())
                : createWaitingError();
    }

    /** Runs a restore's {@code step} on {@code node}, which may be this one. */
    public RestoreReply sendRestoreStep(NodeAddress node, BootstrapStep step) {
        try {
            RestoreReply reply =
                    node.id() == config.nodeId() ? runRestoreStep(step) : calls.sendRestoreStep(node, step);
            mismatchByNodeId.remove(node.id());
            return reply;
        } catch (VelocityException refusal) {
            boolean isMismatch =
                    refusal.getCode() == ErrorCode.INCOMPATIBLE || refusal.getCode() == ErrorCode.NOT_FOUND;
            mismatchByNodeId.compute(node.id(), (_, _) -> isMismatch ? refusal.getMessage() : null);
            throw refusal;
        }
    }

    /** Runs {@code step} on {@code node}, which may be this one, and returns its answer. */
    public long sendStep(NodeAddress node, BootstrapStep step) {
        return node.id() == config.nodeId() ? runStep(step) : calls.sendStep(node, step);
    }

    private synchronized long runStep(BootstrapStep step) {
        if (step.kind() == BootstrapStep.Kind.READ_CLOCK) {
            return config.environment().wallClock().millis();
        }
        runCreationStep(step);
        return incarnation;
    }

    private synchronized RestoreReply runRestoreStep(BootstrapStep step) {
        if (snapshot != null || hasLostMap()) {
            return RestoreReply.REFUSED;
        }
        if (!isRestored) {
            return RestoreReply.NOT_RESTORED;
        }
        return restoreLock.runStep(
                step, disk.hasMarker() || !hasRestoreMarker ? RestoreAnswer.RESTORED_AGAIN : RestoreAnswer.RESTORED);
    }

    /** Returns whether the node has run, and its disk is empty or old although no restore has replaced it. */
    private boolean hasLostMap() {
        return disk.hasMarker() && !(isRestored && disk.hasClearedMarker());
    }

    private void runCreationStep(BootstrapStep step) {
        if (knowsCluster) {
            throw IncomingConnection.createClusterExistsError();
        }
        if (disk.hasMarker()) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    ("node %s has run in a cluster with cluster_id=%s, and has lost its data. A new cluster would approve used"
                                    + " idempotency keys again: run `velocity restore`, or give every node a new cluster_id and an empty data_directory")
                            .formatted(config.nodeId(), config.layout().getClusterId()));
        }
        FirstSchemaLimit.requireWithinLimit(config.schema(), config.nodeId());
        HeapEstimate.requireFit(
                null, config.schema(), config.layout(), Runtime.getRuntime().maxMemory());
        if (!config.schema().getDefects().isEmpty()) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "the schema file of node %s has a mistake in %s; correct it and restart the node"
                            .formatted(
                                    config.nodeId(),
                                    config.schema().getDefects().getFirst()));
        }
        if (step.kind() != BootstrapStep.Kind.INSPECT && step.incarnation() != incarnation) {
            throw new VelocityException(ErrorCode.NO_QUORUM, "node %s has restarted".formatted(config.nodeId()));
        }
        try {
            switch (step.kind()) {
                case INSPECT, READ_CLOCK, QUERY, PROMISE, ACCEPT, LOCK -> {}
                case PREPARE -> disk.prepareFounding();
                case COMMIT -> {
                    UUID clusterId = UUID.randomUUID();
                    adoptState(Incarnations.assignId(config.createInitialMetadata(), clusterId));
                    LOGGER.info("node {} has created the cluster as {}", config.nodeId(), clusterId);
                }
            }
        } catch (IOException failure) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM,
                    "node %s cannot write to its data_directory: %s".formatted(config.nodeId(), failure));
        }
    }
}
