package com.nivaro.velocity.server.warmup;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.Node;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeEnvironment;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.config.TlsFiles;
import com.nivaro.velocity.server.creation.FounderDisk;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.wal.MarkerFile;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;

/**
 * Nodes inside this process, with their own cluster id, secret, ports and files. They use TLS and authentication if the
 * real node does, so they run the same code and are no easier to reach. Not thread-safe.
 */
final class TemporaryCluster implements AutoCloseable {
    /** The node that can replace the first one. */
    static final int SPARE_NODE_ID = ClusterLayout.ZONE_COUNT + 1;

    private static final int PARTITION_COUNT = 4;
    private static final int MAX_SHARD_COUNT = 2;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** The time limit of the warm-up ends an earlier wait. */
    private static final Duration OPERATOR_TIMEOUT = Duration.ofSeconds(60);

    /** So small that a replica which lags needs the owner's disk, and soon a checkpoint, and that states are compared between faults. */
    private static final NodeEnvironment ENVIRONMENT = new NodeEnvironment(
            FeatureRange.CURRENT_BUILD, InstantSource.system(), 16L << 20, 1 << 20, Duration.ofMillis(300));

    private final NodeConfig realConfig;
    private final @Nullable NodeTls tls;
    private final Path directory;
    private final UUID clusterId;
    private final InetAddress listenHost;

    /** Bound but not listening, so that no other process gets the port of a stopped node. */
    private final List<Socket> portReservations = new ArrayList<>();

    private final List<NodeAddress> addresses = new ArrayList<>();
    private final Map<Integer, NodeConfig> configs = new HashMap<>();
    private final Map<Integer, Node> runningNodes = new HashMap<>();
    private final List<VelocityClient> clients = new ArrayList<>();
    private @Nullable VelocityClient operatorClient;

    TemporaryCluster(NodeConfig realConfig, @Nullable NodeTls tls, Path directory) {
        this.realConfig = realConfig;
        this.tls = tls;
        this.directory = directory;
        // The same at each start, so that the markers of an interrupted warm-up do not accumulate.
        clusterId = UUID.nameUUIDFromBytes("warm-up of %s %s"
                .formatted(realConfig.layout().getClusterId(), realConfig.nodeId())
                .getBytes(StandardCharsets.UTF_8));
        // The certificate is valid only for the advertised host.
        listenHost = tls == null
                ? InetAddress.getLoopbackAddress()
                : realConfig.listenAddress().getAddress();
    }

    /** Starts one node and one client in each zone. */
    void startCluster(String schemaText) throws IOException {
        deleteMarkers();
        Files.writeString(directory.resolve("schema.yaml"), schemaText);
        Files.writeString(directory.resolve("secret"), UUID.randomUUID() + " " + UUID.randomUUID());
        Files.writeString(directory.resolve("credentials"), "");
        String host = tls == null
                ? listenHost.getHostAddress()
                : realConfig.layout().getNode(realConfig.nodeId()).host();
        for (int nodeId = 1; nodeId <= SPARE_NODE_ID; nodeId++) {
            addresses.add(new NodeAddress(
                    nodeId, "zone-" + nodeId % ClusterLayout.ZONE_COUNT, host, reservePort(listenHost)));
        }
        for (NodeAddress founder : addresses.subList(0, ClusterLayout.ZONE_COUNT)) {
            NodeConfig config = getConfig(founder.id());
            try (DataDirectory data = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
                FounderDisk disk = new FounderDisk(config, data);
                disk.prepareFounding();
                disk.storeFirstState(config.createInitialMetadata());
            }
            startNode(founder.id());
            clients.add(createClient(founder, REQUEST_TIMEOUT));
        }
        operatorClient = createClient(getAddress(2), OPERATOR_TIMEOUT);
    }

    Schema getSchema() throws IOException {
        return getConfig(1).schema();
    }

    List<VelocityClient> getClients() {
        return clients;
    }

    VelocityClient getOperatorClient() {
        return Objects.requireNonNull(operatorClient);
    }

    NodeAddress getAddress(int nodeId) {
        return addresses.get(nodeId - 1);
    }

    Node getNode(int nodeId) {
        return Objects.requireNonNull(runningNodes.get(nodeId));
    }

    /** The other nodes are told at once, because cold code and earlier pauses have raised their timeouts. */
    void pauseAndSuspectNode(int nodeId, Duration duration) {
        getNode(nodeId).pauseShards(duration);
        runningNodes.values().forEach(node -> node.reportExit(nodeId));
    }

    boolean isServing() {
        return runningNodes.values().stream().allMatch(Node::isServing);
    }

    void startNode(int nodeId) throws IOException {
        runningNodes.put(nodeId, Node.start(getConfig(nodeId)));
    }

    void stopNode(int nodeId) {
        Objects.requireNonNull(runningNodes.remove(nodeId)).close();
    }

    void abortNode(int nodeId) {
        Objects.requireNonNull(runningNodes.remove(nodeId)).abort();
    }

    /** Leaves the stopped node its map, without which its start would wait for its peers. */
    void deleteReplicas(int nodeId) throws IOException {
        NodeConfig config = getConfig(nodeId);
        try (DataDirectory data = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
            Directories.deleteRecursively(data.getLogDirectory());
            Directories.deleteRecursively(data.getStateDirectory());
        }
    }

    @Override
    public void close() throws IOException {
        clients.forEach(client -> client.close(Duration.ZERO));
        if (operatorClient != null) {
            operatorClient.close(Duration.ZERO);
        }
        try (ExecutorService executor = Executors.newThreadPerTaskExecutor(Thread::new)) {
            runningNodes.values().forEach(node -> executor.execute(node::abort));
        }
        for (Socket reservation : portReservations) {
            reservation.close();
        }
        deleteMarkers();
    }

    private int reservePort(InetAddress host) throws IOException {
        Socket socket = new Socket();
        portReservations.add(socket);
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(host, 0));
        return socket.getLocalPort();
    }

    private NodeConfig getConfig(int nodeId) throws IOException {
        NodeConfig config = configs.get(nodeId);
        if (config == null) {
            String text = new Dump(DumpSettings.builder().build()).dumpToString(createSettings(nodeId));
            config = NodeConfig.load(
                    Files.writeString(directory.resolve("node-%s.yaml".formatted(nodeId)), text), ENVIRONMENT);
            configs.put(nodeId, config);
        }
        return config;
    }

    private Map<String, Object> createSettings(int nodeId) throws IOException {
        Map<String, Object> settings = new HashMap<>();
        settings.put("cluster_id", clusterId.toString());
        settings.put("node_id", nodeId);
        settings.put("data_directory", "data-" + nodeId);
        settings.put("schema", "schema.yaml");
        settings.put("secret_file", "secret");
        settings.put("partition_count", PARTITION_COUNT);
        settings.put("shard_count", Math.min(realConfig.shardCount(), MAX_SHARD_COUNT));
        settings.put(
                "listen_address",
                formatAddress(listenHost.getHostAddress(), getAddress(nodeId).port()));
        InetAddress httpHost = InetAddress.getLoopbackAddress();
        settings.put("http_address", formatAddress(httpHost.getHostAddress(), reservePort(httpHost)));
        settings.put("shutdown_delay", "0s");
        settings.put("wal_size_limit", "2MiB");
        settings.put("allow_plaintext", true);
        settings.put("allow_unauthenticated", true);
        settings.put(
                "nodes",
                addresses.subList(0, Math.max(nodeId, ClusterLayout.ZONE_COUNT)).stream()
                        .map(node -> Map.of(
                                "id",
                                node.id(),
                                "zone",
                                node.zone(),
                                "address",
                                formatAddress(node.host(), node.port())))
                        .toList());
        if (realConfig.security().credentialsFile() != null) {
            settings.put("credentials_file", "credentials");
        }
        TlsFiles files = realConfig.tlsFiles();
        if (files != null) {
            settings.put(
                    "tls",
                    Map.of(
                            "certificate",
                                    files.certificateFile().toAbsolutePath().toString(),
                            "key", files.keyFile().toAbsolutePath().toString(),
                            "ca", files.caFile().toAbsolutePath().toString()));
        }
        return settings;
    }

    private VelocityClient createClient(NodeAddress node, Duration timeout) throws IOException {
        NodeConfig config = getConfig(node.id());
        return VelocityClient.builder()
                .servers(formatAddress(node.host(), node.port()))
                .zone(node.zone())
                .timeout(timeout)
                .tls(tls)
                .observer(null)
                .credential(
                        config.security().credentialsFile() == null
                                ? null
                                : Objects.requireNonNull(config.security().secret())
                                        .deriveNodeCredential())
                .build();
    }

    private void deleteMarkers() throws IOException {
        for (int nodeId = 1; nodeId <= SPARE_NODE_ID; nodeId++) {
            Files.deleteIfExists(MarkerFile.getPath(clusterId, nodeId));
        }
    }

    private static String formatAddress(String host, int port) {
        return NetUtil.toSocketAddressString(host, port);
    }
}
