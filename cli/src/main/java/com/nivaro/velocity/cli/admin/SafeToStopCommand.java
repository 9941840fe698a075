package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code velocity node safe-to-stop}. */
@Command(
        name = "safe-to-stop",
        description =
                "Exit with 0 if every partition keeps current replicas in two zones without these nodes, else with 1.")
final class SafeToStopCommand extends ClientCommand {
    @Parameters(paramLabel = "NODE_ID", arity = "1..*")
    private List<Integer> nodeIds = List.of();

    /** Returns why {@code nodeIds} cannot stop; empty if they can. */
    static List<String> findObstacles(ClusterLayout layout, ClusterStatus status, List<Integer> nodeIds) {
        nodeIds.forEach(layout::getNode);
        Map<List<Integer>, List<String>> groupsByMissingNodes = new TreeMap<>(Comparator.comparing(List::toString));
        layout.streamGroups().forEach(partition -> {
            List<NodeAddress> holders = layout.getHolders(partition);
            ClusterStatus.Partition group = partition == ClusterLayout.METADATA_PARTITION
                    ? status.metadataGroup()
                    : status.partitions().get(partition);
            // During a move either end can be the zone's voter, so the zone counts only if both are current.
            List<NodeAddress> missing = holders.stream()
                    .filter(node -> nodeIds.contains(node.id()) || !group.canRelyOnReplica(node.id()))
                    .toList();
            if (holders.stream().anyMatch(node -> nodeIds.contains(node.id()))
                    && missing.stream().map(NodeAddress::zone).distinct().count() > 1) {
                groupsByMissingNodes
                        .computeIfAbsent(missing.stream().map(NodeAddress::id).toList(), ids -> new ArrayList<>())
                        .add(StatusCommand.formatPartition(partition));
            }
        });
        return groupsByMissingNodes.entrySet().stream()
                .map(entry ->
                        "partitions %s would lose their majority: their replicas on nodes %s would be stopped, unreachable or behind"
                                .formatted(entry.getValue(), entry.getKey()))
                .toList();
    }

    @Override
    protected Output sendRequests(VelocityClient client) {
        ClusterStatus status = client.getStatus();
        List<String> obstacles = findObstacles(client.getLayout(), status, nodeIds);
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("safe", obstacles.isEmpty());
        obstacles.forEach(json.putArray("reasons")::add);
        return obstacles.isEmpty()
                ? new Output(json.toString(), "safe to stop\n")
                : new Output(
                        json.toString(),
                        obstacles.stream()
                                .map(reason -> "not safe: " + reason + "\n")
                                .collect(Collectors.joining()),
                        ExitCode.SOFTWARE);
    }
}
