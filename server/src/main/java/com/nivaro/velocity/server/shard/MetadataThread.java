package com.nivaro.velocity.server.shard;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;

import com.nivaro.velocity.client.admin.MoveProblems;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.server.metadata.DiskReport;
import com.nivaro.velocity.server.metadata.MemoryReport;
import com.nivaro.velocity.server.metadata.MetadataHost;
import com.nivaro.velocity.server.metadata.MetadataService;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.metadata.SchemaCommands;
import com.nivaro.velocity.server.network.FrameHandler;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.network.Sockets;
import com.nivaro.velocity.server.network.link.PeerLinks;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.server.threads.FatalErrors;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.storage.wal.ShardLog;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import com.nivaro.velocity.transport.PacedEventLoop;
import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the node's {@link MetadataService} on its own event loop and links, so that it never delays a shard. The
 * {@link MetadataHost} methods are for that loop; the others are thread-safe.
 */
public final class MetadataThread implements MetadataHost, AutoCloseable {
    /** The shard index in the HELLO of this thread's links. */
    static final int SHARD_INDEX = METADATA_PARTITION;

    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataThread.class);
    private static final int MAX_WRITES_PER_SECOND = 10_000;
    private static final long STORE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_FRAME_BYTES = 8 << 20;

    private final NetworkContext context;
    private final WriteAheadLog wal;
    private final MetadataFile file;
    private final List<ShardThread> shards;
    private final Supplier<DiskReport> diskReports;
    private final PacedEventLoop loop;
    private final ShardLog log;
    private final PeerLinks links;
    private final ExecutorService fileWriter = NodeThreads.createPool(NodeThreads.createFactory("metadata-file"), 1, 1);
    private final ExecutorService planner =
            NodeThreads.createPool(NodeThreads.createLowPriorityFactory("planner"), 1, 1);
    private final Map<Integer, Channel> incomingChannels = new HashMap<>();
    private final CurrentStateReads reads = new CurrentStateReads();
    private @Nullable RecoveredLog recoveredLog;
    private @Nullable MetadataService service;
    private Consumer<ClusterLayout> layoutListener = layout -> {};
    private volatile List<ShardStatus.Replica> replicaStatuses = List.of();
    private volatile Map<String, Long> serviceCounters = Map.of();

    public MetadataThread(
            NetworkContext context,
            WriteAheadLog wal,
            MetadataFile file,
            List<ShardThread> shards,
            Supplier<DiskReport> diskReports) {
        this.context = context;
        this.wal = wal;
        this.file = file;
        this.shards = shards;
        this.diskReports = diskReports;
        loop = new PacedEventLoop(
                new DefaultThreadFactory("metadata"),
                MAX_WRITES_PER_SECOND,
                MonotonicClock::nanoTime,
                () -> FatalErrors.computeOrHalt(this::runIteration));
        log = wal.openShard(this::executeTask, () -> executeTask(() -> {}));
        links = new PeerLinks(SHARD_INDEX, context, loop, this::reportDisconnection);
        context.security().setMembershipUnconfirmed(!links.reachesReplica());
        if (context.getLayout().hasReplica(METADATA_PARTITION, context.config().nodeId())) {
            recoveredLog = wal.takeRecoveredLog(METADATA_PARTITION);
        }
    }

    /** Call it before any other thread uses this one. {@code listener} gets each new map, and must not block. */
    public void startThread(MetadataSnapshot snapshot, Consumer<ClusterLayout> listener) {
        executeTask(() -> {
            layoutListener = listener;
            reads.setPublishedIndex(snapshot.point().index());
            service = new MetadataService(
                    context.config().nodeId(),
                    context.config().shardCount(),
                    snapshot,
                    this,
                    new SecureRandom().nextLong(),
                    MonotonicClock.nanoTime());
        });
    }

    /** Returns the status of this node's replica of the metadata group, if it has one. */
    List<ShardStatus.Replica> getReplicaStatuses() {
        return replicaStatuses;
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put(MoveProblems.BLOCKED_COUNT, 0L);
        counters.putAll(serviceCounters);
    }

    /** Adopts a committed {@code state} that did not arrive on a link, if it is newer. */
    public void offerState(MetadataState state) {
        runWithService(running -> {
            try {
                running.adoptState(state);
            } catch (MalformedDataException refusal) {
                LOGGER.warn("cannot adopt metadata version={}: {}", state.version(), refusal.getMessage());
            }
        });
    }

    /** Hands leadership over, and stops seeking it. */
    void beginShutdown() {
        runWithRaft(RaftReplica::setShuttingDown);
    }

    /** Returns a future of the result of {@link RaftReplica#prepareReboot}, which is true without a replica. */
    public CompletableFuture<Boolean> prepareReboot() {
        return CompletableFuture.supplyAsync(
                () -> {
                    RaftReplica raft = getService().getRaft();
                    return raft == null || raft.prepareReboot();
                },
                this::executeTask);
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        fileWriter.close();
        planner.close();
    }

    @Override
    public ByteWriter getPeerBuffer(int nodeId) {
        return links.getBuffer(nodeId);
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
    public void storeSnapshot(MetadataSnapshot snapshot, Runnable callback) {
        fileWriter.execute(() -> {
            while (!loop.isShuttingDown()) {
                try {
                    file.writeSnapshot(snapshot);
                    executeTask(() -> {
                        callback.run();
                        reads.setPublishedIndex(snapshot.point().index());
                    });
                    return;
                } catch (IOException failure) {
                    // The disk may be full. Each attempt writes a new file, so a failed fsync leaves nothing in doubt.
                    LOGGER.warn("cannot store the cluster's metadata; retrying: {}", failure.toString());
                    LockSupport.parkNanos(STORE_RETRY_NANOS);
                }
            }
        });
    }

    @Override
    public void runInBackground(Runnable task, Runnable callback) {
        planner.execute(() -> {
            task.run();
            executeTask(callback);
        });
    }

    @Override
    public void applyState(MetadataState state) {
        long oldVersion = context.getLayout().getVersion();
        long oldSchemaRevision = context.view().getSchema().getRevision();
        if (!state.featureLevels().equals(context.view().getState().featureLevels())) {
            LOGGER.info("node {} has {}", context.config().nodeId(), state.featureLevels());
        }
        context.view().setState(state);
        Schema schema = context.view().getSchema();
        if (schema.getRevision() > oldSchemaRevision) {
            LOGGER.info(
                    "node {} has schema version {}{}",
                    context.config().nodeId(),
                    schema.getVersion(),
                    schema.isPending() ? ", which is pending" : "");
        }
        shards.forEach(shard -> shard.updateMetadata(state, schema));
        ClusterLayout layout = context.getLayout();
        if (layout.getVersion() > oldVersion) {
            links.updateNodes(layout);
            layoutListener.accept(layout);
        }
    }

    @Override
    public OpenedLog openLog() {
        RecoveredLog recovered = recoveredLog != null ? recoveredLog : wal.createPartition(METADATA_PARTITION);
        recoveredLog = null;
        return new OpenedLog(log.openPartition(METADATA_PARTITION), recovered);
    }

    @Override
    public void deleteLog(Runnable callback) {
        log.deletePartition(METADATA_PARTITION, callback);
    }

    @Override
    public List<ReplicaReport> getReplicaReports() {
        return shards.stream()
                .flatMap(shard -> shard.getReplicaReports().stream())
                .toList();
    }

    @Override
    public @Nullable SchemaSource findNewerSchema() {
        long revision = context.view().getSchema().getRevision();
        return shards.stream()
                .map(ShardThread::getNewestSchema)
                .filter(schema -> schema.getRevision() > revision)
                .max(Comparator.comparingLong(Schema::getRevision))
                .map(schema -> schema.getSource().withoutText())
                .orElse(null);
    }

    @Override
    public FeatureRange getSupportedLevels() {
        return context.config().environment().supportedLevels();
    }

    @Override
    public MemoryReport getMemoryReport() {
        return new MemoryReport(
                NativeMemory.getAllocatedBytes(), context.config().memoryBudgetBytes());
    }

    @Override
    public DiskReport getDiskReport() {
        return diskReports.get();
    }

    @Override
    public long getWallClockMillis() {
        return context.config().environment().wallClock().millis();
    }

    @Override
    public List<NodeAddress> getConfiguredNodes() {
        return context.config().layout().getNodes();
    }

    @Override
    public SchemaCommands getSchemaCommands() {
        return new SchemaCommands(
                context.view().getSchema(), context.config().security().secret() != null);
    }

    /** Runs {@code task} on this thread, unless it has stopped. If it throws, the process halts. */
    void runWithService(Consumer<MetadataService> task) {
        executeTask(() -> task.accept(getService()));
    }

    /** As {@link #runWithService}, if this node has a replica of the metadata group. */
    void runWithRaft(Consumer<RaftReplica> task) {
        runWithService(running -> {
            RaftReplica raft = running.getRaft();
            if (raft != null) {
                task.accept(raft);
            }
        });
    }

    /** Calls {@code callback} with null once the shards have been given the group's current state, or with a refusal. */
    void confirmState(long deadlineNanos, Consumer<@Nullable Throwable> callback) {
        runWithService(running ->
                reads.addRead(running.getRaft(), deadlineNanos).whenComplete((_, failure) -> callback.accept(failure)));
    }

    void adoptPeer(Channel channel, FrameBuffer frames, int nodeId) {
        FrameHandler.adoptChannel(loop, channel, () -> {
            Channel previous = incomingChannels.put(nodeId, channel);
            if (previous != null) {
                previous.close();
            }
            channel.closeFuture().addListener(closed -> incomingChannels.remove(nodeId, channel));
            Sockets.sendBuffer(channel, NodeHello.createAcceptance());
            return new FrameHandler(channel, frames, MAX_FRAME_BYTES) {
                @Override
                protected void onInput() {
                    context.peerMonitor().getDetector(nodeId).recordBytes();
                }

                @Override
                public void receiveFrame(ByteReader frame) {
                    getService().receiveFrame(nodeId, frame, MonotonicClock.nanoTime());
                }
            };
        });
    }

    private long runIteration() {
        if (service == null || loop.isShuttingDown()) {
            return Long.MAX_VALUE;
        }
        long nowNanos = MonotonicClock.nanoTime();
        RaftReplica raft = service.getRaft();
        if (raft != null) {
            raft.onDurable(log.getDurableSequence());
        }
        long deadlineNanos = service.poll(nowNanos);
        deadlineNanos = Math.min(deadlineNanos, reads.completeReads(nowNanos));
        log.submitBatch();
        context.security().setMembershipUnconfirmed(!links.reachesReplica());
        serviceCounters = service.getCounters();
        replicaStatuses = raft == null ? List.of() : List.of(describeReplica(raft, nowNanos));
        return Math.min(deadlineNanos, links.flushLinks(nowNanos));
    }

    private static ShardStatus.Replica describeReplica(RaftReplica raft, long nowNanos) {
        long freshNanos = raft.getFreshInstantNanos();
        return new ShardStatus.Replica(
                METADATA_PARTITION,
                raft.getRoleName(),
                raft.getEpoch(),
                raft.getOwnerNodeId(),
                raft.getAppliedIndex(),
                freshNanos == RaftReplica.NEVER ? -1 : TimeUnit.NANOSECONDS.toMillis(nowNanos - freshNanos),
                raft.getProblem());
    }

    private void reportDisconnection(int nodeId) {
        runWithRaft(raft -> raft.onPeerDisconnected(nodeId, MonotonicClock.nanoTime()));
    }

    private void executeTask(Runnable task) {
        try {
            loop.execute(() -> FatalErrors.runOrHalt(task));
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("the metadata thread has stopped", exception);
        }
    }

    private MetadataService getService() {
        return Objects.requireNonNull(service, "the metadata thread has not been started");
    }
}
