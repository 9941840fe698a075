package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.client.VelocityClientBuilder;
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
     * node gets the settings of an existing one, and the CPUs of the one that it replaces.
     */
    void addNodes(
            List<String> zones,
            List<Integer> replacedNodeIds,
            List<Integer> removedNodeIds,
            Consumer<List<NodeAddress>> registration) {
        List<LocalNode> newNodes = new ArrayList<>();
        files.runLocked(() -> {
            ClusterState state = files.readState();
            int nodeId = Stream.concat(state.nodes().stream().map(LocalNode::id), removedNodeIds.stream())
                    .reduce(0, Math::max);
            for (String zone : zones) {
                nodeId = state.plan().findNodeIdWithFreePorts(nodeId + 1);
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

    /** Stops nodes that the cluster has removed, and deletes their data. Their logs stay. */
    void deleteNodes(List<Integer> nodeIds) {
        files.runLocked(() -> {
            ClusterState state = files.readState();
            List<LocalNode> removedNodes = state.nodes().stream()
                    .filter(node -> nodeIds.contains(node.id()))
                    .toList();
            DetachedProcess.stopProcesses(
                    removedNodes.stream().map(LocalNode::getProcess).toList());
            for (LocalNode node : removedNodes) {
                cluster.deleteMarker(node.id());
                cluster.wipeData(node.id());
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
