package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PlannedMove;
import com.nivaro.velocity.testkit.cluster.ClusterScaler;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A command that changes where replicas live. It prints progress to standard error, and then the placement. */
abstract class PlacementCommand extends ClientCommand {
    private static final Duration UNLIMITED_TIMEOUT = Duration.ofDays(365);

    /** The option of the commands that start moves. */
    static final class WaitOption {
        @Option(names = "--no-wait", description = "Return once the moves are planned. They continue by themselves.")
        private boolean returnsAtOnce;

        MetadataState waitIfRequested(ClusterScaler scaler, MetadataState planned) {
            return returnsAtOnce ? planned : waitForMoves(scaler, planned);
        }
    }

    static MetadataState waitForMoves(ClusterScaler scaler, MetadataState planned) {
        return scaler.waitForMoves(planned, UNLIMITED_TIMEOUT);
    }

    abstract MetadataState changePlacement(VelocityClient client, ClusterScaler scaler);

    @Override
    protected final Output sendRequests(VelocityClient client) {
        MetadataState state =
                changePlacement(client, new ClusterScaler(client, findLocalCluster(), System.err::println));
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("layout_version", state.layout().getVersion())
                .put("remaining_move_count", state.countRemainingMoves());
        String nodes = describeNodes(state.layout(), json.putArray("nodes"));
        String moves = describePlan(state, json.putArray("planned_moves"));
        return new Output(
                json.toString(),
                "%s%n%s%s moves remain%n"
                        .formatted(nodes, state.plan().isEmpty() ? "" : moves, state.countRemainingMoves()));
    }

    private static String describeNodes(ClusterLayout layout, ArrayNode json) {
        TextTable table = new TextTable("node", "zone", "address", "state", "replicas");
        for (NodeAddress node : layout.getNodes()) {
            String address = node.host() + ":" + node.port();
            String state = layout.getNodeState(node.id()).getExternalName();
            int replicaCount = layout.getPartitions(node.id(), 0, 1).size();
            table.addRow(node.id(), node.zone(), address, state, replicaCount);
            json.addObject()
                    .put("id", node.id())
                    .put("zone", node.zone())
                    .put("address", address)
                    .put("state", state)
                    .put("replica_count", replicaCount);
        }
        return table.formatTable();
    }

    private static String describePlan(MetadataState state, ArrayNode json) {
        ClusterLayout layout = state.layout();
        TextTable table = new TextTable("partition", "planned move", "from node", "to node");
        for (PlannedMove move : state.plan()) {
            String kind = move.kind().name().toLowerCase(Locale.ROOT);
            NodeAddress source = move.kind() == PlannedMove.Kind.REPLICA
                    ? layout.getTargetReplicas(move.partition()).get(layout.getZoneIndex(move.nodeId()))
                    : layout.getPreferredOwner(move.partition());
            table.addRow(StatusCommand.formatPartition(move.partition()), kind, source.id(), move.nodeId());
            json.addObject()
                    .put("partition", move.partition())
                    .put("kind", kind)
                    .put("from_node_id", source.id())
                    .put("to_node_id", move.nodeId());
        }
        return table.formatTable() + "\n";
    }
}
