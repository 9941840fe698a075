package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.connection.Connection;
import com.nivaro.velocity.client.internal.connection.ConnectionListener;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Discovers the cluster, then keeps a connection to each shard of each node. Confined to the I/O thread, except where noted. */
public final class ConnectionPool implements ConnectionListener {
    private static final int MAX_SEEDS_PER_NAME = 16;
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);

    private final Dispatcher dispatcher;
    private final EventLoop eventLoop;
    private final ClientOptions options;

    /** The seed connections are under {@link NodeAddress#NO_NODE} until one of them is welcomed. */
    private final Map<Integer, List<Connection>> connectionsByNode = new ConcurrentHashMap<>();

    private final Queue<Connection> unflushedConnections = new ArrayDeque<>();
    private PartitionRoute[] routes = {};
    /** Assumed for a node until it answers. */
    private int defaultShardCount;

    private boolean closed;
    private Runnable flushListener = () -> {};
    private @Nullable Future<?> healthChecks;
    private volatile @Nullable ClusterMetadata metadata;
    private @Nullable VelocityException clientRefusal;

    ConnectionPool(Dispatcher dispatcher, EventLoop eventLoop, ClientOptions options) {
        this.dispatcher = dispatcher;
        this.eventLoop = eventLoop;
        this.options = options;
    }

    /** {@code listener} runs whenever the pool comes to need a {@link #flush}. */
    public void start(Runnable listener) {
        flushListener = listener;
        openSeeds();
        healthChecks = eventLoop.scheduleWithFixedDelay(
                this::checkHealth,
                Connection.HEALTH_CHECK_INTERVAL_MILLIS,
                Connection.HEALTH_CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Returns null until a node has answered. Thread-safe. */
    public @Nullable ClusterMetadata getMetadata() {
        return metadata;
    }

    /** Returns an immutable list, by shard index. Thread-safe. */
    public List<Connection> getConnections(int nodeId) {
        return connectionsByNode.getOrDefault(nodeId, List.of());
    }

    /** Returns why every request fails at once, or null if some node may accept this client. */
    @Nullable
    VelocityException getClientRefusal() {
        return clientRefusal;
    }

    /** One refusal is not final while another connection works, because nodes adopt a new credential one by one. */
    @Override
    public void onCredentialRefused(VelocityException refusal) {
        refuseRequestsUnlessConnected(refusal);
    }

    private void refuseRequestsUnlessConnected(VelocityException refusal) {
        if (connectionsByNode.values().stream().flatMap(List::stream).noneMatch(Connection::isReady)) {
            clientRefusal = refusal;
            dispatcher.dispatchWaitingRequests();
        }
    }

    PartitionRoute getRoute(int partition) {
        return routes[partition == ClusterLayout.METADATA_PARTITION ? routes.length - 1 : partition];
    }

    @Nullable
    Connection findShardConnection(int nodeId, int shardSlot) {
        List<Connection> connections = getConnections(nodeId);
        return connections.isEmpty() ? null : connections.get(shardSlot % connections.size());
    }

    @Nullable
    Connection findReplicaConnection(int partition, int nodeId) {
        int index = getRoute(partition).findIndex(nodeId);
        return index == Request.NONE ? null : getRoute(partition).getConnections()[index];
    }

    /** Returns the connections that may route an unrouted request: one in each zone, this client's zone first. */
    Connection[] chooseRouters(Request<?> request) {
        if (request.pinnedNodeId != NodeAddress.NO_NODE) {
            Connection pinned = findShardConnection(request.pinnedNodeId, request.affinity);
            return pinned == null ? new Connection[0] : new Connection[] {pinned};
        }
        int partitionCount = routes.length - 1;
        Connection[] routers = new Connection[ClusterLayout.ZONE_COUNT];
        for (int zoneOffset = 0; zoneOffset < routers.length; zoneOffset++) {
            int step = 0;
            do {
                routers[zoneOffset] =
                        routes[(request.affinity + step) % partitionCount].getReplicaAfterLocal(zoneOffset);
            } while (!routers[zoneOffset].isResponsive() && ++step < partitionCount);
        }
        return routers;
    }

    /** Returns whether the map routes {@code partition} to {@code connection}, with no move that explains a refusal. */
    boolean isSettledReplica(int partition, Connection connection) {
        return connection.equals(findReplicaConnection(partition, connection.getNodeId()))
                && !Objects.requireNonNull(metadata).getLayout().isMoving(partition);
    }

    /** Every shard announces each map, so the version comes first and avoids decoding the copies. */
    @Override
    public void receiveLayout(ByteReader frame) {
        ClusterMetadata cluster = Objects.requireNonNull(metadata);
        boolean isNewer = frame.readVarLong() > cluster.getLayout().getVersion();
        ClusterLayout layout = ClusterLayout.read(frame);
        if (frame.hasRemaining()) {
            cluster.getWrittenOffsets().recordFeatureLevel(frame.readVarInt());
        }
        if (isNewer) {
            updateLayout(cluster, layout);
        }
    }

    /** Adopts the schema if it is newer, and returns its wire version. */
    @Override
    public long receiveSchema(ByteReader frame) {
        ClusterMetadata cluster = Objects.requireNonNull(metadata);
        long version = frame.readVarLong();
        SchemaDescriptor schema = SchemaDescriptor.read(frame);
        List<StreamHashing> hashings = StreamHashing.readAll(frame);
        schema = schema.readTrailer(frame).readExtension(frame);
        if (!cluster.isCompatible(schema)) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "schema version=%s differs from the one that this client has".formatted(schema.version()));
        }
        metadata = cluster.updateSchema(schema, hashings);
        return version;
    }

    /** Returns whether the shard of {@code connection} has yet to learn the schema with which requests are encoded. */
    boolean hasOlderSchema(Connection connection) {
        return connection.getSchemaVersion()
                < Objects.requireNonNull(metadata).getSchema().getWireVersion();
    }

    @Override
    public void requestFlush(Connection connection) {
        if (unflushedConnections.isEmpty()) {
            flushListener.run();
        }
        unflushedConnections.add(connection);
    }

    /** Returns the number of connections that had output. */
    public int flush() {
        int flushedCount = unflushedConnections.size();
        Connection connection;
        while ((connection = unflushedConnections.poll()) != null) {
            connection.flush();
        }
        return flushedCount;
    }

    void close() {
        closed = true;
        if (healthChecks != null) {
            healthChecks.cancel(false);
        }
        forEachConnection(Connection::close);
    }

    /** Returns whether {@code connection} can carry requests; if not, it has been replaced by others. */
    @Override
    public boolean acceptWelcome(Connection connection, Welcome welcome) {
        if (welcome.shardCount() < 1 || welcome.shardCount() > Limits.MAX_PARTITION_COUNT) {
            throw new MalformedDataException(
                    "shard_count=%s is outside 1 to %s".formatted(welcome.shardCount(), Limits.MAX_PARTITION_COUNT));
        }
        ClusterMetadata cluster = metadata;
        if (cluster == null) {
            connectCluster(connection, welcome);
            return false;
        }
        if (!welcome.layout().getClusterId().equals(cluster.getClusterId())) {
            // Following the other cluster would hide from the application that its acknowledged writes may be gone.
            String message = ("found cluster %s, expected cluster %s; if the cluster was restored from a backup, create"
                            + " a new client")
                    .formatted(welcome.layout().getClusterId(), cluster.getClusterId());
            connection.reconnect(message);
            refuseRequestsUnlessConnected(new VelocityException(ErrorCode.INCOMPATIBLE, message));
            return false;
        }
        if (connection.getNodeId() == NodeAddress.NO_NODE) {
            updateLayout(cluster, welcome.layout());
            closeConnections(NodeAddress.NO_NODE);
            return false;
        }
        NodeAddress node = cluster.getLayout().getNode(connection.getNodeId());
        if (welcome.nodeId() != node.id() && !connection.getAddress().equals(getAdvertisedAddress(node))) {
            // The seed address leads to several nodes, as a load balancer's does.
            reconnectNode(cluster.getLayout(), node.id(), getAdvertisedAddress(node), 0, welcome.shardCount());
            return false;
        }
        cluster.requireCompatible(welcome, node.id());
        cluster.getWrittenOffsets().recordFeatureLevel(welcome.featureLevel());
        cluster = cluster.updateSchema(welcome.schema(), welcome.hashings());
        metadata = cluster;
        if (welcome.shardCount() != getConnections(node.id()).size()) {
            reconnectNode(
                    cluster.getLayout(),
                    node.id(),
                    connection.getAddress(),
                    connection.getAddressIndex(),
                    welcome.shardCount());
            return false;
        }
        updateLayout(cluster, welcome.layout());
        getConnections(node.id()).forEach(Connection::resumeReconnection);
        return true;
    }

    @Override
    public boolean hasReadyConnection(int nodeId) {
        return getConnections(nodeId).stream().anyMatch(Connection::isReady);
    }

    /** Gives each of the {@code addressCount} addresses of a seed's name a connection, so that a silent one delays nothing. */
    @Override
    public void addSeeds(InetSocketAddress address, int addressCount) {
        List<Connection> seeds = new ArrayList<>(getConnections(NodeAddress.NO_NODE));
        int seedCount = (int)
                seeds.stream().filter(seed -> seed.getAddress().equals(address)).count();
        for (int index = seedCount; index < Math.min(addressCount, MAX_SEEDS_PER_NAME); index++) {
            Connection seed =
                    new Connection(this, options.handshake(), eventLoop, address, index, NodeAddress.NO_NODE, 0);
            seeds.add(seed);
            eventLoop.execute(seed::open);
        }
        connectionsByNode.put(NodeAddress.NO_NODE, List.copyOf(seeds));
    }

    @Override
    public void onReady(List<PartitionOwner> owners) {
        clientRefusal = null;
        dispatcher.getRollbackDetector().onConnectionsChanged(Objects.requireNonNull(metadata));
        owners.forEach(this::updateOwner);
        dispatcher.dispatchWaitingRequests();
    }

    @Override
    public void prefetchRequests(long[] ids, int count) {
        dispatcher.prefetchRequests(ids, count);
    }

    @Override
    public void onResponse(Connection connection, ByteReader response) {
        dispatcher.onResponse(connection, response);
    }

    @Override
    public void onClockDifference(long differenceMillis) {
        dispatcher.onClockDifference(differenceMillis);
    }

    @Override
    public void onUnresponsive(Connection connection) {
        dispatcher.onUnresponsive(connection);
    }

    @Override
    public void onDisconnected(Connection connection) {
        for (PartitionRoute route : routes) {
            route.recordDisconnection(connection);
        }
        if (metadata != null) {
            dispatcher.getRollbackDetector().onConnectionsChanged(metadata);
        }
        dispatcher.onDisconnected(connection);
        // The dispatcher may be iterating over its requests.
        eventLoop.execute(this::updateSuspicions);
    }

    @Override
    public void updateSuspicions() {
        Set<Connection> suspects = new HashSet<>();
        for (PartitionRoute route : routes) {
            Connection suspect = route.findSuspect();
            if (suspect != null) {
                suspects.add(suspect);
            }
        }
        List<Connection> newSuspects = new ArrayList<>();
        forEachConnection(connection -> {
            boolean isSuspected = suspects.contains(connection);
            if (isSuspected && !connection.isSuspected()) {
                newSuspects.add(connection);
            }
            connection.setSuspected(isSuspected);
        });
        for (Connection connection : newSuspects) {
            for (PartitionRoute route : routes) {
                route.recordDisconnection(connection);
            }
            dispatcher.onUnresponsive(connection);
        }
    }

    @Override
    public void updateOwner(PartitionOwner owner) {
        if (owner.partition() < routes.length - 1) {
            PartitionRoute route = routes[owner.partition()];
            Connection forwarder = route.findForwarder();
            if (route.updateOwner(owner.nodeId(), owner.epoch())) {
                dispatcher.onOwnerChanged(owner.partition(), forwarder);
            }
        }
    }

    private void connectCluster(Connection seedConnection, Welcome welcome) {
        ClusterLayout layout = welcome.layout();
        ClusterMetadata cluster = new ClusterMetadata(layout, welcome.schema(), options.readYourWrites())
                .updateSchema(welcome.schema(), welcome.hashings());
        List<String> zones = layout.getZones();
        String zone = options.zone();
        if (zone == null || !zones.contains(zone)) {
            NodeAddress seed = layout.findNode(welcome.nodeId());
            zone = seed == null ? zones.get(0) : seed.zone();
            if (options.zone() != null) {
                LOGGER.warn("zone '{}' is not one of {}; reading from zone '{}'", options.zone(), zones, zone);
            }
        }
        int localIndex = zones.indexOf(zone);
        // The last route is the metadata group's.
        routes = layout.streamGroups()
                .mapToObj(partition -> new PartitionRoute(localIndex))
                .toArray(PartitionRoute[]::new);
        defaultShardCount = welcome.shardCount();
        int seedAddressIndex = seedConnection.getAddressIndex();
        closeConnections(NodeAddress.NO_NODE);
        if (layout.findNode(welcome.nodeId()) != null) {
            // The seed address is known to work.
            openConnections(welcome.nodeId(), seedConnection.getAddress(), seedAddressIndex, defaultShardCount);
        }
        connectNodes(layout);
        metadata = cluster;
        onReady(welcome.owners());
    }

    /** Adopts {@code layout} if it is newer. Requests move to the new routes at their next attempt. */
    private void updateLayout(ClusterMetadata cluster, ClusterLayout layout) {
        ClusterLayout previous = cluster.getLayout();
        if (!layout.getClusterId().equals(previous.getClusterId())
                || layout.getPartitionCount() != previous.getPartitionCount()) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "found cluster %s, expected cluster %s".formatted(layout.getClusterId(), previous.getClusterId()));
        }
        if (layout.getVersion() > previous.getVersion()) {
            cluster.setLayout(layout);
            previous.getNodes().stream()
                    .filter(node -> !node.equals(layout.findNode(node.id())))
                    .forEach(node -> closeConnections(node.id()));
            connectNodes(layout);
            dispatcher.dispatchWaitingRequests();
        }
    }

    /** Connects to the nodes that have no connections, and rebuilds the routes. */
    private void connectNodes(ClusterLayout layout) {
        for (NodeAddress node : layout.getNodes()) {
            if (getConnections(node.id()).isEmpty()) {
                openConnections(node.id(), getAdvertisedAddress(node), 0, defaultShardCount);
            }
        }
        layout.streamGroups()
                .forEach(partition -> getRoute(partition)
                        .setConnections(layout.getHolders(partition).stream()
                                .map(node -> findShardConnection(node.id(), layout.getShardSlot(partition, node.id())))
                                .toArray(Connection[]::new)));
    }

    private void reconnectNode(
            ClusterLayout layout, int nodeId, InetSocketAddress address, int addressIndex, int shardCount) {
        getConnections(nodeId).forEach(Connection::close);
        openConnections(nodeId, address, addressIndex, shardCount);
        connectNodes(layout);
    }

    private void openConnections(int nodeId, InetSocketAddress address, int addressIndex, int shardCount) {
        List<Connection> connections = IntStream.range(0, shardCount)
                .mapToObj(shardIndex ->
                        new Connection(this, options.handshake(), eventLoop, address, addressIndex, nodeId, shardIndex))
                .toList();
        connectionsByNode.put(nodeId, connections);
        // A new socket can reuse the descriptor of one just closed, whose events are still in the current epoll batch.
        eventLoop.execute(() -> connections.forEach(Connection::open));
    }

    private void closeConnections(int nodeId) {
        getConnections(nodeId).forEach(Connection::close);
        connectionsByNode.remove(nodeId);
    }

    private void openSeeds() {
        List<Connection> seeds = options.servers().stream()
                .map(address ->
                        new Connection(this, options.handshake(), eventLoop, address, 0, NodeAddress.NO_NODE, 0))
                .toList();
        connectionsByNode.put(NodeAddress.NO_NODE, seeds);
        seeds.forEach(Connection::open);
    }

    /** If every known node is gone, a seed address may by now lead to one of their successors. */
    private void checkHealth() {
        forEachConnection(Connection::checkHealth);
        if (connectionsByNode.values().stream()
                        .allMatch(connections -> connections.get(0).hasFailed())
                && !connectionsByNode.containsKey(NodeAddress.NO_NODE)
                && !closed) {
            openSeeds();
        }
    }

    private void forEachConnection(Consumer<Connection> action) {
        connectionsByNode.values().forEach(connections -> connections.forEach(action));
    }

    private static InetSocketAddress getAdvertisedAddress(NodeAddress node) {
        return InetSocketAddress.createUnresolved(node.host(), node.port());
    }
}
