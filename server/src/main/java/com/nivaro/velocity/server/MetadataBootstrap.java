package com.nivaro.velocity.server;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.creation.EmptyNode;
import com.nivaro.velocity.server.creation.FounderDisk;
import com.nivaro.velocity.server.creation.NodeCalls;
import com.nivaro.velocity.server.creation.RestoredMap;
import com.nivaro.velocity.server.http.HttpGateway;
import com.nivaro.velocity.server.metadata.ClusterView;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.metrics.MetricsRegistry;
import com.nivaro.velocity.server.metrics.NodeMetrics;
import com.nivaro.velocity.server.network.Acceptor;
import com.nivaro.velocity.server.network.CallerClocks;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.PeerAddresses;
import com.nivaro.velocity.server.network.peer.PeerMonitor;
import com.nivaro.velocity.server.security.NodeSecurity;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.server.tls.NodeTls;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the metadata with which a node starts: its own copy, else a configured node's. Only {@code velocity cluster init}
 * and {@code velocity restore} make metadata from the configuration.
 */
final class MetadataBootstrap {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataBootstrap.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** The listener stays open for this long after the wait, so that the other founders can fetch the first map. */
    private static final Duration HANDOFF_PERIOD = RETRY_DELAY.multipliedBy(3);

    private final NodeConfig config;
    private final @Nullable NodeTls tls;
    private final String localServer;
    private final FounderDisk disk;
    private final NodeCalls calls;
    private final EmptyNode emptyNode;
    private String loggedMessage = "";

    /** {@code localServer} is the address at which the HTTP gateway reaches this node. */
    MetadataBootstrap(
            NodeConfig config, DataDirectory directory, byte[] fingerprint, @Nullable NodeTls tls, String localServer)
            throws IOException {
        this.config = config;
        this.tls = tls;
        this.localServer = localServer;
        disk = new FounderDisk(config, directory);
        calls = new NodeCalls(new NodeHello(config, fingerprint), tls);
        emptyNode = new EmptyNode(disk, calls);
    }

    /** Returns a durable snapshot whose map contains this node. Blocks until there is one. */
    MetadataSnapshot loadSnapshot() throws IOException {
        MetadataSnapshot stored = new MetadataFile(disk.directory().getMetadataFile()).readSnapshot();
        if (stored != null) {
            requireMembership(stored.state());
            disk.finishFounding();
            return stored;
        }
        if (!fetchState()) {
            waitForState();
        }
        return Objects.requireNonNull(emptyNode.getSnapshot());
    }

    /** Returns whether this node has run before, and a node with which it shares a group does not run now. */
    boolean isClusterWaiting(ClusterLayout layout) {
        List<NodeAddress> peers = layout.streamGroups()
                .filter(group -> layout.hasReplica(group, config.nodeId()))
                .boxed()
                .flatMap(group -> layout.getReplicas(group).stream())
                .filter(node -> node.id() != config.nodeId())
                .distinct()
                .toList();
        return emptyNode.getSnapshot() == null
                && NodeCalls.callNodes(peers, calls::fetchState).values().stream()
                        .anyMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** Both ports are open meanwhile, for {@code velocity cluster init}, probes, metrics and the reason of the wait. */
    private void waitForState() throws IOException {
        ClusterView view = new ClusterView(config.createInitialMetadata(), config);
        String zone = config.layout().getNode(config.nodeId()).zone();
        RestoredMap restoredMap = new RestoredMap(config);
        try (NodeSecurity security = new NodeSecurity(config.security(), config.nodeId());
                MetricsRegistry registry = new MetricsRegistry();
                Acceptor acceptor = new Acceptor(
                        new NetworkContext(
                                config, view, calls.hello(), new PeerAddresses(view), security, new PeerMonitor(), tls),
                        emptyNode)) {
            NodeMetrics.registerEmptyNode(registry);
            acceptor.startListening();
            try (HttpGateway _ = HttpGateway.start(
                    config.httpAddress(),
                    localServer,
                    zone,
                    tls,
                    security,
                    new CallerClocks(
                            config.clockToleranceMillis(), config.environment().wallClock()),
                    registry,
                    () -> false)) {
                do {
                    emptyNode.serveInitialization(RETRY_DELAY);
                    if (tls != null) {
                        tls.reloadFiles();
                    }
                } while (emptyNode.getSnapshot() == null && !obtainState(restoredMap));
                emptyNode.serveInitialization(HANDOFF_PERIOD);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the cluster map");
        }
    }

    /** Stores a peer's state, or else that of this node's restore if it wins. Returns whether there was one. */
    private boolean obtainState(RestoredMap restoredMap) throws IOException {
        // In this order, a peer that counts as waiting has not stored a map before.
        MetadataState proposal = restoredMap.findWinningProposal(emptyNode::sendRestoreStep);
        if (fetchState()) {
            return true;
        }
        if (proposal != null) {
            emptyNode.adoptState(proposal);
            LOGGER.info(
                    "node {} starts the restored cluster as {}",
                    config.nodeId(),
                    proposal.layout().getClusterId());
        }
        return proposal != null;
    }

    /** Stores the newest state that a configured node has, and returns whether there was one. */
    private boolean fetchState() throws IOException {
        List<NodeAddress> peers = config.layout().getNodes().stream()
                .filter(node -> node.id() != config.nodeId())
                .toList();
        List<MetadataState> states = new ArrayList<>();
        List<String> reasons = new ArrayList<>();
        String lockProblem = null;
        for (CompletableFuture<MetadataState> answer :
                NodeCalls.callNodes(peers, calls::fetchState).values()) {
            if (!answer.isCompletedExceptionally()) {
                states.add(answer.resultNow());
                continue;
            }
            reasons.add(String.valueOf(answer.exceptionNow().getMessage()));
            if (answer.exceptionNow() instanceof VelocityException refusal) {
                if (refusal.getCode() == ErrorCode.NOT_FOUND) {
                    emptyNode.recordExistingCluster();
                } else if (refusal.getCode() == ErrorCode.IDENTITY_CONFLICT) {
                    lockProblem = refusal.getMessage();
                }
            }
        }
        emptyNode.setPeerLockProblem(lockProblem);
        if (states.isEmpty()) {
            logReasons(reasons);
            return false;
        }
        List<UUID> clusterIds = states.stream()
                .map(state -> state.layout().getClusterId())
                .distinct()
                .toList();
        if (clusterIds.size() > 1) {
            // The versions of two incarnations do not say which is the later one.
            emptyNode.recordExistingCluster();
            logReasons(List.of(
                    "they belong to the incarnations %s; stop the nodes of the earlier one".formatted(clusterIds)));
            return false;
        }
        MetadataState newest = Collections.max(states, Comparator.comparingLong(MetadataState::version));
        if (newest.layout().findNode(config.nodeId()) == null) {
            // A member whose configuration lists this node answers before `velocity node add` has run.
            emptyNode.recordExistingCluster();
            logReasons(List.of(
                    "node %s is not in the cluster; add it with `velocity node add`".formatted(config.nodeId())));
            return false;
        }
        requireMembership(newest);
        StoredLevels.requireSupport(config, newest);
        emptyNode.adoptState(newest);
        return true;
    }

    private void logReasons(List<String> reasons) {
        String message = "%s. The other nodes: %s".formatted(emptyNode.describeProblem(), reasons);
        if (!message.equals(loggedMessage)) {
            loggedMessage = message;
            LOGGER.warn("{}", message);
        }
    }

    private void requireMembership(MetadataState state) {
        NodeAddress member = state.layout().findNode(config.nodeId());
        String zone = config.layout().getNode(config.nodeId()).zone();
        if (member == null) {
            throw new ConfigException(
                    "node %s has been removed from the cluster; to use this machine again, empty data_directory and add it under a new node_id"
                            .formatted(config.nodeId()));
        }
        if (!member.zone().equals(zone)) {
            throw new ConfigException("node %s is in zone %s, but the configuration has zone=%s"
                    .formatted(config.nodeId(), member.zone(), zone));
        }
    }
}
