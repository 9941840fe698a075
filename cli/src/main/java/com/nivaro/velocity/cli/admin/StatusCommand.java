package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.server.http.ResultJson;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code velocity status}. */
@Command(name = "status", description = "Print the nodes, the partitions and anything that needs an operator.")
public final class StatusCommand extends ClientCommand {
    @Override
    protected Output sendRequests(VelocityClient client) {
        ClusterStatus status = client.getStatus();
        String verdict = status.isHealthy()
                ? "healthy\n"
                : status.problems().stream()
                        .map(problem -> "problem: " + problem + "\n")
                        .collect(Collectors.joining());
        String heading = "cluster %s, schema version %s%n".formatted(status.clusterId(), status.schemaVersion());
        if (status.getPendingSchemaVersion() > 0) {
            heading += "schema version %s is pending; `velocity schema show` lists what it waits for%n"
                    .formatted(status.getPendingSchemaVersion());
        }
        heading += status.nodes().stream()
                .map(node -> new NodeConditions(node.id(), node.counters()))
                .flatMap(node -> Stream.concat(node.listForecasts().stream(), node.listPurgeNotes().stream()))
                .map(note -> note + "\n")
                .collect(Collectors.joining());
        return new Output(
                ResultJson.toJson(status),
                String.join(
                        "\n", heading, formatNodes(status), formatPartitions(status), formatMoves(status) + verdict));
    }

    static String formatPartition(int partition) {
        return partition == ClusterLayout.METADATA_PARTITION ? "metadata" : Integer.toString(partition);
    }

    private static String formatMoves(ClusterStatus status) {
        if (status.moves().isEmpty() && status.plannedMoveCount() == 0) {
            return "";
        }
        TextTable table = new TextTable("moving partition", "from node", "to node");
        status.moves()
                .forEach(move -> table.addRow(formatPartition(move.partition()), move.fromNodeId(), move.toNodeId()));
        return "%s%s more moves are planned%n%n".formatted(table.formatTable(), status.plannedMoveCount());
    }

    private static String formatNodes(ClusterStatus status) {
        TextTable table = new TextTable("node", "zone", "address", "state", "partitions owned");
        for (ClusterStatus.Node node : status.nodes()) {
            long ownedCount = status.partitions().stream()
                    .filter(partition -> partition.ownerNodeId() == node.id())
                    .count();
            table.addRow(
                    node.id(),
                    node.zone(),
                    node.address(),
                    (node.reachable() ? "up" : "unreachable")
                            + (node.state() == NodeState.DRAINING ? ", draining" : ""),
                    ownedCount);
        }
        return table.formatTable();
    }

    private static String formatPartitions(ClusterStatus status) {
        TextTable table = new TextTable("partition", "owner", "epoch", "replicas (node: role at offset)");
        for (ClusterStatus.Partition partition : Stream.concat(
                        status.partitions().stream(), Stream.of(status.metadataGroup()))
                .toList()) {
            table.addRow(
                    formatPartition(partition.partition()),
                    partition.ownerNodeId() == NodeAddress.NO_NODE ? "none" : partition.ownerNodeId(),
                    partition.epoch(),
                    partition.replicas().stream()
                            .map(replica ->
                                    "%s: %s at %s".formatted(replica.nodeId(), replica.role(), replica.offset()))
                            .collect(Collectors.joining(", ")));
        }
        return table.formatTable();
    }
}
