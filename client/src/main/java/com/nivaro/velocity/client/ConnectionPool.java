package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.Welcome;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Discovers the cluster, then keeps a connection to each shard of each node. Confined to the I/O thread, except where noted. */
final class ConnectionPool {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);

    private final Dispatcher dispatcher;
    private final EventLoop eventLoop;
    private final ClientOptions options;

    /** The seed connections are under {@link NodeAddress#NO_NODE} until one of them is welcomed. */
    private final Map<Integer, List<Connection>> connectionsByNode = new ConcurrentHashMap<>();

    private final Queue<Connection> unflushedConnections = new ArrayDeque<>();
    private PartitionRoute[] routes = {};
    private volatile @Nullable ClusterMetadata metadata;
    private @Nullable VelocityException credentialRefusal;

    ConnectionPool(Dispatcher dispatcher, EventLoop eventLoop, ClientOptions options) {
        this.dispatcher = dispatcher;
        this.eventLoop = eventLoop;
        this.options = options;
    }

    void start() {
        List<Connection> seeds = options.servers().stream()
                .map(address -> new Connection(this, eventLoop, address, NodeAddress.NO_NODE, 0))
                .toList();
        connectionsByNode.put(NodeAddress.NO_NODE, seeds);
        seeds.forEach(Connection::open);
        eventLoop.scheduleWithFixedDelay(
                () -> forEachConnection(Connection::checkHealth),
                Connection.HEALTH_CHECK_INTERVAL_MILLIS,
                Connection.HEALTH_CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Returns null until a node has answered. Thread-safe. */
    @Nullable
    ClusterMetadata getMetadata() {
        return metadata;
    }

    /** Returns an immutable list, by shard index. Thread-safe. */
    List<Connection> getConnections(int nodeId) {
        return connectionsByNode.getOrDefault(nodeId, List.of());
    }

    @Nullable
    ClientTls getTls() {
        return options.tls();
    }

    @Nullable
    Credential getCredential() {
        return options.credential();
    }

    /** Returns why every request fails at once, or null if some node may accept the credential. */
    @Nullable
    VelocityException getCredentialRefusal() {
        return credentialRefusal;
    }

    /** One refusal is not final while another connection works, because nodes adopt a new credential one by one. */
    void onCredentialRefused(VelocityException refusal) {
        if (connectionsByNode.values().stream().flatMap(List::stream).noneMatch(Connection::isReady)) {
            credentialRefusal = refusal;
            dispatcher.dispatchWaitingRequests();
        }
    }

    PartitionRoute getRoute(int partition) {
        return routes[partition];
    }

    void requestFlush(Connection connection) {
        unflushedConnections.add(connection);
    }

    /** Returns the number of connections that had output. */
    int flush() {
        int flushedCount = unflushedConnections.size();
        Connection connection;
        while ((connection = unflushedConnections.poll()) != null) {
            connection.flush();
        }
        return flushedCount;
    }

    void close() {
        forEachConnection(Connection::close);
    }

    /** Returns whether {@code connection} can carry requests; if not, it has been replaced by others. */
    boolean acceptWelcome(Connection connection, Welcome welcome) {
        if (welcome.shardCount() < 1 || welcome.shardCount() > Limits.MAX_PARTITION_COUNT) {
            throw new MalformedDataException(
                    "shard_count=%d is outside 1 to %d".formatted(welcome.shardCount(), Limits.MAX_PARTITION_COUNT));
        }
        ClusterMetadata cluster = metadata;
        if (cluster == null) {
            connectCluster(connection.getAddress(), welcome);
            return false;
        }
        NodeAddress node = cluster.getLayout().getNode(connection.getNodeId());
        if (welcome.nodeId() != node.id() && !connection.getAddress().equals(getAdvertisedAddress(node))) {
            // The seed address leads to several nodes, as a load balancer's does.
            reconnectNode(cluster.getLayout(), node.id(), getAdvertisedAddress(node), welcome.shardCount());
            return false;
        }
        cluster.requireCompatible(welcome, node.id());
        cluster.addHashKeys(welcome.hashKeys());
        if (welcome.shardCount() != getConnections(node.id()).size()) {
            reconnectNode(cluster.getLayout(), node.id(), connection.getAddress(), welcome.shardCount());
            return false;
        }
        return true;
    }

    void onReady(List<PartitionOwner> owners) {
        credentialRefusal = null;
        owners.forEach(this::updateOwner);
        dispatcher.dispatchWaitingRequests();
    }

    void onResponse(Connection connection, ByteReader response) {
        dispatcher.onResponse(connection, response);
    }

    void onDisconnected(Connection connection) {
        dispatcher.onDisconnected(connection);
    }

    void updateOwner(PartitionOwner owner) {
        if (owner.partition() < routes.length && routes[owner.partition()].updateOwner(owner.nodeId(), owner.epoch())) {
            dispatcher.onOwnerChanged(owner.partition());
        }
    }

    private void connectCluster(InetSocketAddress seedAddress, Welcome welcome) {
        ClusterLayout layout = welcome.layout();
        ClusterMetadata cluster = new ClusterMetadata(layout, welcome.schema(), options.readYourWrites());
        cluster.addHashKeys(welcome.hashKeys());
        List<String> zones =
                layout.getReplicas(0).stream().map(NodeAddress::zone).toList();
        String zone = options.zone();
        if (zone == null || !zones.contains(zone)) {
            zone = layout.getNode(welcome.nodeId()).zone();
            if (options.zone() != null) {
                LOGGER.warn("zone '{}' is not one of {}; reading from zone '{}'", options.zone(), zones, zone);
            }
        }
        int localIndex = zones.indexOf(zone);
        routes = IntStream.range(0, layout.getPartitionCount())
                .mapToObj(partition -> new PartitionRoute(localIndex))
                .toArray(PartitionRoute[]::new);
        getConnections(NodeAddress.NO_NODE).forEach(Connection::close);
        connectionsByNode.remove(NodeAddress.NO_NODE);
        for (NodeAddress node : layout.getNodes()) {
            // The seed address is known to work. Other nodes are assumed to have as many shards until they answer.
            reconnectNode(
                    layout,
                    node.id(),
                    node.id() == welcome.nodeId() ? seedAddress : getAdvertisedAddress(node),
                    welcome.shardCount());
        }
        metadata = cluster;
        onReady(welcome.owners());
    }

    private void reconnectNode(ClusterLayout layout, int nodeId, InetSocketAddress address, int shardCount) {
        List<Connection> oldConnections = getConnections(nodeId);
        List<Connection> connections = IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> new Connection(this, eventLoop, address, nodeId, shardIndex))
                .toList();
        // Closing ends the pending attempts, which refer to the elements of the routes, so it comes first.
        oldConnections.forEach(Connection::close);
        connectionsByNode.put(nodeId, connections);
        NodeAddress node = layout.getNode(nodeId);
        for (int partition = 0; partition < routes.length; partition++) {
            int index = layout.getReplicas(partition).indexOf(node);
            if (index >= 0) {
                routes[partition].connections[index] =
                        connections.get(layout.getShardIndex(partition, nodeId, shardCount));
            }
        }
        // A new socket can reuse the descriptor of one just closed, whose events are still in the current epoll batch.
        eventLoop.execute(() -> connections.forEach(Connection::open));
    }

    private void forEachConnection(Consumer<Connection> action) {
        connectionsByNode.values().forEach(connections -> connections.forEach(action));
    }

    private static InetSocketAddress getAdvertisedAddress(NodeAddress node) {
        return InetSocketAddress.createUnresolved(node.host(), node.port());
    }
}
