package com.nivaro.velocity.testkit.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Stops and starts nodes, and watches them while it waits. Any other exit throws {@link IllegalStateException}. Not thread-safe. */
final class NodeSupervisor {
    private static final String HALT_MESSAGE = "halting the node";
    private static final String DIVERGENCE_MESSAGE = "have diverged";
    private static final String STOP_MESSAGE = "has stopped";
    private static final String TRANSFER_MESSAGE = "received a checkpoint";

    private final LocalCluster cluster;

    /** The nodes that are expected to run. */
    private final Map<Integer, LocalNode> runningNodes = new TreeMap<>();

    private final Map<Integer, Long> logOffsetsByNodeId = new HashMap<>();

    NodeSupervisor(LocalCluster cluster) {
        this.cluster = cluster;
        cluster.getNodes().forEach(node -> runningNodes.put(node.id(), node));
    }

    LocalCluster getCluster() {
        return cluster;
    }

    /** Returns how many checkpoints the nodes have received and installed. */
    long getTransferCount() {
        return cluster.getNodes().stream()
                .flatMap(node -> readLog(node, 0).lines())
                .filter(line -> line.contains(TRANSFER_MESSAGE))
                .count();
    }

    /** Throws if a running node has logged a divergence. The other processes were checked when they ended. */
    void requireNoDivergence() {
        runningNodes.values().forEach(this::requireNoDivergence);
    }

    void startNode(int nodeId) {
        if (!runningNodes.containsKey(nodeId)) {
            logOffsetsByNodeId.put(
                    nodeId, cluster.getNode(nodeId).getLogFile().toFile().length());
            cluster.startNode(nodeId);
            runningNodes.put(nodeId, cluster.getNode(nodeId));
        }
    }

    void startAllNodes() {
        cluster.getNodes().forEach(node -> startNode(node.id()));
    }

    void killNode(int nodeId) {
        checkNodes();
        cluster.killNode(nodeId);
        recordExit(cluster.getNode(nodeId));
    }

    void killAllNodes() {
        checkNodes();
        cluster.killAllNodes();
        cluster.getNodes().forEach(this::recordExit);
    }

    void stopNode(int nodeId) {
        checkNodes();
        cluster.stopNode(nodeId);
        LocalNode node = cluster.getNode(nodeId);
        recordExit(node);
        if (!readProcessLog(node).contains(STOP_MESSAGE)) {
            throw createFailure(node, "did not stop cleanly on SIGTERM");
        }
    }

    /** Stops watching a node that is about to be removed. */
    void releaseNode(int nodeId) {
        checkNodes();
        requireNoDivergence(cluster.getNode(nodeId));
        runningNodes.remove(nodeId);
    }

    void superviseFor(Duration duration) {
        superviseUntil(duration, () -> false);
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    boolean superviseUntil(Duration timeout, BooleanSupplier condition) {
        return Polling.waitUntil(timeout, () -> {
            checkNodes();
            return condition.getAsBoolean();
        });
    }

    private void checkNodes() {
        for (LocalNode node : List.copyOf(runningNodes.values())) {
            if (!node.getProcess().isRunning()) {
                recordExit(node);
                throw createFailure(node, "exited");
            }
        }
    }

    /** Throws if the node halted or logged a divergence. */
    private void recordExit(LocalNode node) {
        runningNodes.remove(node.id());
        if (readProcessLog(node).contains(HALT_MESSAGE)) {
            throw createFailure(node, "halted");
        }
        requireNoDivergence(node);
    }

    /** The cluster rebuilds a diverged replica, so neither the recovery nor the history need show it. */
    private void requireNoDivergence(LocalNode node) {
        if (readProcessLog(node).contains(DIVERGENCE_MESSAGE)) {
            throw createFailure(node, "logged that replicas have diverged");
        }
    }

    private IllegalStateException createFailure(LocalNode node, String failure) {
        return new IllegalStateException("node %s %s. The end of its log:%n%s"
                .formatted(node.id(), failure, DetachedProcess.readLogTail(node.getLogFile(), getLogOffset(node))));
    }

    private long getLogOffset(LocalNode node) {
        return logOffsetsByNodeId.getOrDefault(node.id(), 0L);
    }

    private String readProcessLog(LocalNode node) {
        return readLog(node, getLogOffset(node));
    }

    private static String readLog(LocalNode node, long startOffset) {
        try (InputStream input = Files.newInputStream(node.getLogFile())) {
            input.skipNBytes(startOffset);
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
