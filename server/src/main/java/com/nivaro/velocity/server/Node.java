package com.nivaro.velocity.server;

import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.server.backup.BackupServer;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.server.config.ConfiguredSchema;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.http.HttpGateway;
import com.nivaro.velocity.server.metadata.ClusterView;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.metrics.MetricsRegistry;
import com.nivaro.velocity.server.metrics.NodeMetrics;
import com.nivaro.velocity.server.metrics.ShardMetrics;
import com.nivaro.velocity.server.network.Acceptor;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.network.StartGate;
import com.nivaro.velocity.server.network.exit.ExitWatchers;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.PeerAddresses;
import com.nivaro.velocity.server.network.peer.PeerMonitor;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.shard.MetadataThread;
import com.nivaro.velocity.server.shard.ShardRouter;
import com.nivaro.velocity.server.shard.ShardThread;
import com.nivaro.velocity.server.storage.BackgroundReconciliation;
import com.nivaro.velocity.server.storage.BackgroundScrub;
import com.nivaro.velocity.server.storage.CheckpointTransfers;
import com.nivaro.velocity.server.storage.DiskProbe;
import com.nivaro.velocity.server.storage.FilterLoader;
import com.nivaro.velocity.server.storage.GivenUpReplicas;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.server.storage.NodeRecovery;
import com.nivaro.velocity.server.storage.NodeRecovery.Checkpoints;
import com.nivaro.velocity.server.storage.StartDamage;
import com.nivaro.velocity.server.storage.StorageThreads;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.server.threads.PeriodicTask;
import com.nivaro.velocity.server.threads.ThreadPinner;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.file.AdaptiveRates;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import io.netty.util.NetUtil;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: its storage, shard threads and listeners. */
public final class Node implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CERTIFICATE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(5);

    /** After the handover, clients learn the new owners from this node before it closes their connections. */
    private static final Duration REDIRECT_PERIOD = Duration.ofMillis(50);

    private static final Duration FAST_TASK_INTERVAL = Duration.ofMillis(20);
    private static final Duration SLOW_TASK_INTERVAL = Duration.ofSeconds(1);
    private static final int PERIODIC_THREAD_COUNT = 3;

    /** Work that precedes the recovery of a node's data. Meanwhile its peers and clients learn that it is starting. */
    public interface StartHook {
        /**
         * Runs on the starting thread.
         *
         * @param schemaText that of the cluster's latest schema version
         * @param isClusterWaiting asks the peers whether a partition may lack a majority without this node
         */
        void runBeforeRecovery(
                NodeConfig config, String schemaText, @Nullable NodeTls tls, BooleanSupplier isClusterWaiting);
    }

    private final NodeConfig config;
    private final List<ShardThread> shards = new ArrayList<>();

    private final List<Supplier<CompletableFuture<Boolean>>> rebootPreparations = new ArrayList<>();

    /** Closed in reverse order of opening. */
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    private volatile @Nullable HttpGateway gateway;
    private volatile boolean isStopping;
    private LongSupplier digestMismatchCount = () -> 0;

    private Node(NodeConfig config) {
        this.config = config;
    }

    /**
     * Starts listening and recovers the node's data. The node serves once it has reached its peers.
     * Without data, it first blocks until a peer has the cluster map or {@code velocity cluster init} creates it.
     *
     * @throws ConfigException if the configuration is invalid or does not match the data directory
     * @throws IOException if a file or a port is unusable
     */
    public static Node start(Path configFile) throws IOException {
        return start(NodeConfig.load(configFile));
    }

    /** As {@link #start(Path)}, with settings that are already loaded. */
    public static Node start(NodeConfig config) throws IOException {
        return start(config, (_, _, _, _) -> {});
    }

    public static Node start(NodeConfig config, StartHook hook) throws IOException {
        Node node = new Node(config);
        try {
            node.openResources(hook);
        } catch (IOException | RuntimeException failure) {
            node.closeResources();
            throw failure;
        }
        return node;
    }

    /** Returns whether every replica on this node knows its owner and is current. */
    public boolean isServing() {
        return shards.stream().allMatch(ShardThread::isServing);
    }

    /** Returns how often a replica's state has differed from another's or from its log, also after {@link #close}. */
    long getDigestMismatchCount() {
        return digestMismatchCount.getAsLong();
    }

    /** Finishes HTTP requests and hands ownership over to other nodes, each for a bounded time, and stops. */
    @Override
    public synchronized void close() {
        if (!resources.isEmpty()) {
            isStopping = true;
            if (gateway != null) {
                gateway.drainRequests(Duration.ofMillis(config.shutdownDelayMillis()));
            }
            handOverPartitions();
            prepareReboot();
            closeResources();
            LOGGER.info("node {} has stopped", config.nodeId());
        }
    }

    /** Stops without a handover, which looks like a crash to the other nodes. */
    public synchronized void abort() {
        closeResources();
    }

    /** Makes every shard sleep for {@code duration}, which looks like a pause of the process. Returns at once. */
    public void pauseShards(Duration duration) {
        shards.forEach(shard -> shard.executeTask(() -> LockSupport.parkNanos(duration.toNanos())));
    }

    /** Makes every shard suspect {@code nodeId} until that replies again, as when its process has ended. */
    public void reportExit(int nodeId) {
        shards.forEach(shard -> shard.reportExit(nodeId));
    }

    private void openResources(StartHook hook) throws IOException {
        long startNanos = MonotonicClock.nanoTime();
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        List.of(
                        RaftReplica.class,
                        Shard.class,
                        PartitionState.class,
                        Token.class,
                        ShardThread.class,
                        NetworkContext.class)
                .forEach(ClassPreloader::loadPackage);
        ThreadPinner pinner = config.pinsThreads() ? new ThreadPinner(config.shardCount()) : null;
        NodeAddress self = config.layout().getNode(config.nodeId());
        NodeTls tls = config.tlsFiles() == null ? null : register(new NodeTls(config.tlsFiles(), self.host()));
        NodeIdentity identity = NodeIdentity.fromConfig(config);
        NodeRestore.requireNoPartialRestore(config.dataDirectory());
        StoredLevels.requireSupport(config);
        DataDirectory directory = register(DataDirectory.open(config.dataDirectory(), identity));
        byte[] fingerprint = identity.computeClusterFingerprint();
        String localServer = getLocalServer(self, tls);
        MetadataBootstrap bootstrap = new MetadataBootstrap(config, directory, fingerprint, tls, localServer);
        MetadataSnapshot snapshot = bootstrap.loadSnapshot();
        ClusterView view = new ClusterView(snapshot.state(), config);
        ConfiguredSchema.logDifferences(view.getSchema(), config);
        NodeSecurity security = register(new NodeSecurity(config.security(), config.nodeId()));
        NetworkContext context = new NetworkContext(
                config,
                view,
                new NodeHello(config, fingerprint, view),
                new PeerAddresses(view),
                security,
                new PeerMonitor(),
                tls);
        StartGate startGate = new StartGate(config.nodeId());
        Acceptor acceptor = register(new Acceptor(context, startGate));
        acceptor.startListening();
        hook.runBeforeRecovery(
                config,
                snapshot.state().schemas().getLast().text(),
                tls,
                () -> bootstrap.isClusterWaiting(view.getLayout()));

        CheckpointStorage storage = register(new CheckpointStorage(
                directory.getStateDirectory(), NodeRecovery.createStorageOptions(config, view.getLayout())));
        FilterLoader filters = register(new FilterLoader(config, storage));
        Checkpoints checkpoints = NodeRecovery.openStores(
                config, view.getSchema(), storage, view.getLayout().getPartitions(config.nodeId(), 0, 1));
        WriteAheadLog log = register(
                NodeRecovery.restoreStatesAndLog(config, directory.getLogDirectory(), storage, checkpoints, snapshot));

        AdaptiveRates rates = storage.getAdaptiveRates();
        ResourceMonitor monitor = new ResourceMonitor(config, directory.getStateDirectory(), log, rates);
        ScheduledExecutorService scheduler = startPeriodicTasks(monitor, context);
        repeatTask(scheduler, () -> storage.updateSpareFiles(monitor.getUnreservedDiskBytes()), FAST_TASK_INTERVAL);
        repeatTask(scheduler, () -> rates.endInterval(System.currentTimeMillis()), AdaptiveRates.INTERVAL);
        MetadataThread metadata = new MetadataThread(
                context, log, new MetadataFile(directory.getMetadataFile()), shards, monitor::getDiskReport);
        monitor.addCounterSource(metadata::addCounters);
        monitor.addCounterSource(register(new DiskProbe(directory.getProbeFile()))::addCounters);
        rebootPreparations.add(metadata::prepareReboot);
        monitor.addCounterSource(counters -> counters.put("is_unready", gateway != null && isServing() ? 0L : 1L));
        monitor.addCounterSource(counters -> counters.put(NodeConditions.IS_STOPPING, isStopping ? 1L : 0L));
        monitor.addCounterSource(
                counters -> context.peerMonitor().addLinkCounters(view.getLayout(), config.nodeId(), counters));
        MetricsRegistry registry = register(new MetricsRegistry());
        ShardMetrics shardMetrics = new ShardMetrics(registry, rates::recordRequest);
        digestMismatchCount = shardMetrics::getDigestMismatchCount;
        LongConsumer syncHistogram = registry.addHistogram(
                "velocity_fsync_duration_seconds", "Duration of the log's group commits.")::addSample;
        log.setSyncListener(
                syncHistogram.andThen(storage.getScheduler()::recordLogWrite).andThen(rates::recordLogWrite));
        for (int shardIndex = 0; shardIndex < config.shardCount(); shardIndex++) {
            shards.add(new ShardThread(shardIndex, context, log, monitor, shardMetrics, metadata));
        }
        shards.forEach(shard -> rebootPreparations.add(shard::prepareReboot));
        register(() -> shards.forEach(ShardThread::closeShard));
        StorageThreads threads =
                register(new StorageThreads(view.getLayout().getPartitionCount(), config.shardCount()));
        CheckpointTransfers transfers = new CheckpointTransfers(context, checkpoints.partitions(), threads);
        BackupServer backups = register(new BackupServer(
                () -> BackupSettings.fromMetadata(config.security().getSecretFingerprint(), view.getState())));
        register(() -> shards.forEach(ShardThread::stopThread));
        GivenUpReplicas givenUp = new GivenUpReplicas(directory.getGivenUpDirectory());
        repeatTask(scheduler, givenUp::updateSavedCount, SLOW_TASK_INTERVAL);
        monitor.addCounterSource(givenUp::addCounters);
        var deletedReplicaPurge =
                new DeletedReplicaPurge(directory.getUnpurgedLogFile(), log::beginPurge, MonotonicClock.nanoTime());
        monitor.addCounterSource(deletedReplicaPurge::addCounters);
        ReplicaManager replicas = register(new ReplicaManager(
                context,
                new ReplicaManager.Storage(
                        storage, checkpoints, log, threads, transfers, backups, givenUp, deletedReplicaPurge),
                shards));
        replicas.buildShards();
        register(metadata).startThread(snapshot, layout -> {
            scheduler.execute(context.addresses()::resolveAddresses);
            replicas.applyLayout(layout);
        });
        repeatTask(scheduler, replicas::requestUpdate, SLOW_TASK_INTERVAL);
        // A second time, so that it closes before the threads to which it passes connections.
        register(acceptor);
        startGate.open(new ShardRouter(
                view, context.peerMonitor(), shards, metadata, transfers::serveTransfer, backups::acceptDownload));
        shards.forEach(ShardThread::startThread);
        startPeerMonitor(context.peerMonitor());
        ExitWatchers exitWatchers = register(new ExitWatchers(context, this::reportExit));
        repeatTask(scheduler, exitWatchers::watchPeers, SLOW_TASK_INTERVAL);
        register(new MetadataDiscovery(context, metadata::offerState)).startPolling();
        monitor.addCounterSource(register(new BackgroundScrub(config, checkpoints.partitions(), rates))::addCounters);
        monitor.addCounterSource(
                register(new BackgroundReconciliation(context, checkpoints.partitions(), transfers))::addCounters);
        monitor.addCounterSource(new StartDamage(log, checkpoints.partitions().values())::addCounters);
        monitor.addCounterSource(transfers::addCounters);
        monitor.addCounterSource(storage::addCounters);
        monitor.addCounterSource(filters::addCounters);
        if (security.getNodeCredential() != null) {
            // Otherwise no client needs a hash , and only accepted data loss needs a router.
            context.routerRequest().complete(true);
        }
        createRouterOnRequest(
                context,
                VelocityClient.builder()
                        .servers(localServer)
                        .zone(self.zone())
                        .tls(tls)
                        .checkClock(false)
                        .credential(security.getNodeCredential())::build);
        NodeMetrics metrics = new NodeMetrics(context, monitor, shards, shardMetrics);
        metrics.registerCollectors(registry);
        monitor.addCounterSource(metrics::addCounters);
        repeatTask(scheduler, metrics::updateHistory, SLOW_TASK_INTERVAL);
        NodeReadiness readiness = new NodeReadiness(shards, () -> servesPartition(view.getLayout()));
        HttpGateway started = register(HttpGateway.start(
                config.httpAddress(),
                localServer,
                self.zone(),
                tls,
                security,
                context.callerClocks(),
                registry,
                readiness::isReady));
        gateway = started;
        repeatTask(scheduler, () -> readiness.checkContact(started::getStatusAsync), SLOW_TASK_INTERVAL);
        if (pinner != null) {
            // Not earlier: thread pools are sized by the CPU count, which is that of the calling thread's affinity.
            repeatTask(scheduler, pinner::pinThreads, SLOW_TASK_INTERVAL);
        }
        LOGGER.info(
                "node {} listens on {} with {} shards; start-up took {} ms",
                config.nodeId(),
                config.listenAddress(),
                shards.size(),
                TimeUnit.NANOSECONDS.toMillis(MonotonicClock.nanoTime() - startNanos));
    }

    /** A replica that is still moving here does not count. */
    private boolean servesPartition(ClusterLayout layout) {
        return IntStream.range(0, layout.getPartitionCount())
                .anyMatch(partition ->
                        layout.getReplicas(partition).stream().anyMatch(node -> node.id() == config.nodeId()));
    }

    private String getLocalServer(NodeAddress self, @Nullable NodeTls tls) {
        InetAddress host = config.listenAddress().getAddress();
        // The certificate is valid only for the advertised host.
        return tls != null
                ? NetUtil.toSocketAddressString(self.host(), self.port())
                : NetUtil.toSocketAddressString(new InetSocketAddress(
                        host.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : host,
                        config.listenAddress().getPort()));
    }

    private ScheduledExecutorService startPeriodicTasks(ResourceMonitor monitor, NetworkContext context) {
        ScheduledExecutorService scheduler = register(
                Executors.newScheduledThreadPool(PERIODIC_THREAD_COUNT, NodeThreads.createFactory("periodic")));

        repeatTask(scheduler, context.addresses()::resolveAddresses, SLOW_TASK_INTERVAL);
        if (context.tls() != null) {
            repeatTask(scheduler, context.tls()::reloadFiles, SLOW_TASK_INTERVAL);
        }
        repeatTask(scheduler, monitor::updateShortage, FAST_TASK_INTERVAL);
        repeatTask(scheduler, monitor::refillPageReserve, FAST_TASK_INTERVAL);
        repeatTask(scheduler, monitor::measureStateDirectory, SLOW_TASK_INTERVAL);
        return scheduler;
    }

    private static void repeatTask(ScheduledExecutorService scheduler, Runnable task, Duration interval) {
        PeriodicTask.scheduleTask(scheduler, task, Duration.ZERO, interval);
    }

    private void createRouterOnRequest(NetworkContext context, Supplier<VelocityClient> clientFactory) {
        CompletableFuture<VelocityClient> client = context.routerRequest().thenApply(_ -> clientFactory.get());
        client.thenApply(RequestRouter::new).thenAccept(context.router()::complete);
        AutoCloseable clientCloser = () -> {
            if (!context.routerRequest().cancel(false)) {
                client.join().close();
            }
        };
        register(clientCloser);
    }

    /** It has its own thread, because the other periodic tasks can block. */
    private void startPeerMonitor(PeerMonitor monitor) {
        ScheduledExecutorService scheduler =
                register(Executors.newSingleThreadScheduledExecutor(NodeThreads.createFactory("peer-monitor")));
        Runnable check = () -> monitor.checkPeers(nodeId -> shards.forEach(shard -> shard.suspectNode(nodeId)));
        repeatTask(scheduler, check, PeerMonitor.CHECK_INTERVAL);
    }

    private void handOverPartitions() {
        long deadlineNanos = MonotonicClock.nanoTime() + HANDOVER_TIMEOUT.toNanos();
        while (requestHandover(deadlineNanos)) {
            if (MonotonicClock.nanoTime() >= deadlineNanos) {
                LOGGER.warn("node {} stops while it still owns partitions or awaits forwarded writes", config.nodeId());
                return;
            }
            LockSupport.parkNanos(HANDOVER_POLL_INTERVAL.toNanos());
        }
        LockSupport.parkNanos(REDIRECT_PERIOD.toNanos());
    }

    /** Returns whether writes still depend on a shard, or it has not answered by the deadline. */
    private boolean requestHandover(long deadlineNanos) {
        List<CompletableFuture<Boolean>> answers =
                shards.stream().map(ShardThread::handOverPartitions).toList();
        return answers.stream()
                .anyMatch(answer -> answer.completeOnTimeout(
                                true, deadlineNanos - MonotonicClock.nanoTime(), TimeUnit.NANOSECONDS)
                        .join());
    }

    /** While another zone is down, obtains the certificates with which the replicas resume after a reboot. */
    private void prepareReboot() {
        long deadlineNanos = MonotonicClock.nanoTime() + CERTIFICATE_TIMEOUT.toNanos();
        while (!rebootPreparations.stream().map(Supplier::get).toList().stream()
                .allMatch(answer -> answer.completeOnTimeout(
                                false, deadlineNanos - MonotonicClock.nanoTime(), TimeUnit.NANOSECONDS)
                        .join())) {
            if (MonotonicClock.nanoTime() >= deadlineNanos) {
                LOGGER.warn("node {} has no certificate: after a reboot it needs both other zones", config.nodeId());
                return;
            }
            LockSupport.parkNanos(HANDOVER_POLL_INTERVAL.toNanos());
        }
    }

    private <T extends AutoCloseable> T register(T resource) {
        resources.push(resource);
        return resource;
    }

    private void closeResources() {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception failure) {
                LOGGER.warn("node {} cannot close a resource", config.nodeId(), failure);
            }
        }
    }
}
