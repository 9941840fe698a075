package com.nivaro.velocity.server.network.peer;

import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.client.admin.SecurityProblems;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the input from other nodes across all shards. One shard can stall on a healthy node, so its partitions wait
 * for the election timeout; a node that falls silent on every shard is suspected much sooner.
 */
public final class PeerMonitor {
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);

    /** A later check means that this node was paused, which is not the peer's silence. */
    private static final long MAX_STEP_NANOS = 2 * CHECK_INTERVAL.toNanos();

    private final Map<Integer, FailureDetector> detectorsByNodeId = new ConcurrentHashMap<>();
    private final PeerProcesses processes = new PeerProcesses(this::isReachable);
    private final PeerRefusals refusals = new PeerRefusals();
    private long lastCheckNanos = MonotonicClock.nanoTime();

    /** Passes each newly suspected node to {@code suspicionListener}. Called every {@link #CHECK_INTERVAL}. */
    public void checkPeers(IntConsumer suspicionListener) {
        long nowNanos = MonotonicClock.nanoTime();
        long elapsedNanos = Math.min(nowNanos - lastCheckNanos, MAX_STEP_NANOS);
        lastCheckNanos = nowNanos;
        detectorsByNodeId.forEach((nodeId, detector) -> {
            if (detector.advanceTime(elapsedNanos)) {
                suspicionListener.accept(nodeId);
                LOGGER.debug(
                        "suspecting node {} after {} ms of silence",
                        nodeId,
                        TimeUnit.NANOSECONDS.toMillis(detector.getSilenceNanos()));
            }
        });
    }

    /** Adds the counters of {@code SecurityProblems} about refused peers. Thread-safe. */
    public void addCounters(Map<String, Long> counters) {
        refusals.addCounters(counters);
    }

    /** Adds a counter for each running node, and for each silent one that shares a partition with {@code nodeId}. Thread-safe. */
    public void addLinkCounters(ClusterLayout layout, int nodeId, Map<String, Long> counters) {
        layout.getNodes().stream()
                .filter(node -> node.id() == nodeId || getDetector(node.id()).hasRecentBytes())
                .forEach(node -> counters.put(NodeConditions.RUNNING_NODE_PREFIX + node.id(), 1L));
        layout.getPartitions(nodeId, 0, 1).stream()
                .flatMap(partition -> layout.getHolders(partition).stream())
                .filter(peer -> peer.id() != nodeId && !getDetector(peer.id()).isConnected())
                .forEach(peer -> counters.put(NodeConditions.UNREACHABLE_NODE_PREFIX + peer.id(), 1L));
    }

    /** Reads the end of a peer's HELLO, and throws if another process is connected as {@code nodeId}. Thread-safe. */
    public void admitConnection(int nodeId, ByteReader hello, Channel channel) {
        try {
            processes.admitConnection(nodeId, hello, channel);
        } catch (VelocityException refusal) {
            refusals.recordRefusal(SecurityProblems.DUPLICATE_NODE_ID, nodeId);
            throw refusal;
        }
    }

    public PeerProcesses getProcesses() {
        return processes;
    }

    public PeerRefusals getRefusals() {
        return refusals;
    }

    /** Thread-safe. */
    public FailureDetector getDetector(int nodeId) {
        return detectorsByNodeId.computeIfAbsent(nodeId, _ -> new FailureDetector());
    }

    /** Thread-safe. */
    public boolean isReachable(int nodeId) {
        FailureDetector detector = detectorsByNodeId.get(nodeId);
        return detector != null && detector.isReachable();
    }
}
