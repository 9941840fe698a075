package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.VelocityClient;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code velocity node}. */
@Command(
        name = "node",
        description = "Add, drain, remove and check nodes.",
        subcommands = {
            MembershipCommands.AddCommand.class,
            MembershipCommands.DrainCommand.class,
            MembershipCommands.RemoveCommand.class,
            MembershipCommands.ReplaceCommand.class,
            SafeToStopCommand.class,
            NodeCommand.ConfirmDisksCommand.class,
            NodeCommand.AcceptDataLossCommand.class
        })
public final class NodeCommand {
    @Command(
            name = "confirm-disks",
            description = "State that the disk of a node was not restored from a snapshot, when `status` asks for that."
                    + " If it was, acknowledged writes can be lost without a record.")
    static final class ConfirmDisksCommand extends ClientCommand {
        @Parameters(paramLabel = "NODE_ID")
        private int nodeId;

        @Override
        protected Output sendRequests(VelocityClient client) {
            client.confirmDisks(nodeId);
            return new Output(JsonNodeFactory.instance
                    .objectNode()
                    .put("status", "confirmed")
                    .put("node_id", nodeId)
                    .toString());
        }
    }

    @Command(
            name = "accept-data-loss",
            description = "Let a node continue from the best remaining log. Acknowledged writes can be lost,"
                    + " and a refund can then be approved again. Use it only when `status` names it.")
    static final class AcceptDataLossCommand extends ClientCommand {
        @Parameters(paramLabel = "NODE_ID")
        private int nodeId;

        @Option(
                names = "--give-up",
                split = ",",
                paramLabel = "ID",
                description =
                        "Stopped nodes whose disks are permanently lost. By default the node waits for every other"
                                + " node that holds one of its partitions.")
        private Set<Integer> givenUpNodeIds = new TreeSet<>();

        @Override
        protected Output sendRequests(VelocityClient client) {
            client.acceptDataLoss(nodeId, givenUpNodeIds);
            ObjectNode result = JsonNodeFactory.instance
                    .objectNode()
                    .put("status", "accepted")
                    .put("node_id", nodeId);
            givenUpNodeIds.forEach(result.putArray("given_up_node_ids")::add);
            return new Output(result.toString());
        }
    }
}
