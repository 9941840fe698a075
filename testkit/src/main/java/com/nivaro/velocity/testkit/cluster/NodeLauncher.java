package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Starts the node processes of a local cluster, and waits until they serve. Thread-safe. */
final class NodeLauncher {
    static final Duration SERVING_TIMEOUT = Duration.ofMinutes(2);

    private final ClusterFiles files;
    private final Installation installation;
    private final Map<Integer, Long> logOffsetsByNodeId = new ConcurrentHashMap<>();

    NodeLauncher(ClusterFiles files, Installation installation) {
        this.files = files;
        this.installation = installation;
    }

    /** The caller holds the lock of the cluster's files. */
    void launchUnlessRunning(int nodeId) {
        ClusterState state = files.readState();
        LocalNode node = state.getNode(nodeId);
        if (node.getProcess().isRunning()) {
            return;
        }
        files.writeNodeConfig(state, node);
        List<String> command = new ArrayList<>(CpuSet.parseList(node.cpus()).getCommandPrefix());
        if (state.lab() != null) {
            command.addAll(state.lab().getNodeCommandPrefix(node.zone()));
        }
        command.addAll(installation.createNodeCommand(
                node.getConfigFile(), state.plan().cpusPerNode() > 0));
        logOffsetsByNodeId.put(nodeId, node.getLogFile().toFile().length());
        files.writeState(state.withPid(nodeId, DetachedProcess.startProcess(command, node.getLogFile())));
    }

    void waitUntilServing(List<LocalNode> nodes, ReadinessProbe probe) {
        List<LocalNode> pendingNodes = new ArrayList<>(nodes);
        boolean allServe = Polling.waitUntil(SERVING_TIMEOUT, () -> {
            for (LocalNode node : nodes) {
                if (!node.getProcess().isRunning()) {
                    throw new IllegalStateException(describeNodeFailure(node, "exited"));
                }
            }
            pendingNodes.removeIf(probe::isServing);
            return pendingNodes.isEmpty();
        });
        if (!allServe) {
            throw new IllegalStateException(describeNodeFailure(
                    pendingNodes.getFirst(),
                    "does not serve after %d s (see `velocity status`)".formatted(SERVING_TIMEOUT.toSeconds())));
        }
    }

    private String describeNodeFailure(LocalNode node, String failure) {
        String logTail = DetachedProcess.readLogTail(node.getLogFile(), logOffsetsByNodeId.getOrDefault(node.id(), 0L));
        return "node %d %s. The end of %s:%n%s".formatted(node.id(), failure, node.getLogFile(), logTail);
    }
}
