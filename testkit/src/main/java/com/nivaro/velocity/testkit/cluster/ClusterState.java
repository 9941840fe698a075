package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.os.CpuSet;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}.
 *
 * @param lab the latest zone lab, which may have stopped; null on loopback
 */
public record ClusterState(
        List<LocalNode> nodes, ClusterPlan plan, @Nullable ZoneLab lab) {
    /** Returns the state of a new cluster. Nodes are assigned to the zones in turn. */
    static ClusterState createState(Path directory, ClusterPlan plan, @Nullable ZoneLab lab) {
        List<LocalNode> nodes = IntStream.rangeClosed(1, plan.nodeCount())
                .mapToObj(nodeId -> createNode(
                        directory,
                        plan,
                        lab,
                        nodeId,
                        LabTopology.ZONES.get((nodeId - 1) % LabTopology.ZONES.size()),
                        ""))
                .toList();
        return new ClusterState(nodes, plan, lab).withSettings(directory, plan, lab);
    }

    static LocalNode createNode(
            Path directory, ClusterPlan plan, @Nullable ZoneLab lab, int nodeId, String zone, String cpus) {
        String host = lab == null ? "127.0.0.1" : lab.getTopology().getNodeAddress(zone);
        int port = plan.getPort(nodeId);
        return new LocalNode(
                nodeId,
                zone,
                0,
                host + ":" + port,
                (plan.usesTls() ? "https://" : "http://") + host + ":" + (port + 1),
                directory.resolve("node-" + nodeId, "data").toString(),
                cpus);
    }

    LocalNode getNode(int nodeId) {
        return nodes.stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("node id=%s is not one of %s"
                        .formatted(nodeId, nodes.stream().map(LocalNode::id).toList())));
    }

    /** Returns the same nodes, none started, with the addresses and CPUs that follow from the arguments. */
    ClusterState withSettings(Path directory, ClusterPlan newPlan, @Nullable ZoneLab newLab) {
        CpuSet allowedCpus = CpuSet.getAllowedCpus();
        List<LocalNode> newNodes = nodes.stream()
                .map(node -> createNode(
                        directory,
                        newPlan,
                        newLab,
                        node.id(),
                        node.zone(),
                        newPlan.getNodeCpus(nodes.indexOf(node) + 1, allowedCpus)
                                .formatList()))
                .toList();
        return new ClusterState(newNodes, newPlan, newLab);
    }

    ClusterState withMembers(List<LocalNode> newNodes) {
        return new ClusterState(newNodes, plan.withNodeCount(newNodes.size()), lab);
    }

    ClusterState withPid(int nodeId, long pid) {
        List<LocalNode> newNodes = nodes.stream()
                .map(node -> node.id() == nodeId ? node.withPid(pid) : node)
                .toList();
        return new ClusterState(newNodes, plan, lab);
    }
}
