package com.nivaro.velocity.server;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Hello;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.raft.LogPoint;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.network.NodeHello;
import com.nivaro.velocity.server.network.NodeSocket;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.server.tls.NodeTls;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the metadata with which a node starts: its own copy, else a configured node's, else the initial one. */
final class MetadataBootstrap {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataBootstrap.class);
    private static final int FETCH_TIMEOUT_MILLIS = 1000;
    private static final int MAX_ANSWER_BYTES = 8 << 20;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final NodeConfig config;

    private final NodeHello hello;
    private final @Nullable NodeTls tls;
    private final Map<Integer, String> failuresByNode = new ConcurrentHashMap<>();
    private volatile boolean isClusterRunning;

    MetadataBootstrap(NodeConfig config, byte[] fingerprint, @Nullable NodeTls tls) {
        this.config = config;
        hello = new NodeHello(config, fingerprint);
        this.tls = tls;
    }

    /** Returns a durable snapshot whose map contains this node. Blocks while only another node can provide it. */
    MetadataSnapshot loadSnapshot(DataDirectory directory) throws IOException {
        MetadataFile file = new MetadataFile(directory.getMetadataFile());
        MetadataSnapshot stored = file.readSnapshot();
        if (stored != null) {
            requireMembership(stored.state());
            return stored;
        }
        // Starting from the initial map would delete the replicas that have moved here since.
        boolean hasLostCopy = Files.exists(file.path())
                || !config.getPartitions().containsAll(CheckpointStorage.listPartitions(directory.getStateDirectory()));
        MetadataSnapshot snapshot = new MetadataSnapshot(LogPoint.EMPTY, waitForState(config.joins() || hasLostCopy));
        requireMembership(snapshot.state());
        file.writeSnapshot(snapshot);
        return snapshot;
    }

    private MetadataState waitForState(boolean needsPeer) throws InterruptedIOException {
        Map<Integer, String> loggedFailures = Map.of();
        while (true) {
            Optional<MetadataState> fetched = fetchNewestState();
            if (fetched.isPresent()) {
                return fetched.get();
            }
            if (!needsPeer && !isClusterRunning) {
                return config.createInitialMetadata();
            }
            if (!loggedFailures.equals(failuresByNode)) {
                loggedFailures = new TreeMap<>(failuresByNode);
                LOGGER.warn(
                        "node {} waits for the cluster map from one of the nodes {}", config.nodeId(), loggedFailures);
            }
            try {
                Thread.sleep(RETRY_DELAY);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for the cluster map");
            }
        }
    }

    private Optional<MetadataState> fetchNewestState() {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Optional<MetadataState>>> answers = config.layout().getNodes().stream()
                    .filter(node -> node.id() != config.nodeId())
                    .map(node -> CompletableFuture.supplyAsync(() -> fetchState(node), executor))
                    .toList();
            return answers.stream()
                    .flatMap(answer -> answer.join().stream())
                    .max(Comparator.comparingLong(MetadataState::version));
        }
    }

    private Optional<MetadataState> fetchState(NodeAddress node) {
        InetSocketAddress address = new InetSocketAddress(node.host(), node.port());
        try (SocketChannel channel = SocketChannel.open()) {
            Socket socket = NodeSocket.connectChannel(channel, address, node, tls, FETCH_TIMEOUT_MILLIS);
            socket.getOutputStream()
                    .write(hello.createFrame(new Hello(Hello.Role.METADATA_COPY, 0), node.id())
                            .toByteArray());
            ByteReader answer = NodeSocket.readFrame(socket.getInputStream(), MAX_ANSWER_BYTES);
            if (NodeHello.readStatus(new ByteReader(answer.getArray())) == ErrorCode.NOT_FOUND.getWireCode()) {
                isClusterRunning = true;
            }
            NodeHello.requireAcceptance(answer);
            return Optional.of(MetadataState.read(answer));
        } catch (IOException | MalformedDataException failure) {
            failuresByNode.put(node.id(), String.valueOf(failure.getMessage()));
            return Optional.empty();
        }
    }

    private void requireMembership(MetadataState state) {
        NodeAddress member = state.layout().findNode(config.nodeId());
        String zone = config.layout().getNode(config.nodeId()).zone();
        if (member == null) {
            throw new ConfigException(
                    "node %d has been removed from the cluster; to use this machine again, empty data_directory and add it under a new node_id"
                            .formatted(config.nodeId()));
        }
        if (!member.zone().equals(zone)) {
            throw new ConfigException("node %d is in zone %s, but the configuration has zone=%s"
                    .formatted(config.nodeId(), member.zone(), zone));
        }
    }
}
