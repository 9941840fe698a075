package com.nivaro.velocity.cli;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.server.http.ResultJson;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** {@code velocity status}. */
@Command(name = "status", description = "Print the nodes, the partitions and anything that needs an operator.")
final class StatusCommand extends ClientCommand {
    @Override
    Output sendRequests(VelocityClient client) {
        ClusterStatus status = client.getStatus();
        String verdict = status.isHealthy()
                ? "healthy\n"
                : status.problems().stream()
                        .map(problem -> "problem: " + problem + "\n")
                        .collect(Collectors.joining());
        String heading = "cluster %s, schema version %d%n".formatted(status.clusterId(), status.schemaVersion());
        return new Output(
                ResultJson.toJson(status),
                String.join("\n", heading, formatNodes(status), formatPartitions(status), verdict));
    }

    private static String formatNodes(ClusterStatus status) {
        TextTable table = new TextTable("node", "zone", "address", "state", "partitions owned");
        for (ClusterStatus.Node node : status.nodes()) {
            long ownedCount = status.partitions().stream()
                    .filter(partition -> partition.ownerNodeId() == node.id())
                    .count();
            table.addRow(node.id(), node.zone(), node.address(), node.reachable() ? "up" : "unreachable", ownedCount);
        }
        return table.formatTable();
    }

    private static String formatPartitions(ClusterStatus status) {
        TextTable table = new TextTable("partition", "owner", "epoch", "replicas (node: role at offset)");
        for (ClusterStatus.Partition partition : status.partitions()) {
            table.addRow(
                    partition.partition(),
                    partition.ownerNodeId() == NodeAddress.NO_NODE ? "none" : partition.ownerNodeId(),
                    partition.epoch(),
                    partition.replicas().stream()
                            .map(replica ->
                                    "%d: %s at %d".formatted(replica.nodeId(), replica.role(), replica.offset()))
                            .collect(Collectors.joining(", ")));
        }
        return table.formatTable();
    }
}
