package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.disk.DiskControl;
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

    private static final Duration INITIALIZATION_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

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
                node.getConfigFile(),
                state.plan().cpusPerNode() > 0,
                new DiskControl(files.directory()).getJvmOptions(nodeId)));
        logOffsetsByNodeId.put(nodeId, node.getLogFile().toFile().length());
        files.writeState(state.withPid(nodeId, DetachedProcess.startProcess(command, node.getLogFile())));
    }

    /** Runs {@code velocity cluster init} through {@code client}, once all {@code nodes} listen. */
    void initializeCluster(List<LocalNode> nodes, VelocityClientBuilder client) {
        long deadlineNanos = System.nanoTime() + SERVING_TIMEOUT.toNanos();
        while (true) {
            requireRunning(nodes);
            try {
                client.timeout(INITIALIZATION_ATTEMPT_TIMEOUT).initializeCluster();
                return;
            } catch (VelocityException failure) {
                if (failure.getCode() == ErrorCode.INVALID_INPUT
                        && !installation.equals(Installation.findInstallation())) {
                    // The nodes of a checkout of release 0.1.0 create their cluster by themselves.
                    return;
                }
                if (!failure.isRetryable() || System.nanoTime() - deadlineNanos > 0) {
                    throw failure;
                }
            }
        }
    }

    void waitUntilServing(List<LocalNode> nodes, ReadinessProbe probe) {
        List<LocalNode> pendingNodes = new ArrayList<>(nodes);
        boolean allServe = Polling.waitUntil(SERVING_TIMEOUT, () -> {
            requireRunning(nodes);
            pendingNodes.removeIf(probe::isServing);
            return pendingNodes.isEmpty();
        });
        if (!allServe) {
            throw new IllegalStateException(describeNodeFailure(
                    pendingNodes.getFirst(),
                    "does not serve after %s s (see `velocity status`)".formatted(SERVING_TIMEOUT.toSeconds())));
        }
    }

    private void requireRunning(List<LocalNode> nodes) {
        for (LocalNode node : nodes) {
            if (!node.getProcess().isRunning()) {
                throw new IllegalStateException(describeNodeFailure(node, "exited"));
            }
        }
    }

    private String describeNodeFailure(LocalNode node, String failure) {
        String logTail = DetachedProcess.readLogTail(node.getLogFile(), logOffsetsByNodeId.getOrDefault(node.id(), 0L));
        return "node %s %s. The end of %s:%n%s".formatted(node.id(), failure, node.getLogFile(), logTail);
    }
}
