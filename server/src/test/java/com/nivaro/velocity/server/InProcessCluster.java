package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeEnvironment;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.creation.FounderDisk;
import com.nivaro.velocity.server.creation.RestoreMarker;
import com.nivaro.velocity.storage.wal.MarkerFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Three nodes in the test's JVM, on loopback, with the schema of {@code examples/payments.yaml}. */
public final class InProcessCluster implements AutoCloseable {
    public static final List<Integer> NODE_IDS = List.of(1, 2, 3);

    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

    /** Below the range from which Linux picks the source ports of outgoing connections. */
    private static final int MIN_PORT = 20_000;

    private static final int MAX_PORT = 32_000;

    private static final List<Integer> PORTS = shufflePorts();
    private static final AtomicInteger NEXT_PORT_INDEX = new AtomicInteger();
    private static final int MAX_NODE_ID = 6;

    /** A cold or descheduled shard exceeds the default, and the failover would turn a first answer into a duplicate. */
    private static final String FAILURE_TIMEOUT_SETTING = "failure_timeout: 1s\n";

    private final Path directory;
    private final UUID clusterId;
    private final List<Integer> ports = findFreePorts(2 * MAX_NODE_ID);
    private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
    private final List<Node> startedNodes = new CopyOnWriteArrayList<>();
    private final Map<Integer, FeatureRange> supportedLevels = new ConcurrentHashMap<>();
    private final Map<Integer, Duration> clockOffsets = new ConcurrentHashMap<>();
    private final Set<Integer> foundedNodeIds = ConcurrentHashMap.newKeySet();
    private List<Integer> founderIds = NODE_IDS;

    /** Writes the configuration files, but starts no node. {@code extraSettings} is appended to each file. */
    public InProcessCluster(Path directory, String extraSettings) throws IOException {
        this(directory, extraSettings, UUID.randomUUID());
    }

    public InProcessCluster(Path directory, String extraSettings, UUID clusterId) throws IOException {
        this.clusterId = clusterId;
        this.directory = directory;
        // A card in the clear has a partition that tests can compute.
        Files.writeString(
                directory.resolve("schema.yaml"),
                Files.readString(Path.of("../examples/payments.yaml")).replace("sensitive: true", "sensitive: false"));
        Files.writeString(directory.resolve("secret"), UUID.randomUUID().toString());
        for (int nodeId : NODE_IDS) {
            // Node 3 has another shard count, so that frames are also forwarded between shards.
            String settings = """
                    cluster_id: %s
                    node_id: %s
                    data_directory: data-%s
                    schema: schema.yaml
                    secret_file: secret
                    partition_count: 6
                    shard_count: %s
                    http_address: 127.0.0.1:%s
                    nodes:
                      - {id: 1, zone: a, address: "127.0.0.1:%s"}
                      - {id: 2, zone: b, address: "127.0.0.1:%s"}
                      - {id: 3, zone: c, address: "127.0.0.1:%s"}
                    """.formatted(
                            clusterId,
                            nodeId,
                            nodeId,
                            nodeId == 3 ? 1 : 2,
                            getHttpPort(nodeId),
                            getPort(1),
                            getPort(2),
                            getPort(3));
            String defaults = extraSettings.contains("failure_timeout") ? "" : FAILURE_TIMEOUT_SETTING;
            Files.writeString(getConfigFile(nodeId), settings + defaults + extraSettings);
        }
    }

    public static void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() < deadlineNanos).as(description).isTrue();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    public static void waitForProblem(VelocityClient client, String text) {
        waitUntil(
                "the status has the problem: " + text,
                () -> client.getStatus().problems().stream().anyMatch(problem -> problem.contains(text)));
    }

    /**
     * Repeats an idempotent call while its result shows only a stall. A retryable refusal is repeated until the timeout, so
     * the last attempt has just milliseconds: a pause then gets it refused as overloaded, or leaves it unanswered. A final
     * refusal has another code if the client has sent the write twice.
     */
    public static <T> T callUntilUndelayed(Supplier<T> call) {
        List<T> results = new ArrayList<>();
        waitUntil("a call is not delayed", () -> {
            results.add(call.get());
            String text = String.valueOf(results.getLast());
            return Stream.of("paused or busy", "may have taken effect", "idempotency key may be bound")
                    .noneMatch(text::contains);
        });
        return results.getLast();
    }

    /** Asserts that {@code call} is refused with {@code expectedCode}; see {@link #callUntilUndelayed}. */
    public static void assertRefused(ErrorCode expectedCode, ThrowingCallable call) {
        assertThat(callUntilUndelayed(() -> catchThrowable(call)))
                .isInstanceOfSatisfying(
                        VelocityException.class,
                        refusal -> assertThat(refusal.getCode())
                                .as("the code of %s", refusal)
                                .isEqualTo(expectedCode));
    }

    public int getPort(int nodeId) {
        return ports.get(nodeId - 1);
    }

    public int getHttpPort(int nodeId) {
        return ports.get(MAX_NODE_ID + nodeId - 1);
    }

    public Path getConfigFile(int nodeId) {
        return directory.resolve("node-%s.yaml".formatted(nodeId));
    }

    /** Writes the configuration of a node from 4 to 6, which names the first three, and returns its address. */
    public NodeAddress configureJoiningNode(int nodeId) throws IOException {
        NodeAddress node =
                new NodeAddress(nodeId, List.of("a", "b", "c").get((nodeId - 1) % 3), "127.0.0.1", getPort(nodeId));
        Files.writeString(
                getConfigFile(nodeId),
                Files.readString(getConfigFile(1))
                        .replace("node_id: 1", "node_id: " + nodeId)
                        .replace("data-1", "data-" + nodeId)
                        .replace(":" + getHttpPort(1), ":" + getHttpPort(nodeId))
                        .replace(
                                "nodes:\n",
                                "nodes:\n  - {id: %s, zone: %s, address: \"127.0.0.1:%s\"}\n"
                                        .formatted(nodeId, node.zone(), node.port())));
        return node;
    }

    /** Makes the configuration that of six nodes, which form two replica sets, and returns their ids. */
    public List<Integer> configureSixNodes() throws IOException {
        StringBuilder members = new StringBuilder();
        for (int nodeId = 1; nodeId <= MAX_NODE_ID; nodeId++) {
            NodeAddress node =
                    NODE_IDS.contains(nodeId) ? loadConfig(1).layout().getNode(nodeId) : configureJoiningNode(nodeId);
            members.append(
                    "  - {id: %s, zone: %s, address: \"127.0.0.1:%s\"}\n".formatted(nodeId, node.zone(), node.port()));
        }
        List<Integer> nodeIds = IntStream.rangeClosed(1, MAX_NODE_ID).boxed().toList();
        for (int nodeId : nodeIds) {
            Path file = getConfigFile(nodeId);
            Files.writeString(file, Files.readString(file).replaceFirst("(  - \\{id.*\n)+", members.toString()));
        }
        return nodeIds;
    }

    /** Starts a new cluster of two replica sets, and waits until all nodes serve. */
    public void startSixNodes() throws IOException {
        founderIds = configureSixNodes();
        for (int nodeId : founderIds) {
            startNode(nodeId);
        }
        startAllNodes();
    }

    /** Accepts data loss on every running node until the cluster is healthy, and gives up no node. */
    public void acceptDataLoss(VelocityClient client) {
        waitUntil("the loss is accepted", () -> {
            nodes.keySet()
                    .forEach(nodeId -> client.acceptDataLossAsync(nodeId)
                            .exceptionally(_ -> null)
                            .join());
            return client.getStatus().isHealthy();
        });
    }

    /** Takes effect at the node's next start. */
    public void setClockOffset(int nodeId, Duration offset) {
        clockOffsets.put(nodeId, offset);
    }

    /** Takes effect at the node's next start, as the installation of another release does. */
    public void setSupportedLevels(int nodeId, FeatureRange levels) {
        supportedLevels.put(nodeId, levels);
    }

    /** Returns the size and the modification time of everything in the node's data directory. */
    public Map<Path, String> describeFiles(int nodeId) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("data-" + nodeId))) {
            return paths.collect(Collectors.toMap(
                    path -> path,
                    path -> path.toFile().length() + " bytes at "
                            + path.toFile().lastModified()));
        }
    }

    public NodeConfig loadConfig(int nodeId) {
        return NodeConfig.load(
                getConfigFile(nodeId),
                new NodeEnvironment(
                        supportedLevels.getOrDefault(nodeId, FeatureRange.CURRENT_BUILD),
                        InstantSource.offset(
                                InstantSource.system(), clockOffsets.getOrDefault(nodeId, Duration.ZERO))));
    }

    /** Makes the nodes wait for {@code velocity cluster init} when they first start. */
    public void disableFounding() {
        foundedNodeIds.addAll(NODE_IDS);
    }

    /** Gives a new node from 1 to 3 what {@code velocity cluster init} would, so that it can start without its peers. */
    public void foundNode(int nodeId) throws IOException {
        if (!founderIds.contains(nodeId) || !foundedNodeIds.add(nodeId)) {
            return;
        }
        NodeConfig config = loadConfig(nodeId);
        if (!Files.exists(config.dataDirectory().resolve("identity"))) {
            try (DataDirectory data = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
                FounderDisk disk = new FounderDisk(config, data);
                disk.prepareFounding();
                disk.storeFirstState(config.createInitialMetadata());
            }
        }
    }

    public void startNode(int nodeId) throws IOException {
        foundNode(nodeId);
        Node node = Node.start(loadConfig(nodeId));
        startedNodes.add(node);
        nodes.put(nodeId, node);
    }

    /** Starts the nodes that are not running, and waits until all serve. */
    public void startAllNodes() throws IOException {
        for (int nodeId : NODE_IDS) {
            if (!nodes.containsKey(nodeId)) {
                startNode(nodeId);
            }
        }
        waitUntil("every node serves", () -> nodes.values().stream().allMatch(Node::isServing));
    }

    public void stopNode(int nodeId) {
        Node node = nodes.remove(nodeId);
        if (node != null) {
            node.close();
        }
    }

    public void stopAllNodes() {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            nodes.values().forEach(node -> executor.execute(node::close));
        }
        nodes.clear();
    }

    public void deleteMarker(int nodeId) throws IOException {
        Files.deleteIfExists(MarkerFile.getPath(clusterId, nodeId));
        new RestoreMarker(clusterId, nodeId).deleteFile();
    }

    /** Deletes a file tree inside a stopped node's data directory; the empty string names all of it. */
    public void deleteData(int nodeId, String relativePath) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("data-" + nodeId).resolve(relativePath))) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    public VelocityClient connectClient() {
        return createClientBuilder().connect();
    }

    public VelocityClientBuilder createClientBuilder() {
        return VelocityClient.builder()
                .servers(NODE_IDS.stream().map(id -> "127.0.0.1:" + getPort(id)).collect(Collectors.joining(",")))
                .zone("a")
                .timeout(WAIT_TIMEOUT);
    }

    /** Fails if a replica has diverged, which the cluster would otherwise repair unnoticed. */
    @Override
    public void close() throws IOException {
        stopAllNodes();
        for (int nodeId = 1; nodeId <= MAX_NODE_ID; nodeId++) {
            deleteMarker(nodeId);
        }
        assertThat(startedNodes.stream().mapToLong(Node::getDigestMismatchCount).sum())
                .as("digest mismatches")
                .isZero();
    }

    private static List<Integer> shufflePorts() {
        List<Integer> ports =
                IntStream.range(MIN_PORT, MAX_PORT).boxed().collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(ports);
        return ports;
    }

    /** Takes the ports in turn, so that two clusters of one test share none either. */
    private static List<Integer> findFreePorts(int count) {
        return Stream.generate(() -> PORTS.get(NEXT_PORT_INDEX.getAndIncrement() % PORTS.size()))
                .filter(InProcessCluster::isPortFree)
                .limit(count)
                .toList();
    }

    private static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException exception) {
            return false;
        }
    }

    /** A read of the metadata can still return a version that precedes {@code planned}, and so has no moves. */
    public static void waitForMoves(VelocityClient client, MetadataState planned) {
        waitUntil("the moves are complete", () -> {
            MetadataState state = client.getMetadata();
            return state.version() >= planned.version() && state.countRemainingMoves() == 0;
        });
    }
}
