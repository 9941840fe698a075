package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Creates and deletes the processes and directories of the nodes that join and leave a local cluster. */
record LocalMembership(LocalCluster cluster, ClusterFiles files) {
    /**
     * Passes the addresses of new nodes to {@code registration}, then starts them. A new
     * node gets the settings of an existing one, and the CPUs of the one that it replaces. A
     * {@linkplain #listPendingNodes pending node} of a requested zone is used before a new id.
     */
    void addNodes(
            List<String> zones,
            List<Integer> replacedNodeIds,
            MetadataState metadata,
            Consumer<List<NodeAddress>> registration) {
        List<LocalNode> newNodes = new ArrayList<>();
        files.runLocked(() -> {
            ClusterState state = files.readState();
            List<NodeAddress> pendingNodes = new ArrayList<>(listPendingNodes(metadata.layout()));
            int maxNodeId = Stream.of(
                            state.nodes().stream().map(LocalNode::id),
                            metadata.layout().getNodes().stream().map(NodeAddress::id),
                            metadata.removedNodeIds().stream())
                    .flatMap(ids -> ids)
                    .reduce(0, Math::max);
            for (String zone : zones) {
                int pendingIndex =
                        pendingNodes.stream().map(NodeAddress::zone).toList().indexOf(zone);
                int nodeId = pendingIndex >= 0
                        ? pendingNodes.remove(pendingIndex).id()
                        : state.plan().findNodeIdWithFreePorts(maxNodeId + 1);
                maxNodeId = Math.max(maxNodeId, nodeId);
                int cpuPosition = state.nodes().size() + newNodes.size() + 1;
                String cpus = newNodes.size() < replacedNodeIds.size()
                        ? state.getNode(replacedNodeIds.get(newNodes.size())).cpus()
                        : state.plan()
                                .getNodeCpus(cpuPosition, CpuSet.getAllowedCpus())
                                .formatList();
                newNodes.add(ClusterState.createNode(files.directory(), state.plan(), state.lab(), nodeId, zone, cpus));
            }
            ClusterState newState = state.withMembers(
                    Stream.concat(state.nodes().stream(), newNodes.stream()).toList());
            registration.accept(
                    newNodes.stream().map(LocalMembership::toAddress).toList());
            newNodes.forEach(node -> files.copyNodeConfig(state.nodes().getFirst(), node));
            files.writeState(newState);
        });
        newNodes.forEach(node -> cluster.startNode(node.id()));
    }

    /** Returns the nodes that an interrupted {@link #addNodes} has put in {@code layout}, but not in the state file. */
    List<NodeAddress> listPendingNodes(ClusterLayout layout) {
        ClusterState state = files.readState();
        return layout.getNodes().stream()
                .filter(node -> state.nodes().stream().noneMatch(localNode -> localNode.id() == node.id()))
                // A node with another port, or whose port is in use, is one that the operator starts.
                .filter(node -> node.port() == state.plan().getPort(node.id())
                        && state.plan().findNodeIdWithFreePorts(node.id()) == node.id())
                .toList();
    }

    /** Stops nodes that the cluster has removed, and passes each to {@code dataRemover}. Their logs stay. */
    void deleteNodes(List<Integer> nodeIds, Consumer<LocalNode> dataRemover) {
        files.runLocked(() -> {
            ClusterState state = files.readState();
            List<LocalNode> removedNodes = state.nodes().stream()
                    .filter(node -> nodeIds.contains(node.id()))
                    .toList();
            DetachedProcess.stopProcesses(
                    removedNodes.stream().map(LocalNode::getProcess).toList());
            for (LocalNode node : removedNodes) {
                cluster.deleteMarker(node.id());
                dataRemover.accept(node);
            }
            files.writeState(state.withMembers(state.nodes().stream()
                    .filter(node -> !nodeIds.contains(node.id()))
                    .toList()));
        });
    }

    private static NodeAddress toAddress(LocalNode node) {
        InetSocketAddress address = VelocityClientBuilder.parseAddress(node.address());
        return new NodeAddress(node.id(), node.zone(), address.getHostString(), address.getPort());
    }
}
