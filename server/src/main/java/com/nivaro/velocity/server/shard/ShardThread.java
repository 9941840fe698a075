package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.engine.ShardGauges;
import com.nivaro.velocity.engine.host.BackgroundWork;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.RecoveredPartition;
import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.engine.host.ShardObserver;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.DecisionIdRules;
import com.nivaro.velocity.server.network.FrameHandler;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.network.Sockets;
import com.nivaro.velocity.server.network.link.PeerBatcher;
import com.nivaro.velocity.server.network.link.PeerConnection;
import com.nivaro.velocity.server.network.link.PeerLinks;
import com.nivaro.velocity.server.network.link.ShardMailbox;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.security.Caller;
import com.nivaro.velocity.server.storage.LogMemory;
import com.nivaro.velocity.server.threads.FatalErrors;
import com.nivaro.velocity.storage.wal.ShardLog;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import com.nivaro.velocity.transport.PacedEventLoop;
import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Shard} on its own event loop. An iteration reads every ready socket and completion, polls the shard
 * once, submits its log writes, and writes once to each socket that has output.
 *
 * <p>The {@link ShardHost} methods are for the shard's own thread; the other public methods are thread-safe.
 */
public final class ShardThread implements ShardHost {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardThread.class);
    private static final long HOUSEKEEPING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SERVING_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long CHECKPOINT_REQUEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_WRITES_PER_SECOND = 10_000;

    /** An election is a chain of about eight messages and syncs, each of which waits for a tick. */
    private static final long ELECTION_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private record PeerShard(int nodeId, int shardIndex) {}

    private final int shardIndex;
    private final NetworkContext context;
    private final NodeResources resources;
    private final ShardObserver observer;
    private final PacedEventLoop loop;
    private final StallMeter stallMeter = new StallMeter();
    private final SettlingMeter settlingMeter = new SettlingMeter(MonotonicClock.nanoTime());
    private final LoadShedder shedder = new LoadShedder(MonotonicClock.nanoTime());
    private final ShardLog log;
    private final LoadMeter loadMeter = new LoadMeter(MonotonicClock.nanoTime());
    private final ShardMailbox mailbox;
    private final ClientConnections clients;
    private final Map<PeerShard, Channel> incomingPeerChannels = new HashMap<>();
    private final PeerLinks links;
    private final PeerBatcher batcher;
    private final MetadataThread metadata;
    private final MetadataRequests metadataRequests;
    private final SchemaConfirmations schemaConfirmations;
    private final ByteWriter[] shardBuffers;
    private List<ShardThread> allShards = List.of();
    private @Nullable Shard shard;
    private long reportedSequence;
    private long nextHousekeepingNanos = MonotonicClock.nanoTime();
    private long nextCheckpointRequestNanos = nextHousekeepingNanos;
    private long iterationCount;
    private long previousCpuNanos;
    private boolean isNodeCatchingUp;
    private volatile long currentUntilNanos = MonotonicClock.nanoTime();
    private volatile boolean isShardCatchingUp;
    private volatile List<ReplicaReport> replicaReports = List.of();
    private volatile long servingUntilNanos = nextHousekeepingNanos;

    public ShardThread(
            int shardIndex,
            NetworkContext context,
            WriteAheadLog wal,
            NodeResources resources,
            ShardObserver observer,
            MetadataThread metadata) {
        this.shardIndex = shardIndex;
        this.context = context;
        this.resources = resources;
        this.observer = observer;
        NodeConfig config = context.config();
        LongSupplier iteration = this::runIteration;
        loop = new PacedEventLoop(
                new DefaultThreadFactory("shard-" + shardIndex),
                MAX_WRITES_PER_SECOND,
                MonotonicClock::nanoTime,
                () -> FatalErrors.computeOrHalt(iteration));
        // The empty task only wakes the loop, which reads the durable sequence in every iteration.
        log = wal.openShard(this::executeTask, () -> offerTask(() -> {}));
        mailbox = new ShardMailbox(this::executeTask, frame -> getShard().receivePeerFrame(frame));
        clients = new ClientConnections(context);
        links = new PeerLinks(shardIndex, context, loop, this::reportDisconnection);
        batcher =
                new PeerBatcher(config.nodeId(), shardIndex, config.shardCount(), this::executeTask, links::getBuffer);
        this.metadata = metadata;
        metadataRequests = new MetadataRequests(context.view(), metadata, this::executeTask);
        schemaConfirmations = new SchemaConfirmations(context, this::executeTask);
        shardBuffers =
                Stream.generate(ByteWriter::new).limit(config.shardCount()).toArray(ByteWriter[]::new);
    }

    public ShardLog getLog() {
        return log;
    }

    /** Builds the shard on the calling thread. Every shard of the node must be built before any is started. */
    public void buildShard(List<RecoveredPartition> partitions, List<ShardThread> shards) {
        NodeConfig config = context.config();
        allShards = shards;
        ShardConfig shardConfig = new ShardConfig(
                context.getLayout(),
                config.nodeId(),
                shardIndex,
                config.shardCount(),
                new SecureRandom().nextLong(),
                LogMemory.createRaftOptions(
                        config.environment().heapBytes(), context.getLayout().getPartitionCount()),
                LogMemory.createEngineOptions(
                                config.environment().heapBytes(),
                                context.getLayout().getPartitionCount())
                        .withFailureTimeoutNanos(TimeUnit.MILLISECONDS.toNanos(config.failureTimeoutMillis())));
        shard = new Shard(shardConfig, this, partitions);
        shard.updateSchema(context.view().getSchema());
        shard.recordReachedEpoch(context.view().getState().serviceHistory().getReachedEpoch());
    }

    public void startThread() {
        offerTask(() -> {});
    }

    /** Runs {@code task} on the shard's thread, unless that has stopped. If it throws, the process halts. */
    public void executeTask(Runnable task) {
        offerTask(() -> FatalErrors.runOrHalt(task));
    }

    /** Passes a durable map to the shard, its links and its clients. */
    public void updateLayout(ClusterLayout layout) {
        executeTask(() -> {
            links.updateNodes(layout);
            closeRemovedPeers();
            getShard().updateLayout(layout);
            clients.announceLayout(layout);
        });
    }

    /** Passes on a durable {@code state}, whose latest revision is {@code schema}. */
    void updateMetadata(MetadataState state, Schema schema) {
        executeTask(() -> {
            getShard().recordReachedEpoch(state.serviceHistory().getReachedEpoch());
            getShard().updateSchema(schema);
            clients.announceLossCount(state.getLossCount());
            clients.announceFeatureLevel(state.featureLevels().activeLevel());
            clients.announceDecisionIdRules(DecisionIdRules.hasOldRules(state));
        });
    }

    Schema getNewestSchema() {
        return clients.getSchema();
    }

    /** Starts the replica that {@code opener} returns on the shard's thread. */
    public void addReplica(Supplier<RecoveredPartition> opener) {
        executeTask(() -> getShard().addReplica(opener.get()));
    }

    /** Stops a replica and discards its log. {@code callback} runs once its files are unused. */
    public void removeReplica(int partition, Runnable callback) {
        executeTask(() -> getShard().removeReplica(partition, () -> log.deletePartition(partition, callback)));
    }

    public boolean isServing() {
        return servingUntilNanos - MonotonicClock.nanoTime() > 0;
    }

    public boolean hasCurrentReplica() {
        return currentUntilNanos - MonotonicClock.nanoTime() > 0;
    }

    public boolean isCatchingUp() {
        return isShardCatchingUp;
    }

    /** Until the shards exchange heartbeats, starts a PreVote for the partitions that the silent {@code nodeId} owns. */
    public void suspectNode(int nodeId) {
        if (!getFeatureGate().isActive(Feature.SHARD_HEARTBEATS)) {
            executeTask(() -> getShard().onPeerDisconnected(nodeId));
        }
    }

    public void reportExit(int nodeId) {
        executeTask(() -> getShard().onPeerExited(nodeId));
    }

    /** Hands ownership over, and returns a future of whether writes still depend on the shard. May be repeated. */
    public CompletableFuture<Boolean> handOverPartitions() {
        return CompletableFuture.supplyAsync(
                () -> {
                    metadata.beginShutdown();
                    getShard().beginShutdown();
                    return getShard().ownsPartitions() || getShard().hasForwardedWrites();
                },
                this::executeTask);
    }

    /** Returns a future of the result of {@link Shard#prepareReboot}. */
    public CompletableFuture<Boolean> prepareReboot() {
        return CompletableFuture.supplyAsync(() -> getShard().prepareReboot(), this::executeTask);
    }

    /** The future never completes if the thread has stopped. */
    public CompletableFuture<ShardGauges> getGaugesAsync() {
        return CompletableFuture.supplyAsync(() -> getShard().getGauges(), this::executeTask);
    }

    /** Closes the shard's connections and waits for its thread to end. */
    public void stopThread() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** Frees the partitions' memory, once the thread and every checkpoint have stopped. */
    public void closeShard() {
        if (shard != null) {
            shard.close();
        }
    }

    @Override
    public long getMonotonicNanos() {
        return MonotonicClock.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return context.config().environment().wallClock().millis();
    }

    @Override
    public void onClusterTime(long timeMillis, long nowNanos) {
        context.callerClocks().updateClusterTime(timeMillis, nowNanos);
    }

    @Override
    public ByteWriter getPeerBuffer(int nodeId) {
        return links.getBuffer(nodeId);
    }

    @Override
    public void flushReplication() {
        log.submitBatch();
        links.flushReplicationLinks(MonotonicClock.nanoTime());
    }

    @Override
    public ByteWriter getShardBuffer(int targetIndex) {
        return shardBuffers[targetIndex];
    }

    @Override
    public boolean isWritable(int nodeId) {
        return links.isWritable(nodeId);
    }

    @Override
    public boolean hasRecentInput(int nodeId) {
        return context.peerMonitor().getDetector(nodeId).hasRecentBytes();
    }

    @Override
    public void requireNoUnlistedPeer() {
        context.hello().getUnlistedPeers().requireNone();
    }

    @Override
    public boolean isReachable(int nodeId) {
        return context.peerMonitor().isReachable(nodeId);
    }

    @Override
    public boolean isNodeCatchingUp() {
        return isNodeCatchingUp;
    }

    @Override
    public boolean isSettling() {
        return settlingMeter.isSettling();
    }

    @Override
    public boolean shouldShedRequest(long delayNanos, long timeoutNanos, long nowNanos) {
        return shedder.shouldRefuse(delayNanos, timeoutNanos, nowNanos);
    }

    @Override
    public int getStallPercent() {
        return stallMeter.getStallPercent();
    }

    @Override
    public boolean isNearMemoryBudget() {
        return resources.isNearMemoryBudget();
    }

    @Override
    public @Nullable String getResourceShortage() {
        return resources.getShortage();
    }

    @Override
    public boolean hasReserveForDecisions() {
        return resources.hasReserveForDecisions();
    }

    @Override
    public boolean isReserveExhausted() {
        return resources.isReserveExhausted();
    }

    @Override
    public void onSchemaChanged(Schema schema) {
        clients.announceSchema(schema);
    }

    @Override
    public void confirmSchema(Runnable callback) {
        schemaConfirmations.addCallback(() -> {
            getShard().updateSchema(context.view().getSchema());
            callback.run();
        });
    }

    @Override
    public void onOwnerChanged(PartitionOwner owner) {
        if (owner.nodeId() == context.config().nodeId()) {
            executeTask(() -> LOGGER.info(
                    "node {} owns partition {} in epoch {}", owner.nodeId(), owner.partition(), owner.epoch()));
            observer.addWonElection();
        }
        clients.announceOwner(owner);
    }

    @Override
    public void onSuspectsChanged(List<Integer> nodeIds) {
        clients.announceSuspects(nodeIds);
    }

    @Override
    public void onPeerSuspected(int nodeId, long timeoutNanos) {
        // The first messages of the election leave before the record is formatted and written.
        executeTask(() -> LOGGER.info(
                "node {} suspects node {} on shard {}, after {} ms without a reply",
                context.config().nodeId(),
                nodeId,
                shardIndex,
                TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
    }

    @Override
    public long getLostSinceMillis() {
        return context.view().getState().serviceHistory().restoreOrigin().lostSinceMillis();
    }

    @Override
    public Duration getDigestInterval() {
        return context.config().environment().digestInterval();
    }

    @Override
    public FeatureGate getFeatureGate() {
        return context.view();
    }

    @Override
    public double acquireRate(BackgroundWork work, boolean isLimiting) {
        return resources.acquireRate(work, isLimiting);
    }

    @Override
    public ShardObserver getObserver() {
        return observer;
    }

    @Override
    public void addCounters(Map<String, Long> counters) {
        counters.put("client_connection_count", (long) clients.getConnectionCount());
        counters.put("client_buffer_bytes", clients.getBufferBytes());
        counters.put("loop_iteration_count", iterationCount);
        if (shardIndex == 0) {
            resources.addCounters(counters);
            Schema schema = context.view().getSchema();
            counters.put("pending_schema_version", schema.isPending() ? schema.getVersion() : 0);
            counters.put("planned_move_count", (long)
                    context.view().getState().plan().size());
        }
    }

    @Override
    public void receiveMetadataRequest(
            ClientSession session, FrameType type, long requestId, long deadlineNanos, ByteReader body) {
        metadataRequests.receiveRequest(session, type, requestId, deadlineNanos, body);
    }

    @Override
    public List<ShardStatus.Replica> getMetadataReplicas() {
        return shardIndex == 0 ? metadata.getReplicaStatuses() : List.of();
    }

    List<ReplicaReport> getReplicaReports() {
        return replicaReports;
    }

    void adoptClient(Channel channel, FrameBuffer frames, Caller caller) {
        FrameHandler.adoptChannel(loop, channel, () -> clients.addConnection(channel, frames, getShard(), caller));
    }

    void adoptPeer(Channel channel, FrameBuffer frames, int nodeId, int peerShardIndex) {
        FrameHandler.adoptChannel(loop, channel, () -> {
            // The peer has abandoned its previous connection, which a cut link may have hidden from this side.
            PeerShard peer = new PeerShard(nodeId, peerShardIndex);
            Channel previous = incomingPeerChannels.put(peer, channel);
            if (previous != null) {
                previous.close();
            }
            channel.closeFuture().addListener(closed -> incomingPeerChannels.remove(peer, channel));
            Sockets.sendBuffer(channel, NodeHello.createAcceptance());
            return new PeerConnection(
                    channel, frames, getShard(), context.peerMonitor().getDetector(nodeId));
        });
    }

    /** A removed node can miss the last map. It then learns of its removal from the refusal of its next handshake. */
    private void closeRemovedPeers() {
        List<Integer> removedNodeIds = context.view().getState().removedNodeIds();
        incomingPeerChannels.entrySet().stream()
                .filter(entry -> removedNodeIds.contains(entry.getKey().nodeId()))
                .map(Map.Entry::getValue)
                .toList()
                .forEach(Channel::close);
    }

    private long runIteration() {
        if (shard == null || loop.isShuttingDown()) {
            return Long.MAX_VALUE;
        }
        iterationCount++;
        long durableSequence = log.getDurableSequence();
        if (durableSequence != reportedSequence) {
            reportedSequence = durableSequence;
            shard.onLogDurable(durableSequence);
        }
        long nowNanos = MonotonicClock.nanoTime();
        if (nowNanos >= nextHousekeepingNanos) {
            runHousekeeping(shard, nowNanos);
        }
        long deadlineNanos = shard.poll();
        if (loadMeter.isBusy() && !shard.hasDueWork()) {
            loop.requestTick(shard.isChangingOwner(nowNanos) ? ELECTION_TICK_NANOS : loadMeter.getTickNanos());
        }
        log.submitBatch();
        deadlineNanos = Math.min(deadlineNanos, links.flushLinks(nowNanos, batcher));
        deadlineNanos =
                Math.min(deadlineNanos, batcher.finishIteration(index -> allShards.get(index).batcher, nowNanos));
        loop.writeDeferrable(clients::flushResponses);
        for (int index = 0; index < shardBuffers.length; index++) {
            if (!shardBuffers[index].isEmpty()) {
                allShards.get(index).mailbox.sendFrames(shardBuffers[index]);
            }
        }
        long endNanos = MonotonicClock.nanoTime();
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        settlingMeter.recordIteration(endNanos, cpuNanos - previousCpuNanos);
        shedder.recordIteration(
                endNanos,
                cpuNanos - previousCpuNanos,
                clients.getInputScheduler().hasContinuations());
        previousCpuNanos = cpuNanos;
        return stallMeter.recordIteration(endNanos, cpuNanos, deadlineNanos);
    }

    /** Needs no deadline of its own, because the shard wakes at least this often to exchange clock samples. */
    private void runHousekeeping(Shard runningShard, long nowNanos) {
        nextHousekeepingNanos = nowNanos + HOUSEKEEPING_INTERVAL_NANOS;
        servingUntilNanos = runningShard.isServing() ? nowNanos + SERVING_VALIDITY_NANOS : nowNanos;
        currentUntilNanos = runningShard.hasCurrentReplica() ? nowNanos + SERVING_VALIDITY_NANOS : nowNanos;
        replicaReports = runningShard.getReplicaReports();
        loadMeter.recordTotals(
                runningShard.getRequestCount(),
                replicaReports.stream().mapToLong(ReplicaReport::appliedBytes).sum(),
                previousCpuNanos,
                nowNanos);
        isShardCatchingUp = runningShard.isCatchingUp();
        isNodeCatchingUp = allShards.stream().anyMatch(ShardThread::isCatchingUp);
        if (runningShard.hasLaggingReplica()) {
            settlingMeter.recordCatchUp(nowNanos);
        }
        clients.maintainConnections(nowNanos);
        incomingPeerChannels.values().forEach(Sockets::delayAcknowledgements);
        if (nowNanos >= nextCheckpointRequestNanos && log.getPinnedBytes() > resources.getPinnedLogLimitBytes()) {
            nextCheckpointRequestNanos = nowNanos + CHECKPOINT_REQUEST_INTERVAL_NANOS;
            runningShard.requestCheckpoints();
        }
    }

    private void reportDisconnection(int nodeId) {
        if (!loop.isShuttingDown()) {
            if (shardIndex == 0) {
                LOGGER.info(
                        "node {} lost its connection to node {}",
                        context.config().nodeId(),
                        nodeId);
            }
            getShard().onPeerDisconnected(nodeId);
        }
    }

    private void offerTask(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("shard {} has stopped", shardIndex, exception);
        }
    }

    private Shard getShard() {
        return Objects.requireNonNull(shard, "the shard has not been built");
    }
}
