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
    /** Returns the state in which no node has been started. Nodes are assigned to the zones in turn. */
    static ClusterState createState(Path directory, ClusterPlan plan, @Nullable ZoneLab lab) {
        CpuSet allowedCpus = CpuSet.getAllowedCpus();
        List<LocalNode> nodes = IntStream.rangeClosed(1, plan.nodeCount())
                .mapToObj(nodeId -> {
                    String zone = LabTopology.ZONES.get((nodeId - 1) % LabTopology.ZONES.size());
                    String host = lab == null ? "127.0.0.1" : lab.getTopology().getNodeAddress(zone);
                    int port = plan.basePort() + 2 * (nodeId - 1);
                    return new LocalNode(
                            nodeId,
                            zone,
                            0,
                            host + ":" + port,
                            (plan.usesTls() ? "https://" : "http://") + host + ":" + (port + 1),
                            directory.resolve("node-" + nodeId, "data").toString(),
                            plan.getNodeCpus(nodeId, allowedCpus).formatList());
                })
                .toList();
        return new ClusterState(nodes, plan, lab);
    }

    LocalNode getNode(int nodeId) {
        if (nodeId < 1 || nodeId > nodes.size()) {
            throw new IllegalArgumentException("node id=%d is outside 1 to %d".formatted(nodeId, nodes.size()));
        }
        return nodes.get(nodeId - 1);
    }

    ClusterState withPid(int nodeId, long pid) {
        List<LocalNode> newNodes = nodes.stream()
                .map(node -> node.id() == nodeId ? node.withPid(pid) : node)
                .toList();
        return new ClusterState(newNodes, plan, lab);
    }
}
