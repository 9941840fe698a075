package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Defines when the nodes that remain after a stop can serve: their replicas are current, none is stopping or short of
 * disk or memory, their disks sync, they get each other's messages, and their clocks agree. A cluster is healthy only if
 * that holds for the stop of each zone. Applications do not use this class.
 */
public final class StopSafety {
    private final ClusterLayout layout;
    private final ClusterStatus status;
    private final Map<Integer, NodeConditions> conditionsByNodeId;

    public StopSafety(ClusterLayout layout, ClusterStatus status) {
        this.layout = layout;
        this.status = status;
        conditionsByNodeId = status.nodes().stream()
                .filter(ClusterStatus.Node::reachable)
                .collect(Collectors.toMap(
                        ClusterStatus.Node::id, node -> new NodeConditions(node.id(), node.counters())));
    }

    /** Returns why {@code nodeIds} cannot stop; empty if they can. */
    public List<String> findObstacles(List<Integer> nodeIds) {
        nodeIds.forEach(layout::getNode);
        Map<String, List<String>> groupsByCause = new LinkedHashMap<>();
        layout.streamGroups().forEach(group -> {
            for (String cause : listCauses(group, nodeIds)) {
                groupsByCause.computeIfAbsent(cause, key -> new ArrayList<>()).add(formatGroup(group));
            }
        });
        return groupsByCause.entrySet().stream()
                .map(entry -> "partitions %s would lose their majority: %s".formatted(entry.getValue(), entry.getKey()))
                .toList();
    }

    /** Returns the conditions of reachable nodes, and of their pairs, that are an obstacle to the stop of some zone. */
    Collection<String> listNodeProblems() {
        Set<String> problems = new LinkedHashSet<>();
        layout.streamGroups().forEach(group -> problems.addAll(listNodeProblems(layout.getHolders(group))));
        return problems;
    }

    static String formatGroup(int group) {
        return group == ClusterLayout.METADATA_PARTITION ? "metadata" : String.valueOf(group);
    }

    /** During a move either end can be the zone's voter, so a zone counts only if both can serve. */
    private Collection<String> listCauses(int group, List<Integer> stoppedIds) {
        List<NodeAddress> holders = layout.getHolders(group);
        Set<String> stoppedZones = holders.stream()
                .filter(node -> stoppedIds.contains(node.id()))
                .map(NodeAddress::zone)
                .collect(Collectors.toSet());
        if (stoppedZones.isEmpty()) {
            return List.of();
        }
        ClusterStatus.Partition partition = group == ClusterLayout.METADATA_PARTITION
                ? status.metadataGroup()
                : status.partitions().get(group);
        List<NodeAddress> missing = holders.stream()
                .filter(node -> stoppedIds.contains(node.id()) || !partition.canRelyOnReplica(node.id()))
                .toList();
        if (missing.stream().map(NodeAddress::zone).distinct().count() > 1) {
            return List.of("their replicas on nodes %s would be stopped, unreachable or behind"
                    .formatted(missing.stream().map(NodeAddress::id).toList()));
        }
        return listNodeProblems(holders.stream()
                .filter(node -> !stoppedZones.contains(node.zone()))
                .toList());
    }

    private Collection<String> listNodeProblems(List<NodeAddress> holders) {
        Set<String> problems = new LinkedHashSet<>();
        for (NodeAddress node : holders) {
            NodeConditions conditions = conditionsByNodeId.get(node.id());
            if (conditions == null) {
                continue;
            }
            problems.addAll(conditions.listOwnProblems());
            for (NodeAddress peer : holders) {
                NodeConditions peerConditions = conditionsByNodeId.get(peer.id());
                if (peerConditions != null && !peer.zone().equals(node.zone())) {
                    problems.addAll(conditions.listPairProblems(peerConditions));
                }
            }
        }
        return problems;
    }
}
